package main

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/ops/admin"
)

// moveWork is what one of the commands that move shards does, given the nodes named.
type moveWork func(ctx context.Context, mover *admin.Mover, cluster *clusterFlags, names []string) error

func newMoveCommand(use, short string, arguments cobra.PositionalArgs, work moveWork) *cobra.Command {
	var cluster clusterFlags
	command := &cobra.Command{
		Use:   use,
		Short: short,
		Long:  short + ".\nThe cluster serves throughout, and carries on if this command is interrupted.",
		Args:  arguments,
		RunE: func(command *cobra.Command, names []string) error {
			members, err := cluster.members(command.Context())
			if err != nil {
				return err
			}
			return work(command.Context(), &admin.Mover{Members: members, Progress: command.OutOrStdout()}, &cluster, names)
		},
	}
	cluster.addTo(command)
	return command
}

func newAddCommand() *cobra.Command {
	return newMoveCommand("add NODE...", "Bring in machines that --config describes, and even out the shards as far as racks allow", cobra.MinimumNArgs(1),
		func(ctx context.Context, mover *admin.Mover, cluster *clusterFlags, names []string) error {
			nodes, err := describeNodes(cluster, names)
			if err == nil {
				err = mover.Add(ctx, nodes)
			}
			if err != nil {
				return err
			}
			return mover.AwaitEven(ctx, names)
		})
}

func newDrainCommand() *cobra.Command {
	return newMoveCommand("drain NODE...", "Move every replica off machines; add takes them back", cobra.MinimumNArgs(1),
		func(ctx context.Context, mover *admin.Mover, _ *clusterFlags, names []string) error {
			return mover.Drain(ctx, names)
		})
}

func newRemoveCommand() *cobra.Command {
	return newMoveCommand("remove NODE...", "Drain machines, living or dead, and take them out of the cluster", cobra.MinimumNArgs(1),
		func(ctx context.Context, mover *admin.Mover, _ *clusterFlags, names []string) error {
			return mover.Remove(ctx, names)
		})
}

func newReplaceCommand() *cobra.Command {
	return newMoveCommand("replace OLD NEW", "Bring in a machine that --config describes, and remove another, living or dead", cobra.ExactArgs(2),
		func(ctx context.Context, mover *admin.Mover, cluster *clusterFlags, names []string) error {
			nodes, err := describeNodes(cluster, names[1:])
			if err != nil {
				return err
			}
			return mover.Replace(ctx, names[0], nodes[0])
		})
}

func describeNodes(cluster *clusterFlags, names []string) ([]topology.Node, error) {
	if cluster.address != "" {
		return nil, errors.New("give --config, with the new machines in it")
	}
	settings, err := cluster.settings()
	if err != nil {
		return nil, err
	}
	var nodes []topology.Node
	for _, name := range names {
		node, err := settings.Find(name)
		if err != nil {
			return nil, err
		}
		if err := node.CheckAnnounced(); err != nil {
			return nil, err
		}
		nodes = append(nodes, settings.Describe(node))
	}
	return nodes, nil
}
