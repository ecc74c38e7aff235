package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log"

	"github.com/spf13/cobra"

	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/ops/admin"
	"github.com/quayside/tidemark/internal/ops/backup"
)

func newUpgradeCommand() *cobra.Command {
	var skipCounts bool
	command := newMoveCommand("upgrade", "Make this release's newest version active, once every node runs it",
		cobra.NoArgs,
		func(ctx context.Context, mover *admin.Mover, _ *clusterFlags, _ []string) error {
			return mover.Upgrade(ctx, version.Newest, func(active version.Number) error {
				// Every cluster that has ever run version 1 or 2 passes here once, on its way to version 5.
				if skipCounts || active >= version.Fifth {
					return nil
				}
				return checkCounts(ctx, mover.Members, mover.Progress)
			})
		})
	command.Long = `Make this release's newest version active. First install the release on every
node, with "tidemark rolling-restart". Until you run this, the earlier release can
be put back; afterwards it refuses every folder, and cannot join.

Every machine must answer, so remove a dead one first. The cluster serves
throughout. If this is interrupted, run it again.

Versions 1 and 2 could leave the regions with different values of a count. So this
first reads each shard that has ever been recovered, in all three regions. It lists
the counts that differ, and stops until you have set them.`
	// --skip-counts saves about the time of a backup. It is off because a wrong count would then stay unnoticed. Turn it on
	// for a cluster that was founded on version 3 or later. See journal/bugs/K23-data-from-the-first-version.md.
	command.Flags().BoolVar(&skipCounts, "skip-counts", false,
		"do not compare the regions' counts; for a cluster that never ran version 1 or 2")
	return command
}

// checkCounts lists the counts on which the regions disagree, and fails if there are any.
func checkCounts(ctx context.Context, members []admin.Member, out io.Writer) error {
	cluster, err := backup.Open(ctx, members)
	if err != nil {
		return err
	}
	cluster.Progress = log.New(out, "", log.Ltime).Printf
	shards, err := cluster.ShardsThatRecovered(ctx)
	if err != nil || len(shards) == 0 {
		return err
	}
	fmt.Fprintf(out, "Comparing the regions' counts in %d shards that have been through a recovery.\n", len(shards))
	differences, err := cluster.CompareCounts(ctx, shards)
	if err != nil {
		return fmt.Errorf("cannot compare the regions' counts: %w", err)
	}
	if len(differences) == 0 {
		fmt.Fprintln(out, "The regions agree on every count.")
		return nil
	}
	for _, difference := range differences {
		fmt.Fprintf(out, "key %q", difference.Key)
		if difference.InHash {
			fmt.Fprintf(out, " field %q", difference.Field)
		}
		fmt.Fprint(out, ":")
		for region, name := range cluster.Layout().Regions {
			fmt.Fprintf(out, " %s=%s", name, cmp.Or(difference.Counts[region], "none"))
		}
		fmt.Fprintln(out)
	}
	return fmt.Errorf("the regions disagree on the %d counts above (at most %d are listed for a shard); "+
		"SET or HSET each to its right value in every region, and run this again", len(differences), backup.MostDifferences)
}
