package backup

import (
	"context"
	"iter"

	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/ops/backup/archive"
	"github.com/quayside/tidemark/internal/ops/backup/service"
	"github.com/quayside/tidemark/internal/storage/reservation"
)

// FreezeWhole is Freeze for a caller of EachItem and EachReservedKey. It takes a backup's steps, for one shard.
func (l *Lookup) FreezeWhole(ctx context.Context, shard topology.ShardID) error {
	err := l.watchShard(ctx, shard, l.acknowledged)
	if err != nil {
		return err
	}
	later, err := l.markFor(ctx, l.source, l.asked)
	if err != nil {
		return err
	}
	return l.freezeAt(ctx, []topology.NodeID{l.frozen[shard]}, shard, l.acknowledged.Join(later))
}

// EachItem visits a frozen shard's live cells and deadlines, from a table.Place on. Those of a key come together.
// A key in parts comes as service.LastingPart says.
func (l *Lookup) EachItem(ctx context.Context, shard topology.ShardID, from string,
	visit func(archive.Item) error) error {
	l.parts = service.LastingPart
	return eachItem(l.pages(ctx, service.Read, shard, from), visit)
}

// EachReservedKey visits, once each, the keys of a frozen shard that have open reservations.
func (l *Lookup) EachReservedKey(ctx context.Context, shard topology.ShardID, visit func(key string)) error {
	var last *string
	return eachItem(l.pages(ctx, service.ReadReservations, shard, ""), func(item archive.Item) error {
		row, err := reservation.DecodeRow(item.Value)
		if key := string(item.Key); row.State == reservation.Held && (last == nil || *last != key) {
			last = &key
			visit(key)
		}
		return err
	})
}

func eachItem(pages iter.Seq2[archive.Page, error], visit func(archive.Item) error) error {
	for page, err := range pages {
		if err != nil {
			return err
		}
		items, err := page.Items()
		if err != nil {
			return err
		}
		for _, item := range items {
			err = visit(item)
			if err != nil {
				return err
			}
		}
	}
	return nil
}
