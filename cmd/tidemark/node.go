package main

import (
	"github.com/spf13/cobra"

	"github.com/quayside/tidemark/internal/shell/config"
	"github.com/quayside/tidemark/internal/shell/host"
)

func newNodeCommand() *cobra.Command {
	var configPath string
	var options host.Options
	var logs logFlags
	var onlyCheck bool
	command := &cobra.Command{
		Use:   "node --config FILE --name NAME --data DIR",
		Short: "Run one node of a cluster",
		Long: `Run one node of a cluster. Every machine has the same configuration file:

  regions = ["us", "eu", "ap"]
  home = "eu"      # optional: the region nearest the other two; default the second
  shards = 12      # optional: default two for each node of a region
  cache_mib = 512  # optional: memory for recently used keys
  backlog_kib = 4194304              # optional: writes that a shard keeps for an absent region; by default, by the free disk
  dead_after = "10m"                 # optional: when a silent node's replicas are rebuilt elsewhere
  erase_within = "24h"               # optional: how long a deleted value may stay in a node's files
  certificates = "certs"             # for TLS; see "tidemark certs --help"
  users = "users.toml"               # for passwords; see "tidemark user --help"
  strong_only = ["stock:", "hold:"]  # optional: prefixes that refuse weaker writes
  nodes = [
    { name = "us-1", region = "us", client = "10.0.1.1:7000", peer = "10.0.1.1:7100", admin = "10.0.1.1:7200" },
    ...
  ]

The admin address is optional. It serves /metrics, /healthz, /readyz, the console
and /debug/pprof/. Give each node a rack too, and a shard's copies avoid sharing one.
If its disk is never restored from a snapshot or a copy, give it local_disk = true.
Its shards then need no other region or operator to recover from a power cut.
A node divides its shards among one lane for every two cores, unless it is given lanes = N.

A node's addresses are those that others dial. If its machine does not have them, as
behind NAT, give it listen = "0.0.0.0". If the ports differ too, give it listen_client,
listen_peer and listen_admin, each as host:port.

Start every node, then run "tidemark init" once. From then on a node with an
empty folder joins by itself. Without both certificates and users, a node listens
only on loopback. SIGHUP reloads those two and strong_only.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			log, err := logs.open("node", options.Name)
			if err != nil {
				return err
			}
			options.Logger = log.Logger
			options.LogQueue = log.queue
			options.Config, err = config.Load(configPath)
			if err == nil && onlyCheck {
				err = host.Check(command.Context(), options)
			} else if err == nil {
				err = host.Run(command.Context(), options)
			}
			return log.conclude(err)
		},
	}
	requireConfig(command, &configPath)
	logs.addTo(command)
	flags := command.Flags()
	flags.StringVar(&options.Name, "name", "", "this node's name in that file")
	flags.StringVar(&options.Folder, "data", "", "this node's data folder")
	// --check finds out before a restart that it would fail; there is no gain to measure. It is off because it runs no
	// node. Turn it on with a new program or configuration, beside the running node. See journal/surroundings.md.
	flags.BoolVar(&onlyCheck, "check", false, "only check that this program could start on these files, and change nothing")
	// --insecure lets a node on a network do without certificates and users. That gave 23,627 operations per CPU-second
	// against 21,653, at 320,000 a second (docs/performance.md). It is off because whoever reaches the node can then read,
	// write and administer. Turn it on only for a test on a closed network. See journal/security.md.
	flags.BoolVar(&options.Insecure, "insecure", false, "listen beyond loopback even without certificates or users")
	for _, name := range []string{"name", "data"} {
		command.MarkFlagRequired(name)
	}
	return command
}
