package main

import (
	"context"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/quayside/tidemark/internal/ops/admin"
)

func newReleaseCommand() *cobra.Command {
	const short = "Let a region's other shards go on without one that has stopped there"
	command := newMoveCommand("release SHARD REGION", short, cobra.ExactArgs(2),
		func(ctx context.Context, mover *admin.Mover, _ *clusterFlags, arguments []string) error {
			shard, err := strconv.Atoi(arguments[0])
			if err != nil {
				return fmt.Errorf("SHARD must be a number, as `tidemark status` gives it, and not %q", arguments[0])
			}
			return mover.ReleaseShard(ctx, shard, arguments[1])
		})
	command.Long = short + `.
While a shard is stopped in a region, that region's new writes show nowhere else,
and its checkouts fail. This ends that, and loses nothing. The price is that the
shard's keys refuse fresh tokens in every region, since only its stopped machines
may have what those name. A release ends by itself when the shard has caught up.`
	return command
}
