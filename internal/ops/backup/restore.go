package backup

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/ops/backup/archive"
	"github.com/quayside/tidemark/internal/ops/backup/service"
)

// Restore checks a whole backup and then writes it to a cluster, which must
// have no keys and no clients. It returns once every node that may be running shows all of it.
func (c *Cluster) Restore(ctx context.Context, folder string) (archive.Manifest, error) {
	for _, name := range c.Stopped {
		if c.layout.Find(name) == topology.Nobody {
			return archive.Manifest{}, fmt.Errorf("--stopped names %q, which is no node of this cluster\nNothing was restored", name)
		}
	}
	c.Progress("checking the backup")
	manifest, err := c.Check(folder)
	if err != nil {
		return manifest, err
	}
	clocks, err := c.readClocks(ctx, c.layout.Home)
	if err != nil {
		return manifest, fmt.Errorf("%w\nNothing was restored", err)
	}
	delay := clocks.inward(manifest)
	session := rand.Uint64() | 1
	earlier, before, err := c.claim(ctx, session)
	if err != nil {
		return manifest, fmt.Errorf("%w\nNothing was restored", err)
	}
	written, err := c.writePasses(ctx, pass{folder: folder, parts: manifest.Parts, above: manifest.Cut.Join(earlier), delay: delay}, before)
	if err == nil {
		err = c.restoreReservations(ctx, folder, manifest.Reservations, delay, service.Message{Session: session, Vector: written})
	}
	if err == nil {
		written, err = c.unclaimEverywhere(ctx, session, written)
	}
	if otherCluster(err) {
		return manifest, fmt.Errorf("%w\nNothing was written to the new cluster", err)
	} else if err != nil {
		return manifest, fmt.Errorf("%w\nThe cluster may hold only part of the backup; found it anew and restore again", err)
	}
	if err := c.awaitEveryCopy(ctx, written); err != nil {
		return manifest, fmt.Errorf("%w\nEvery region has all of the backup, but some node may not. "+
			"Keep clients away until you have stopped or restarted each node that has not confirmed it", err)
	}
	return manifest, nil
}

// LeftOut lists the keys of its backup that Restore did not write, because their names are reserved.
func (c *Cluster) LeftOut() []string {
	if c.metClaimKey.Load() {
		return []string{service.ClaimKey}
	}
	return nil
}

// pass is one import of a backup's cells, or of its deadlines.
type pass struct {
	folder string
	parts  []archive.Part
	// above is what the writes are stamped above.
	above       hlc.Vector
	ofDeadlines bool
	// through has the last stamp of each pass of cells so far. A key's parts get one each, in the order in which they go.
	through []hlc.Timestamp
	delay   time.Duration // of every deadline
	// renewed is what the home region showed when the pass was last begun again.
	renewed hlc.Vector
}

// writePasses sets deadlines only once every region has all the cells. A cell that was imported after its key's deadline
// would outlive that. And a key that expired meanwhile would leave a tombstone, whose collection stops the import of cells.
func (c *Cluster) writePasses(ctx context.Context, cells pass, before []lineages) (hlc.Vector, error) {
	var written hlc.Vector
	for more := true; more; more = c.metLaterPart.Swap(false) {
		if len(cells.through) == cell.MostParts {
			return written, errors.New("a key in the backup has too many parts")
		}
		part, err := c.writeEverywhere(ctx, cells, before)
		if written = written.Join(part); err != nil {
			return written, err
		}
		cells.above = cells.above.Join(written)
		cells.through = append(cells.through, cells.above.Latest())
	}
	if !c.metDeadline.Load() {
		return written, nil
	}
	c.Progress("setting the deadlines")
	deadlines := pass{folder: cells.folder, parts: cells.parts, above: written, ofDeadlines: true, through: cells.through, delay: cells.delay}
	set, err := c.writeEverywhere(ctx, deadlines, before)
	return written.Join(set), err
}

// writeEverywhere imports the parts, and waits until every region shows them.
//
// A region that recovers from a loss of disks closes its time over the writes that it lost, so every replica then
// passes their vector without them. Each such recovery starts an epoch. So the parts are imported again,
// which changes nothing that is there, until the home region's epochs are the same after the wait as before the import.
func (c *Cluster) writeEverywhere(ctx context.Context, p pass, before []lineages) (hlc.Vector, error) {
	home := c.layout.Home
	sameEpoch := func(a, b lineages) bool {
		return a[home][home].Epoch == b[home][home].Epoch && a[home][home].Epoch != 0
	}
	for range mostAttempts {
		written, err := c.importAll(ctx, p)
		if overtaken(err) {
			c.Progress("%s has copied a table meanwhile, so the deadlines are set again", c.layout.Regions[home])
			if p.renewed, before, err = c.markHome(ctx); err == nil {
				continue
			}
		}
		if err != nil {
			return written, err
		}
		c.Progress("waiting for every region to have it all")
		// A region that recovers waits until it shows whatever another has trimmed, but not for the rest of a stream.
		// So one whose disks go back after this will not serve without the backup.
		if err := c.spread(ctx, service.Trimmed, written); err != nil {
			return written, err
		}
		shown, after, err := c.markHome(ctx)
		if err != nil || slices.EqualFunc(before, after, sameEpoch) {
			return written, err
		}
		c.Progress("%s has recovered meanwhile, and may have lost some of it", c.layout.Regions[home])
		p.renewed, before = shown, after
	}
	return hlc.Vector{}, fmt.Errorf("%s had to recover during each of %d attempts; see tidemark status", c.layout.Regions[home], mostAttempts)
}

