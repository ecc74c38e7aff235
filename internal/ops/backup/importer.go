package backup

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/ops/backup/archive"
	"github.com/quayside/tidemark/internal/ops/backup/service"
)

const (
	// importBytes bounds one IMPORT, unless it has a single larger item.
	importBytes = 256 << 10
	// importsPerNode is how many are in flight to one node. They are a quarter of the requests that one of its lanes may have.
	importsPerNode = 8
	// partsPerNode is how many of a backup's files are read at once, for each node that takes imports.
	partsPerNode = 2
)

// importer writes one pass in the home region, which is nearest to both others. Each key goes to the first node of its
// shard's roster, so that it is not forwarded, and every node has several imports in flight.
type importer struct {
	*Cluster
	pass    pass
	inlets  map[topology.NodeID]*inlet
	written joiner
}

// inlet is the way in for the shards whose rosters begin with one node.
type inlet struct {
	slots chan struct{}
	// answering is the node that took the last import, so that a dead one is not tried for every page.
	answering atomic.Int32
}

// importAll returns a vector that includes all its writes.
func (c *Cluster) importAll(ctx context.Context, p pass) (hlc.Vector, error) {
	i := &importer{Cluster: c, pass: p, inlets: map[topology.NodeID]*inlet{}}
	for _, shard := range c.layout.Shards {
		leader := shard.Rosters[c.layout.Home][0]
		i.inlets[leader] = &inlet{slots: make(chan struct{}, importsPerNode)}
		i.inlets[leader].answering.Store(int32(leader))
	}
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(partsPerNode * len(i.inlets))
	var finished atomic.Int64
	for _, part := range p.parts {
		readers.Go(func() error {
			err := i.importPart(ctx, part)
			if err == nil {
				c.Progress("wrote %d of %d parts", finished.Add(1), len(p.parts))
			}
			return err
		})
	}
	err := readers.Wait()
	return i.written.vector.Join(p.renewed), err
}

// importPart keeps the order of each key's cells, since a Redis stream is followed in the order in which its entries came.
func (i *importer) importPart(ctx context.Context, part archive.Part) error {
	steps, ctx := errgroup.WithContext(ctx)
	latest := map[topology.NodeID]*importStep{}
	err := part.Read(i.pass.folder, func(items []archive.Item) error {
		for leader, own := range i.byLeader(i.itemsOf(i.pass, items)) {
			for len(own) > 0 && ctx.Err() == nil {
				var step *importStep
				step, own = newImportStep(own, latest[leader])
				latest[leader] = step
				i.start(ctx, steps, i.inlets[leader], step)
			}
		}
		return context.Cause(ctx)
	})
	if failure := steps.Wait(); failure != nil {
		return failure
	}
	return err
}

func (i *importer) byLeader(items []archive.Item) map[topology.NodeID][]archive.Item {
	sorted := map[topology.NodeID][]archive.Item{}
	for _, item := range items {
		if string(item.Key) == service.ClaimKey {
			i.metClaimKey.Store(true)
		}
		leader := i.layout.Shards[i.layout.ShardOf(item.Key)].Rosters[i.layout.Home][0]
		sorted[leader] = append(sorted[leader], item)
	}
	return sorted
}

// importStep is one IMPORT.
type importStep struct {
	page    archive.Page
	lastKey []byte
	// after, unless nil, is closed when the step that has the earlier cells of its first key has succeeded.
	after     <-chan struct{}
	succeeded chan struct{}
}

// newImportStep takes the first of some items. Previous is the step before it for the same node, or nil.
func newImportStep(items []archive.Item, previous *importStep) (step *importStep, rest []archive.Item) {
	step = &importStep{succeeded: make(chan struct{})}
	step.page, rest = nextImport(items)
	step.lastKey = bytes.Clone(items[len(items)-len(rest)-1].Key)
	if previous != nil && bytes.Equal(previous.lastKey, items[0].Key) {
		step.after = previous.succeeded
	}
	return step, rest
}

// start waits until the inlet has room for the step.
func (i *importer) start(ctx context.Context, steps *errgroup.Group, in *inlet, step *importStep) {
	select {
	case <-ctx.Done():
	case in.slots <- struct{}{}:
		steps.Go(func() error {
			defer func() { <-in.slots }()
			return i.take(ctx, in, step)
		})
	}
}

func (i *importer) take(ctx context.Context, in *inlet, step *importStep) error {
	if step.after != nil {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-step.after:
		}
	}
	nodes := i.layout.NodesIn(i.layout.Home)
	first := max(0, slices.Index(nodes, topology.NodeID(in.answering.Load())))
	request := service.Message{Data: step.page, Vector: i.pass.above, Renewed: i.pass.renewed.Latest()}
	reply, by, err := i.ask(ctx, slices.Concat(nodes[first:], nodes[:first]), service.Import, request)
	if err != nil {
		return err
	}
	in.answering.Store(int32(by))
	i.written.add(reply.Vector)
	close(step.succeeded)
	return nil
}

// nextImport ends a page between two keys, unless the first fills it.
func nextImport(items []archive.Item) (page archive.Page, rest []archive.Item) {
	keyAt, keyBytesAt := 0, 0 // where the latest key began
	for count, item := range items {
		if count > 0 && !bytes.Equal(item.Key, items[count-1].Key) {
			keyAt, keyBytesAt = count, len(page)
		}
		full := count == service.MostImported || (count > 0 && len(page)+len(item.Value) > importBytes)
		if full && keyAt > 0 {
			return page[:keyBytesAt], items[keyAt:]
		} else if full {
			return page, items[count:]
		}
		page = page.Append(item)
	}
	return page, nil
}
