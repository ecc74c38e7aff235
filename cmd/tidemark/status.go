package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/quayside/tidemark/internal/admin"
	"github.com/quayside/tidemark/internal/config"
	"github.com/quayside/tidemark/internal/dev"
	"github.com/quayside/tidemark/internal/login"
)

func newStatusCommand() *cobra.Command {
	var cluster clusterFlags
	var asJSON bool
	command := &cobra.Command{
		Use:   "status [ADDRESS]",
		Short: "Show nodes, leaders, lag between regions, and anything blocked",
		Args: func(command *cobra.Command, arguments []string) error {
			if len(arguments) == 1 {
				cluster.address = arguments[0] // in time for the login to depend on it
			}
			return cobra.MaximumNArgs(1)(command, arguments)
		},
		RunE: func(command *cobra.Command, _ []string) error {
			members, err := cluster.members(command.Context())
			if err != nil {
				return err
			}
			overview := admin.Summarize(admin.Survey(command.Context(), members))
			if asJSON {
				encoder := json.NewEncoder(command.OutOrStdout())
				encoder.SetIndent("", "  ")
				err = encoder.Encode(overview)
			} else {
				err = overview.Print(command.OutOrStdout())
			}
			if err == nil && overview.Answered() == 0 {
				err = errors.New("no node answered; is the cluster running?")
			}
			return err
		},
	}
	cluster.addTo(command)
	command.Flags().BoolVar(&asJSON, "json", false, "print JSON, with each node's full report")
	return command
}

// clusterFlags are the three ways to name a cluster.
type clusterFlags struct{ dir, configPath, address string }

func (f *clusterFlags) addTo(command *cobra.Command) {
	command.Flags().StringVar(&f.dir, "dir", defaultDevDir, "the folder of a local cluster")
	command.Flags().StringVar(&f.configPath, "config", "", "the cluster's configuration file")
	command.Flags().StringVar(&f.address, "addr", "", "the client address of any node")
	command.MarkFlagsMutuallyExclusive("dir", "config", "addr")
	addLoginFlags(command, func() (login.Login, error) {
		switch {
		case f.address != "":
			return noLogin()
		case f.configPath != "":
			return configuredLogin(f.configPath)
		}
		return localLogin(f.dir)
	})
}

func (f *clusterFlags) members(ctx context.Context) ([]admin.Member, error) {
	switch {
	case f.address != "":
		members, err := admin.Members(ctx, f.address)
		if err != nil {
			return nil, fmt.Errorf("asking %s for its cluster's nodes: %w", f.address, err)
		}
		return members, nil
	case f.configPath != "":
		settings, err := config.Load(f.configPath)
		if err != nil {
			return nil, err
		}
		return admin.MembersOf(settings.NewMap()), nil
	}
	local, err := dev.Open(f.dir)
	if err != nil {
		return nil, fmt.Errorf("%w, or else --config or --addr", err)
	}
	return local.Members()
}
