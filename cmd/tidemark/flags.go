package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/quayside/tidemark/internal/harness/dev"
	"github.com/quayside/tidemark/internal/ops/admin"
	"github.com/quayside/tidemark/internal/security/login"
	"github.com/quayside/tidemark/internal/shell/config"
)

const defaultDevDir = "data"

func requireConfig(command *cobra.Command, path *string) {
	command.Flags().StringVar(path, "config", "", "the cluster's configuration file")
	command.MarkFlagRequired("config")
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

// addressArgument takes a command's only argument, if it has one, as --addr.
func (f *clusterFlags) addressArgument(command *cobra.Command, arguments []string) error {
	if len(arguments) == 1 {
		f.address = arguments[0] // in time for the login to depend on it
	}
	return cobra.MaximumNArgs(1)(command, arguments)
}

// settings reads the file of --config, or the local cluster's.
func (f *clusterFlags) settings() (*config.Config, error) {
	return config.Load(cmp.Or(f.configPath, dev.ConfigPath(f.dir)))
}

// members returns those that the cluster has, which an old file does not tell.
func (f *clusterFlags) members(ctx context.Context) ([]admin.Member, error) {
	listed, err := f.listed(ctx)
	return admin.Discover(ctx, listed, admin.Briefly), err
}

// listed returns the nodes that the flags name. They are only a way in to the cluster.
func (f *clusterFlags) listed(ctx context.Context) ([]admin.Member, error) {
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

// roundTripFlag is --rtt, in milliseconds.
type roundTripFlag []float64

func (f *roundTripFlag) addTo(command *cobra.Command, about string) {
	command.Flags().Float64SliceVar((*[]float64)(f), "rtt", []float64{40, 60, 80}, about+", in `milliseconds`")
	command.Flags().Lookup("rtt").DefValue = "40,60,80"
}

func (f roundTripFlag) applyTo(options *dev.Options) error {
	if len(f) != len(options.RoundTrips) {
		return errors.New("--rtt takes three round trips in milliseconds, such as 40,60,80")
	}
	for link, milliseconds := range f {
		// A nanosecond is no delay, whereas all zeros would mean the defaults.
		options.RoundTrips[link] = cmp.Or(time.Duration(milliseconds*float64(time.Millisecond)), time.Nanosecond)
	}
	return nil
}
