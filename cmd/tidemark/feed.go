package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/quayside/tidemark/internal/model/sampler"
	"github.com/quayside/tidemark/internal/ops/admin"
)

// The feed is off until a prefix is added, since it keeps a day of changed keys on every replica's disk. Turn it on
// for the keys that another system must mirror. See journal/change-feed.md for what it costs.
func newFeedCommand() *cobra.Command {
	add := newMoveCommand("add PREFIX", "Record the changes to keys with a prefix, or * for all", cobra.ExactArgs(1),
		func(ctx context.Context, mover *admin.Mover, _ *clusterFlags, arguments []string) error {
			return mover.AddFeed(ctx, arguments[0])
		})
	add.Example = "  tidemark feed add listing:\n  tidemark feed add '*' --config tidemark.toml"
	remove := newMoveCommand("remove PREFIX", "Stop recording the changes under a prefix", cobra.ExactArgs(1),
		func(ctx context.Context, mover *admin.Mover, _ *clusterFlags, arguments []string) error {
			return mover.RemoveFeed(ctx, arguments[0])
		})
	list := newMoveCommand("list", "List the prefixes whose changes are recorded", cobra.NoArgs, listFeed)
	list.Long = ""
	command := &cobra.Command{Use: "feed", Short: "Choose the keys whose changes CHANGES gives"}
	command.AddCommand(add, remove, list)
	return command
}

func listFeed(ctx context.Context, mover *admin.Mover, _ *clusterFlags, _ []string) error {
	listed, err := mover.Feed(ctx)
	for _, prefix := range listed {
		fmt.Fprintln(mover.Progress, sampler.Key(prefix))
	}
	return err
}
