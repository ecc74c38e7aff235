package backup

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/ops/backup/archive"
	"github.com/quayside/tidemark/internal/ops/backup/service"
)

// Lookup reads single cells of a cluster, with their stamps and tombstones. Like a backup, it finds every
// write that was acknowledged before it began. But each shard is read as of a moment of its own.
type Lookup struct {
	attempt
	acknowledged hlc.Vector
}

// Layout returns the cluster's shard map.
func (c *Cluster) Layout() *topology.Map { return &c.layout }

// ID returns what tells this cluster from any other.
func (c *Cluster) ID() string { return c.id }

// BeginLookup learns what the regions have acknowledged.
func (c *Cluster) BeginLookup(ctx context.Context, options Options) (*Lookup, error) {
	source, asked, err := c.choose(options)
	if err != nil {
		return nil, err
	}
	l := &Lookup{attempt: attempt{Cluster: c, source: source, asked: asked, session: rand.Uint64()}}
	l.frozen = make([]topology.NodeID, len(c.layout.Shards))
	l.acknowledged, err = c.markFor(ctx, source, asked)
	if err == nil {
		l.delay, _, err = c.chooseDates(ctx, source)
	}
	return l, err
}

// Acknowledged includes every write from before the lookup began. It is the same for two only if none came between.
func (l *Lookup) Acknowledged() hlc.Vector { return l.acknowledged }

// Delay returns how far the deadlines in Cells must be put off, to be dates that end nothing early.
func (l *Lookup) Delay() time.Duration { return l.delay }

// Freeze fixes what Cells finds in a shard. Release must follow, whether or not it fails.
func (l *Lookup) Freeze(ctx context.Context, shard topology.ShardID) error {
	return l.freezeAt(ctx, l.holders(shard, l.source), shard, l.acknowledged)
}

func (l *Lookup) freezeAt(ctx context.Context, nodes []topology.NodeID, shard topology.ShardID, past hlc.Vector) error {
	reply, err := l.askToInclude(ctx, nodes, service.Freeze, shard, past)
	if err == nil {
		_, err = l.cut(ctx, shard, reply.Vector)
	}
	return err
}

// Release lets go of a shard.
func (l *Lookup) Release(ctx context.Context, shard topology.ShardID) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), service.StepTimeout)
	defer cancel()
	l.releaseShard(ctx, shard)
}

// Cells returns the cell for each of at most service.MostLookups items, whose values are not used.
func (l *Lookup) Cells(ctx context.Context, shard topology.ShardID, items []archive.Item) ([]cell.Cell, regional.Extent, error) {
	var cells []cell.Cell
	var extent regional.Extent
	for len(cells) < len(items) {
		request := service.Message{Shard: shard}
		for _, item := range items[len(cells):] {
			request.Data = request.Data.Append(archive.Item{Key: item.Key, Name: item.Name})
		}
		reply, err := l.askFrozen(ctx, service.LookUp, request)
		if err != nil {
			return nil, extent, err
		}
		r := wire.NewReader(reply.Data)
		extent = regional.DecodeExtent(r)
		cells = append(cells, cell.Decode(r))
		for r.More() {
			cells = append(cells, cell.Decode(r))
		}
		if r.Err() != nil || len(cells) > len(items) {
			return nil, extent, wire.ErrMalformed
		}
	}
	return cells, extent, nil
}
