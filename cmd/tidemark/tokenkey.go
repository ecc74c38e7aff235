package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/quayside/tidemark/internal/ops/admin"
)

func newTokenKeyCommand() *cobra.Command {
	rotate := newMoveCommand("rotate", "Have a new key sign tokens; those of older keys stay good", cobra.NoArgs,
		func(ctx context.Context, mover *admin.Mover, _ *clusterFlags, _ []string) error {
			return mover.RotateTokenKey(ctx)
		})
	rotate.Long = `Have a new key sign tokens. Those of older keys stay good until "retire", and
every reply carries one of the new key. The cluster serves throughout. If this
is interrupted, run it again.`
	var force bool
	retire := newMoveCommand("retire", "Refuse the tokens of all keys but the one that signs", cobra.NoArgs,
		func(ctx context.Context, mover *admin.Mover, _ *clusterFlags, _ []string) error {
			return mover.RetireTokenKeys(ctx, force)
		})
	retire.Long = `Refuse the tokens of all keys but the one that signs. A client that has had no
reply since the rotation gets BADTOKEN, and must go on without its token.

It changes nothing while a node may be running out of reach, with the old key.`
	// --force shuts out a stolen key at once; there is no gain to measure. It is off because the clients of a region that is
	// cut off then lose their tokens. Turn it on if the old key is being misused. See journal/bugs/O4-retire-in-a-cut.md.
	retire.Flags().BoolVar(&force, "force", false, "go on though some nodes do not answer")
	command := &cobra.Command{Use: "token-key", Short: "Replace the secret key that signs tokens"}
	command.AddCommand(rotate, retire)
	return command
}
