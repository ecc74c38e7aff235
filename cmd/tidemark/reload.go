package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"time"

	"github.com/spf13/cobra"

	"github.com/quayside/tidemark/internal/ops/admin"
	"github.com/quayside/tidemark/internal/security/access"
	"github.com/quayside/tidemark/internal/security/certificate"
)

func newReloadCommand() *cobra.Command {
	var cluster clusterFlags
	command := &cobra.Command{
		Use:   "reload",
		Short: "Have every node read its certificates, users and strong-only prefixes again",
		Long: `Have every node read its certificates, users and strong-only prefixes again, from
its own copies of the files. A node that finds a mistake changes nothing. SIGHUP
does the same for one node.

It fails unless every node has then loaded the same files as --config names, so run
it again until they have all arrived. With --addr it can only compare the nodes.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			listed, err := cluster.listed(command.Context())
			if err != nil {
				return err
			}
			members := admin.Discover(command.Context(), listed, admin.Fully) // a slow node may be alone in knowing of one
			loaded, err := admin.Reload(command.Context(), members)
			if err != nil {
				return fmt.Errorf("these nodes did not reload, though any others did:\n%w", err)
			}
			own, err := ownFiles(&cluster, members)
			if err != nil {
				return fmt.Errorf("every node has reloaded, but its files cannot be compared with yours: %w", err)
			}
			if err := admin.CheckLoaded(members, loaded, own); err != nil {
				return fmt.Errorf("the change is not in force everywhere; copy the files, or wait until they arrive, and run this again:\n%w", err)
			}
			fmt.Fprintf(command.OutOrStdout(), "all %d nodes have reloaded\n", len(members))
			for index, member := range members {
				if loaded[index] == nil {
					fmt.Fprintf(command.OutOrStdout(), "%s runs an earlier release, which cannot say what it has loaded\n", member.Name)
				}
			}
			return nil
		},
	}
	cluster.addTo(command)
	return command
}

// ownFiles returns what each member should have loaded, as far as this computer has those files.
func ownFiles(cluster *clusterFlags, members []admin.Member) ([]admin.Files, error) {
	own := make([]admin.Files, len(members))
	if cluster.address != "" {
		return own, nil
	}
	settings, err := cluster.settings()
	if err != nil {
		return nil, err
	}
	policy := &access.Policy{StrongOnly: settings.StrongOnly}
	if settings.Users != "" {
		policy.Users, err = access.LoadUsers(settings.Locate(settings.Users))
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrPermission) {
			return nil, err
		}
	}
	for index, member := range members {
		own[index] = admin.FilesOf(policy, nil)
		if settings.Certificates == "" {
			continue
		}
		digests, err := certificate.ReadDigests(settings.Locate(settings.Certificates), certificate.Node(member.Name))
		if err != nil {
			return nil, err
		}
		maps.Copy(own[index], digests)
	}
	return own, nil
}

func newStrongOnlyCommand() *cobra.Command {
	var cluster clusterFlags
	var patience time.Duration
	command := &cobra.Command{
		Use:   "strong-only",
		Short: "Wait until the strong-only prefixes are in force everywhere, and list them",
		Long: `Wait until the strong-only prefixes are in force everywhere: every node has the
same ones, and every weaker write that was accepted before shows at every replica
or never will. To change them, set strong_only in each node's configuration and
run "tidemark reload". This fails while a node is down or a region is cut off.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			members, err := cluster.members(command.Context())
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(command.Context(), patience)
			defer cancel()
			prefixes, err := admin.AwaitStrongOnly(ctx, members)
			if admin.TurnedAway(err) {
				return err
			}
			if err != nil {
				return fmt.Errorf("not yet in force everywhere: %w", err)
			}
			fmt.Fprintf(command.OutOrStdout(), "in force on all %d nodes: %q\n", len(members), prefixes)
			return nil
		},
	}
	cluster.addTo(command)
	command.Flags().DurationVar(&patience, "wait", 30*time.Second, "how long to wait")
	return command
}