// overtaken reports whether an error, which may be nil, refuses a deadline that could be a late repeat.
func overtaken(err error) bool {
	return err != nil && strings.Contains(err.Error(), evaluate.ErrOvertakenImport.Message)
}

// markHome waits for the home region for as long as it takes.
func (c *Cluster) markHome(ctx context.Context) (hlc.Vector, []lineages, error) {
	for {
		shown, byShard, err := c.mark(ctx, []hlc.Region{c.layout.Home})
		if err == nil || ctx.Err() != nil || otherCluster(err) {
			return shown, byShard, cmp.Or(ctx.Err(), err)
		}
		c.Progress("still waiting: %v", err)
	}
}

// itemsOf keeps the items that belong to a pass.
func (c *Cluster) itemsOf(p pass, items []archive.Item) []archive.Item {
	if slices.ContainsFunc(items, archive.Item.IsDeadline) {
		c.metDeadline.Store(true)
	}
	items = slices.DeleteFunc(items, func(item archive.Item) bool {
		_, part := item.Part()
		if part > len(p.through) {
			c.metLaterPart.Store(true)
		}
		return item.IsDeadline() != p.ofDeadlines || (!p.ofDeadlines && part != len(p.through))
	})
	for index, item := range postponeAll(items, archive.Item.Postponed, p.delay) {
		if items[index], _ = item.Part(); item.InParts() {
			items[index].Value = p.withStamps(item.Value)
		}
	}
	return items
}

// withStamps puts before each of a key's deadlines the last stamp of its part.
func (p pass) withStamps(deadlines []byte) (pairs []byte) {
	for part, deadline := range bytes.Fields(deadlines) {
		pairs = fmt.Appendf(pairs, "%d %s ", uint64(p.through[min(part, len(p.through)-1)]), deadline)
	}
	return pairs
}

// spread waits until every region shows all of a past. The verb is Settle, or Trimmed if they must also have let go of it.
func (c *Cluster) spread(ctx context.Context, verb service.Verb, past hlc.Vector) error {
	_, err := c.eachShard(ctx, func(ctx context.Context, shard topology.ShardID) (hlc.Vector, error) {
		var settling errgroup.Group
		for _, region := range allRegions() {
			settling.Go(func() error { return c.settle(ctx, verb, shard, region, past) })
		}
		return hlc.Vector{}, settling.Wait()
	})
	return err
}

// settle waits for a shard in one region for as long as it takes: a large restore leaves a backlog.
func (c *Cluster) settle(ctx context.Context, verb service.Verb, shard topology.ShardID, region hlc.Region, past hlc.Vector) error {
	request, holders := service.Message{Shard: shard, Vector: past}, c.holders(shard, region)
	for {
		_, _, err := c.ask(ctx, holders, verb, request)
		if ctx.Err() != nil || otherCluster(err) {
			return cmp.Or(ctx.Err(), err)
		} else if err != nil {
			c.Progress("still waiting for shard %d: %v", shard, err)
			continue
		}
		return nil
	}
}

// awaitEveryCopy waits for each replica that may be running. Clients come with no tokens, and the agreed state
// has none of the restored keys. So one that lags would say that they do not exist, even to a strong request.
//
// Shards may have moved since the restore began, and a node that is cut off goes by an old map. So each node is asked
// what it believes that it holds. A replica that it opens later serves nothing until it has caught up.
func (c *Cluster) awaitEveryCopy(ctx context.Context, past hlc.Vector) error {
	for {
		var settling errgroup.Group
		layouts := make([]topology.Map, len(c.layout.Nodes))
		for id, node := range c.layout.Nodes {
			if node.State != topology.Removed && !slices.Contains(c.Stopped, node.Name) {
				settling.Go(func() error { return c.awaitNode(ctx, topology.NodeID(id), past, &layouts[id]) })
			}
		}
		if err := settling.Wait(); err != nil {
			return err
		}
		// A later map may have nodes that have not been asked.
		latest := slices.MaxFunc(layouts, func(a, b topology.Map) int { return cmp.Compare(a.Version, b.Version) })
		if latest.Version <= c.layout.Version {
			return nil
		}
		c.layout = latest
	}
}

// awaitNode waits for as long as it takes, and leaves the node's own map in layout.
// A refused connection does not show that no process runs there, since a firewall refuses in the same way.
func (c *Cluster) awaitNode(ctx context.Context, id topology.NodeID, past hlc.Vector, layout *topology.Map) error {
	for {
		_, err := c.persist(ctx, []topology.NodeID{id}, func(address string) error { return c.settleNode(ctx, id, address, past, layout) })
		if err == nil || ctx.Err() != nil || otherCluster(err) {
			return cmp.Or(ctx.Err(), err)
		}
		c.Progress("every region has it all, but keep clients away until this node has too, or is stopped: %v", err)
	}
}

func (c *Cluster) settleNode(ctx context.Context, id topology.NodeID, address string, past hlc.Vector, layout *topology.Map) error {
	reply, err := c.send(ctx, address, service.Layout, service.Message{})
	if err != nil {
		return err
	}
	*layout = topology.Map{}
	if err := json.Unmarshal(reply.Data, layout); err != nil || int(id) >= len(layout.Nodes) {
		return err
	}
	for _, shard := range layout.Held(id) {
		if _, err := c.send(ctx, address, service.Settle, service.Message{Shard: shard, Vector: past, MayAbstain: true}); err != nil {
			return fmt.Errorf("shard %d: %w", shard, err)
		}
	}
	return nil
}
