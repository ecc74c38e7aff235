package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quayside/tidemark/internal/harness/dev"
)

func newDevCommand() *cobra.Command {
	var options dev.Options
	var roundTrips roundTripFlag
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a three-region cluster on this machine",
		Long: `Run regions us, eu and ap as separate processes on loopback, with delay between
them, until interrupted. Started again on the same folder, the cluster has the
same data. DIR/cluster.json lists the nodes, and DIR/NAME.log is each one's log.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := roundTrips.applyTo(&options); err != nil {
				return err
			}
			if options.NodesPerRegion == 0 || options.Port == 0 {
				return fmt.Errorf("--nodes and --port cannot be 0")
			}
			log, err := new(logFlags).open()
			if err != nil {
				return err
			}
			options.Log = log.queue
			return log.conclude(runDev(command.Context(), options, command.OutOrStdout()))
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Dir, "dir", defaultDevDir, "folder for the cluster's data and logs")
	flags.IntVar(&options.NodesPerRegion, "nodes", 3, "nodes in each region, from 1 to 60")
	flags.IntVar(&options.Port, "port", 7000, "client port of us-1; all other ports are within the next 999")
	// --secure gives TLS and a password, as a real cluster must have; that gain has no figure. It is off because the nodes
	// are on loopback, and a bare redis-cli should work. It also costs: 21,653 operations per CPU-second against 23,627,
	// at 320,000 a second (docs/performance.md). Turn it on to try a client's login, or on a machine that others use. See
	// journal/security.md.
	flags.BoolVar(&options.Secure, "secure", false, "use TLS and a password, which are in DIR/certs/ca.pem and DIR/password")
	// --local-disks lets a region recover from a power cut with no other. It is off, as in a real configuration. Turn it on
	// to try that. See journal/local-disks.md.
	flags.BoolVar(&options.LocalDisks, "local-disks", false, "give every node local_disk = true, so that it keeps its proof through a crash")
	flags.IntVar(&options.BacklogKiB, "backlog-kib", 0, "writes that a shard keeps for an absent region (default by the free disk)")
	flags.IntVar(&options.Shards, "shards", 0, "shards of a new cluster (default two for each node of a region)")
	flags.IntVar(&options.Lanes, "lanes", 0, "threads that share each node's shards (default by its share of the cores)")
	flags.StringSliceVar((*[]string)(&options.StrongOnly), "strong-only", nil,
		"`prefixes` of keys that refuse weaker writes, as in stock:,lock: (default as last time)")
	roundTrips.addTo(command, "round trips us-eu, eu-ap and us-ap")
	return command
}

func runDev(ctx context.Context, options dev.Options, output io.Writer) error {
	cluster, err := dev.Start(ctx, options)
	if errors.Is(err, context.Canceled) {
		return nil
	} else if err != nil {
		return err
	}
	defer cluster.Stop()
	nodes, err := cluster.Nodes()
	if err != nil {
		return err
	}
	var entrances []string
	for first := 0; first < len(nodes); first += options.NodesPerRegion {
		entrances = append(entrances, nodes[first].Region+" at "+nodes[first].Addr)
	}
	fmt.Fprintf(output, "ready: %d nodes; %s\nconsole: %s\n", len(nodes), strings.Join(entrances, ", "), cluster.ConsoleURL())
	<-ctx.Done()
	return nil
}

func newDevNodeCommand() *cobra.Command {
	return &cobra.Command{
		Use:    dev.NodeCommand + " DIR NAME",
		Hidden: true,
		Args:   cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			log, err := new(logFlags).open()
			if err != nil {
				return err
			}
			return log.conclude(dev.RunNode(command.Context(), arguments[0], arguments[1], log.Logger, log.queue))
		},
	}
}
