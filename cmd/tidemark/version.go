package main

import (
	"fmt"
	"runtime"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/quayside/tidemark/internal/core/consensus"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/ops/backup/archive"
	"github.com/quayside/tidemark/internal/security/token"
	"github.com/quayside/tidemark/internal/shell/identity"
	"github.com/quayside/tidemark/internal/shell/transport"
	"github.com/quayside/tidemark/internal/storage/disk/logstore"
	"github.com/quayside/tidemark/internal/sys/release"
)

var formats = []struct {
	name    string
	version int
}{
	{"data folder", identity.Format.In(version.Newest)},
	{"log", raftlog.Format},
	{"log segments", logstore.Format},
	{"checkpoint", consensus.Format.In(version.Newest)},
	{"peer connection", transport.Format},
	{"peer frame", peers.Format.In(version.Newest)},
	{"token", token.Format},
	{"backup", archive.Format},
}

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the release, and the formats that it stores and speaks",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
			build := release.Current()
			fmt.Fprintf(table, "tidemark %s (commit %s, %s)\n\nFORMAT\tVERSION\n", build.Release, build.Commit, runtime.Version())
			for _, format := range formats {
				fmt.Fprintf(table, "%s\t%d\n", format.name, format.version)
			}
			fmt.Fprintf(table, "\nIt runs %v, and opens the folders of versions %d to %d.\n", version.Runs(), version.First, version.Newest)
			return table.Flush()
		},
	}
}
