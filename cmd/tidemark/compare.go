package main

import (
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/quayside/tidemark/internal/ops/aside"
	"github.com/quayside/tidemark/internal/ops/backup"
	"github.com/quayside/tidemark/internal/shell/identity"
)

func newCompareCommand() *cobra.Command {
	var flags clusterFlags
	var options backup.Options
	command := &cobra.Command{
		Use:   "compare FOLDER",
		Short: "List what a set-aside copy (struck-N) holds and the cluster lacks",
		Long: `List what a set-aside copy (a folder struck-N in a node's data folder) holds and
the running cluster lacks, as JSON lines. It changes neither. FOLDER may also be
a whole data folder that no node is using.

Each line is one value, one field of a hash or one entry of a stream:

  {"key":"pay:7","type":"string","copy":"paid","cluster":null,"certain":true}

null means that there is no value. Bytes that are not UTF-8 are given as
{"base64":"..."}. What the cluster has had, and has overwritten or deleted since,
is left out. Where that cannot be told, "certain" is false and "note" says why.
A node holds only some shards, so compare every node's copies.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			// A read that fails never returns, so the comparison runs beside the wait for that.
			ended := make(chan error, 3)
			setAside, err := aside.Open(arguments[0], func(err error) {
				ended <- fmt.Errorf("reading %s: %w\nThe list is incomplete", arguments[0], err)
			})
			if err != nil {
				return err
			}
			go func() { ended <- compare(command, arguments[0], setAside, &flags, options) }()
			return <-ended
		},
	}
	flags.addTo(command)
	command.Flags().StringVar(&options.Region, "region", "", "the region to read from (default the first)")
	command.Flags().StringVar(&options.Without, "without", "", "go on without this region, which is down or cut off")
	return command
}

func compare(command *cobra.Command, folder string, setAside *aside.Copy, flags *clusterFlags, options backup.Options) error {
	defer setAside.Close()
	cluster, err := openForBackup(command, flags)
	if err != nil {
		return err
	}
	// A folder struck-N has no identity of its own, but the data folder round it does.
	if id := identity.ClusterOf(folder, filepath.Join(folder, aside.Stores), filepath.Join(folder, "..")); id != "" && id != cluster.ID() {
		return fmt.Errorf("%s %w", folder, aside.ErrOtherCluster)
	}
	totals, err := setAside.Compare(command.Context(), cluster, options, command.OutOrStdout())
	if err == nil {
		fmt.Fprintf(command.ErrOrStderr(), "Compared %d values, fields and entries in %d shards. The cluster lacks %d, and may lack %d more.\n",
			totals.Cells, totals.Shards, totals.Certain, totals.Uncertain)
	}
	return err
}
