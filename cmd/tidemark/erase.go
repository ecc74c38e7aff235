package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/quayside/tidemark/internal/ops/admin"
)

func newEraseCommand() *cobra.Command {
	var cluster clusterFlags
	command := &cobra.Command{
		Use:   "erase",
		Short: "Remove from every node's files the values that have been deleted, replaced or have expired",
		Long: `Remove from every node's files the values that have been deleted, replaced or have
expired so far, and return when that is done. It deletes no key. Nodes do this by
themselves within erase_within, a day by default. Each writes all its files again,
and serves meanwhile. This waits while a node is down or a region is cut off, and
for up to 40 minutes if recent ONCE replies may quote values.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			listed, err := cluster.listed(command.Context())
			if err != nil {
				return err
			}
			began := time.Now()
			if err := admin.Erase(command.Context(), listed, command.ErrOrStderr()); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Done: no node's files have a value that was deleted, replaced or had expired before %s.\n",
				began.UTC().Format(time.RFC3339))
			return nil
		},
	}
	cluster.addTo(command)
	return command
}
