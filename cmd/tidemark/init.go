package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/quayside/tidemark/internal/model/command"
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
	// openingPatience is as long as a node opens its stores before it starts to tell clients so.
	openingPatience = 5 * time.Second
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
			var asClient login.Login
			if settings.Certificates != "" {
				keys, err := certificate.Load(settings.Locate(settings.Certificates), certificate.Operator)
				if err != nil {
					return err
				}
				keyring = certificate.NewKeyring(keys)
				asClient.TLS, err = certificate.ClientSettings(certificate.TrustPath(settings.Locate(settings.Certificates)))
				if err != nil {
					return err
				}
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
			awaitClientPorts(login.With(command.Context(), asClient), admin.MembersOf(founded.Map))
			fmt.Fprintf(command.OutOrStdout(), "founded cluster %s: %d nodes, %d shards\n`tidemark status --config %s` shows when it is ready\n",
				founded.ID, len(founded.Map.Nodes), len(founded.Map.Shards), configPath)
			return nil
		},
	}
	requireConfig(command, &configPath)
	command.Flags().DurationVar(&patience, "wait", 10*time.Second, "how long to wait for nodes that are still starting")
	return command
}

// awaitClientPorts gives the nodes a moment to open their stores. They accept no client meanwhile, so a status that came
// straight after init would take them for dead. The cluster is founded whatever happens here, so nothing is an error.
func awaitClientPorts(ctx context.Context, members []admin.Member) {
	ctx, cancel := context.WithTimeout(ctx, openingPatience)
	defer cancel()
	var waiting sync.WaitGroup
	for _, member := range members {
		waiting.Go(func() {
			for ctx.Err() == nil && !servesClients(ctx, member.Address) {
				time.Sleep(initRetryInterval / 4)
			}
		})
	}
	waiting.Wait()
}

// servesClients does not log in, so NOAUTH is as good an answer as any.
func servesClients(ctx context.Context, address string) bool {
	_, err := admin.Call(ctx, address, "PING")
	return err == nil || strings.HasPrefix(err.Error(), string(command.NoAuth))
}
