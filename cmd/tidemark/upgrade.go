package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/ops/admin"
)

func newUpgradeCommand() *cobra.Command {
	command := newMoveCommand("upgrade", "Make this release's newest version active, once every node runs it",
		cobra.NoArgs,
		func(ctx context.Context, mover *admin.Mover, _ *clusterFlags, _ []string) error {
			return mover.Upgrade(ctx, version.Newest)
		})
	command.Long = `Make this release's newest version active. First install the release on every
node, with "tidemark rolling-restart". Until you run this, the earlier release can
be put back; afterwards it refuses every folder, and cannot join.

Every machine must answer, so remove a dead one first. The cluster serves
throughout. If this is interrupted, run it again.`
	return command
}
