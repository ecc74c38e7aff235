package backup

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/ops/backup/archive"
	"github.com/quayside/tidemark/internal/ops/backup/service"
)

// reservationImports is how many are in flight. Each takes a trip between regions.
const reservationImports = 4

// watchReservations takes an image of each shard's reservations, and returns a vector that includes all that those show.
func (a *attempt) watchReservations(ctx context.Context, acknowledged hlc.Vector) (hlc.Vector, error) {
	_, err := a.eachShard(ctx, func(ctx context.Context, shard topology.ShardID) (hlc.Vector, error) {
		return hlc.Vector{}, a.watchShard(ctx, shard, acknowledged)
	})
	if err != nil {
		return acknowledged, err
	}
	later, err := a.markFor(ctx, a.source, a.asked)
	return acknowledged.Join(later), err
}

func (a *attempt) watchShard(ctx context.Context, shard topology.ShardID, acknowledged hlc.Vector) error {
	_, err := a.askToInclude(ctx, a.holders(shard, a.source), service.Watch, shard, acknowledged)
	return err
}

// readReservations writes a shard's reservations to a part of their own. It returns none if there are none.
func (a *attempt) readReservations(ctx context.Context, folder string, shard topology.ShardID) ([]archive.Part, error) {
	return archive.WriteReservations(folder, int(shard), a.pages(ctx, service.ReadReservations, shard, ""))
}

// restoreReservations must come after all else is written, since any of them may be released at once.
func (c *Cluster) restoreReservations(ctx context.Context, folder string, parts []archive.Part,
	delay time.Duration, request service.Message) error {
	nodes := c.layout.NodesIn(c.layout.Home)
	importers, ctx := errgroup.WithContext(ctx)
	importers.SetLimit(1 + reservationImports)
	importItems := func(items []archive.Item) error {
		items = postponeAll(items, postponeReservation, delay)
		for len(items) > 0 && ctx.Err() == nil {
			request := request
			request.Data, items = nextImport(items)
			nodes = slices.Concat(nodes[1:], nodes[:1])
			order := nodes
			importers.Go(func() error {
				request, err := c.limited(ctx, order, request)
				if err == nil {
					_, _, err = c.ask(ctx, order, service.ImportReservations, request)
				}
				return err
			})
		}
		return ctx.Err()
	}
	importers.Go(func() error {
		for _, part := range parts {
			if err := part.Read(folder, importItems); err != nil {
				return err
			}
		}
		return nil
	})
	return importers.Wait()
}
