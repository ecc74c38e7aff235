package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/quayside/tidemark/internal/ops/admin"
	"github.com/quayside/tidemark/internal/security/certificate"
	"github.com/quayside/tidemark/internal/security/login"
	"github.com/quayside/tidemark/internal/shell/config"
	"github.com/quayside/tidemark/internal/shell/identity"
	"github.com/quayside/tidemark/internal/shell/transport"
	"github.com/quayside/tidemark/internal/sys/names"
)

const (
	initRetryInterval = 200 * time.Millisecond
	startingPatience  = 15 * time.Second
)

func newInitCommand() *cobra.Command {
	var configPath string
	var patience time.Duration
	command := &cobra.Command{
		Use:   "init --config FILE",
		Short: "Found a new cluster, once, on running and empty nodes",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			settings, err := config.Load(configPath)
			if err != nil {
				return err
			}
			var keyring *certificate.Keyring
			if settings.Certificates != "" {
				keys, err := certificate.Load(settings.Locate(settings.Certificates), certificate.Operator)
				if err != nil {
					return err
				}
				keyring = certificate.NewKeyring(keys)
			}
			dial := transport.Resolving(names.NewBook(net.DefaultResolver.LookupNetIP, nil), transport.Dialer(keyring))
			deadline := time.Now().Add(patience)
			founded, err := identity.Found(command.Context(), dial, settings)
			if errors.Is(err, identity.ErrUnreachable) && patience > 0 {
				fmt.Fprintf(command.OutOrStdout(), "waiting up to %v for every node to start\n", patience)
			}
			for errors.Is(err, identity.ErrUnreachable) && time.Now().Before(deadline) && command.Context().Err() == nil {
				time.Sleep(initRetryInterval)
				founded, err = identity.Found(command.Context(), dial, settings)
			}
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "founded cluster %s: %d nodes, %d shards\n", founded.ID, len(founded.Map.Nodes), len(founded.Map.Shards))
			fmt.Fprintln(command.OutOrStdout(), describeStart(command.Context(), admin.MembersOf(founded.Map)))
			return nil
		},
	}
	requireConfig(command, &configPath)
	addLoginFlags(command, func() (login.Login, error) { return configuredLogin(configPath) })
	command.Flags().DurationVar(&patience, "wait", 10*time.Second, "how long to wait for nodes that are still starting")
	return command
}

// describeStart waits for a new cluster's first elections. Until they are over, a status would report nodes as dead and regions as blocked.
// The cluster is founded whatever happens here, so nothing is an error.
func describeStart(ctx context.Context, members []admin.Member) string {
	ctx, cancel := context.WithTimeout(ctx, startingPatience)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(initRetryInterval) {
		answers := admin.Survey(ctx, members)
		if admin.Summarize(answers).Healthy {
			return "it is healthy"
		}
		if !slices.ContainsFunc(answers, func(answer admin.Answer) bool { return !answer.TurnedAway() }) {
			return "it needs a few seconds to start, and `tidemark status` reports it as blocked until then; with a login, init waits for that"
		}
	}
	return "it is not healthy yet; `tidemark status` says why"
}
