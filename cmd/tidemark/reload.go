package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/quayside/tidemark/internal/ops/admin"
)

func newReloadCommand() *cobra.Command {
	var cluster clusterFlags
	command := &cobra.Command{
		Use:   "reload",
		Short: "Have every node read its certificates, users and strong-only prefixes again",
		Long: `Have every node read its certificates, users and strong-only prefixes again, from
its own copies of the files. A node that finds a mistake changes nothing. SIGHUP
does the same for one node.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			listed, err := cluster.listed(command.Context())
			if err != nil {
				return err
			}
			members := admin.Discover(command.Context(), listed, admin.Fully) // a slow node may be alone in knowing of one
			if err := admin.Reload(command.Context(), members); err != nil {
				return fmt.Errorf("these nodes did not reload, though any others did:\n%w", err)
			}
			fmt.Fprintf(command.OutOrStdout(), "all %d nodes have reloaded\n", len(members))
			return nil
		},
	}
	cluster.addTo(command)
	return command
}

func newStrongOnlyCommand() *cobra.Command {
	var cluster clusterFlags
	var patience time.Duration
	command := &cobra.Command{
		Use:   "strong-only",
		Short: "Wait until the strong-only prefixes are in force everywhere, and list them",
		Long: `Wait until the strong-only prefixes are in force everywhere: every node has the
same ones, and every weaker write that was accepted before shows at every replica
or never will. To change them, set strong_only in each node's configuration and
run "tidemark reload". This fails while a node is down or a region is cut off.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			members, err := cluster.members(command.Context())
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(command.Context(), patience)
			defer cancel()
			prefixes, err := admin.AwaitStrongOnly(ctx, members)
			if admin.TurnedAway(err) {
				return err
			}
			if err != nil {
				return fmt.Errorf("not yet in force everywhere: %w", err)
			}
			fmt.Fprintf(command.OutOrStdout(), "in force on all %d nodes: %q\n", len(members), prefixes)
			return nil
		},
	}
	cluster.addTo(command)
	command.Flags().DurationVar(&patience, "wait", 30*time.Second, "how long to wait")
	return command
}
