package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"time"

	"github.com/spf13/cobra"

	"github.com/quayside/tidemark/internal/harness/dev"
	"github.com/quayside/tidemark/internal/ops/admin"
)

type restartFunc = func(context.Context, admin.Member) error

func newRollingRestartCommand() *cobra.Command {
	var cluster clusterFlags
	var rolling admin.RollingRestart
	var script, from string
	var reboot bool
	command := &cobra.Command{
		Use:   "rolling-restart [NODE...]",
		Short: "Restart machines one at a time, each only once that is safe",
		Long: `Restart the named machines, or all, one at a time. Before each it waits until
every shard on the machine can do without it, in the regional and the strong log.
Afterwards it waits until the machine is back with its votes. If either wait is
too long it stops, and says why and how to resume. Run only one at a time.

Each node first has the program that is installed in its place check the node's data,
configuration and certificates. If it would not start, the node is left running.

--command is run here by sh, with NODE set to the machine's name and HOST to the
host of its client address. It may restart the node or reboot the machine:

  tidemark rolling-restart --config tidemark.toml --command 'ssh root@$NODE systemctl restart tidemark'

A local cluster's nodes need no command.`,
		RunE: func(command *cobra.Command, names []string) (err error) {
			ctx := command.Context()
			rolling.Progress = command.OutOrStdout()
			switch {
			case script != "":
				rolling.Restart = restartByScript(script, command.ErrOrStderr())
			case cluster.configPath != "" || cluster.address != "":
				return errors.New("give --command, to say how a machine is restarted")
			default:
				rolling.Restart = restartLocally(cluster.dir, reboot)
			}
			rolling.Members, err = cluster.members(ctx)
			if err != nil {
				return err
			}
			names, err = rolling.Plan(ctx, names, from)
			if err != nil {
				return err
			}
			return rolling.Run(ctx, names)
		},
	}
	cluster.addTo(command)
	flags := command.Flags()
	flags.StringVar(&script, "command", "", "the shell command that restarts the machine $NODE")
	flags.StringVar(&from, "from", "", "resume at this `node`, leaving out those before it")
	flags.DurationVar(&rolling.Timeout, "timeout", 10*time.Minute, "the limit on each wait, and on the command")
	// --reboot tries the harder case, in which each node comes back without proof of its disk; there is no gain to
	// measure. It is off because a plain restart disturbs less. Turn it on to rehearse a wave of reboots in a local
	// cluster. See journal/rolling-restart.md.
	flags.BoolVar(&reboot, "reboot", false, "in a local cluster, make each node lose what a reboot would")
	// --no-check lets a restart go ahead whose own command mends what the check would find; there is no gain to measure.
	// It is off because a node that cannot start then stays down. See journal/surroundings.md.
	flags.BoolVar(&rolling.Unchecked, "no-check", false, "do not first check that each node would start again")
	command.MarkFlagsMutuallyExclusive("command", "reboot")
	return command
}

// restartByScript passes names in the environment, so that the shell never takes one for code.
func restartByScript(script string, output io.Writer) restartFunc {
	return func(ctx context.Context, member admin.Member) error {
		host, _, err := net.SplitHostPort(member.Address)
		if err != nil {
			return err
		}
		shell := exec.CommandContext(ctx, "sh", "-c", "trap '' INT; "+script)
		shell.Env = append(os.Environ(), "NODE="+member.Name, "HOST="+host)
		relayed, done, err := relay(output)
		if err != nil {
			return err
		}
		defer done()
		shell.Stdout = relayed
		shell.Stderr = relayed
		// Ctrl-C must not end it between stopping a node and starting it.
		if err := runAsJob(shell); err != nil {
			return fmt.Errorf("the command failed: %w", errors.Join(err, ctx.Err()))
		}
		return nil
	}
}

func restartLocally(dir string, reboot bool) restartFunc {
	verbs := []string{"stop", "start"}
	if reboot {
		verbs = []string{"stop", "crash", "start"}
	}
	return func(ctx context.Context, member admin.Member) error {
		local, err := dev.Open(dir)
		if err != nil {
			return err
		}
		// A timeout must not leave the node stopped.
		ctx = context.WithoutCancel(ctx)
		for _, verb := range verbs {
			if err := local.Fault(ctx, verb, member.Name); err != nil {
				return err
			}
		}
		return nil
	}
}
