package aside

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/ops/backup"
	"github.com/quayside/tidemark/internal/ops/backup/archive"
	"github.com/quayside/tidemark/internal/ops/backup/service"
)

// batchBytes is about how much of the copy is held for one request.
const batchBytes = 256 << 10

// ErrOtherCluster refuses a copy whose stamps and shards mean nothing to the cluster, as after a restore.
var ErrOtherCluster = errors.New("is from another cluster, and can be compared only with its own; to see what it holds, start that cluster and export it")

// Totals counts what a comparison found.
type Totals struct{ Shards, Cells, Certain, Uncertain int }

// Compare writes a line of JSON for each value, field and entry in which the copy has a write that the cluster lacks, or may lack.
func (c *Copy) Compare(ctx context.Context, cluster *backup.Cluster, options backup.Options, out io.Writer) (Totals, error) {
	lookup, err := cluster.BeginLookup(ctx, options)
	if err != nil {
		return Totals{}, err
	}
	run := &comparison{lookup: lookup, layout: cluster.Layout(), lines: json.NewEncoder(out)}
	run.lines.SetEscapeHTML(false)
	var failures []error
	for shard := range topology.ShardID(len(cluster.Layout().Shards)) {
		run.shard = shard
		run.copy, err = c.replay(cluster.Layout(), shard)
		if err != nil { // the other shards may still be readable
			failures = append(failures, fmt.Errorf("shard %d of the copy cannot be read: %w", shard, err))
		}
		if run.copy == nil {
			continue
		}
		err = run.compareShard(ctx)
		if err != nil {
			failures = append(failures, fmt.Errorf("shard %d: %w", shard, err))
			break
		}
	}
	if len(failures) > 0 {
		return run.Totals, fmt.Errorf("%w\nThe list is incomplete", errors.Join(failures...))
	}
	return run.Totals, nil
}

type comparison struct {
	Totals
	lookup *backup.Lookup
	layout *topology.Map
	lines  *json.Encoder
	shard  topology.ShardID
	copy   *shardCopy
}

func (c *comparison) compareShard(ctx context.Context) error {
	c.Shards++
	defer c.lookup.Release(ctx, c.shard)
	err := c.lookup.Freeze(ctx, c.shard)
	if err != nil {
		return err
	}
	var batch []heldCell
	size := 0
	for key := range c.copy.keys() {
		if c.layout.ShardOf(key) != c.shard {
			return fmt.Errorf("the copy %w", ErrOtherCluster)
		}
		for _, held := range c.copy.cells(key) {
			batch = append(batch, held)
			size += len(key) + len(held.Name) + held.Cell.Size()
			if len(batch) < service.MostLookups && size < batchBytes {
				continue
			}
			err = c.compareBatch(ctx, batch)
			if err != nil {
				return err
			}
			batch, size = batch[:0], 0
		}
	}
	return c.compareBatch(ctx, batch)
}

func (c *comparison) compareBatch(ctx context.Context, batch []heldCell) error {
	items := make([]archive.Item, len(batch))
	for index, held := range batch {
		items[index] = archive.Item{Key: held.key, Name: []byte(held.Name)}
	}
	theirs, extent, err := c.lookup.Cells(ctx, c.shard, items)
	if err != nil {
		return err
	}
	for index, held := range batch {
		c.Cells++
		found := judgeInKey(held, theirs[index], extent.Horizon, func(of heldCell) arrivalTest { return c.copy.arrivals(of, &extent) })
		found = allowForRedo(found, theirs[index], extent.Horizon, c.copy.redoneFrom(held.Cell, &extent))
		switch found {
		case nothingLacking:
			continue
		case lacking:
			c.Certain++
		default:
			c.Uncertain++
		}
		err = c.lines.Encode(newLine(held, theirs[index], found).postponed(c.lookup.Delay()))
		if err != nil {
			return err
		}
	}
	return nil
}

// finding is what can be said of one cell. Of those for its several writes, the greatest counts.
type finding uint8

const (
	nothingLacking finding = iota
	expiredOrDeleted
	outlivingOrExtended
	lackingOrExpired
	lackingOrCollected
	lackingOrSuperseded
	lackingOrRedone
	lacking
)

// arrivalTest tells whether a write is known, by other means than the cells, to have reached the cluster.
type arrivalTest func(cell.Origin, hlc.Timestamp) bool

// judgeInKey is judge, but also finds what the cluster once had, and may have let expire for lack of the key's last change of deadline.
// Of a key that has expired in the copy, it finds what the cluster still shows, or would if it has extended the key.
func judgeInKey(held heldCell, theirs cell.Cell, horizon hlc.Timestamp, arrivals func(heldCell) arrivalTest) finding {
	found := judge(held.Cell, theirs, horizon, arrivals(held))
	switch {
	case held.expired && !theirs.Live() && held.Cell.Live() && found != nothingLacking:
		return lackingOrExpired
	case held.expired && !theirs.Live():
		return nothingLacking
	case held.expired && held.lifetime != nil && !arrivals(*held.lifetime)(held.lifetime.Cell.LastChoice()):
		return max(found, outlivingOrExtended)
	}
	if held.lifetime == nil || !held.Cell.Live() || theirs.Live() {
		return found
	}
	if !arrivals(*held.lifetime)(held.lifetime.Cell.LastChoice()) {
		return max(found, expiredOrDeleted)
	}
	return found
}

// judge compares a copy's cell with the cluster's, whose tombstones up to horizon may be gone.
func judge(ours, theirs cell.Cell, horizon hlc.Timestamp, arrived arrivalTest) (found finding) {
	anyWrite := func(cell.Origin, hlc.Timestamp) bool { return true }
	if !theirs.RemovedIn(ours, anyWrite).IsZero() {
		return lacking // the cluster still shows what the copy has overwritten or deleted
	}
	ours.TraceIn(theirs, func(origin cell.Origin, stamp hlc.Timestamp, trace cell.Trace) {
		switch {
		case trace == cell.Behind, trace == cell.Absent && stamp > horizon:
			found = lacking
		case trace == cell.Kept, arrived(origin, stamp):
		case trace == cell.Superseded:
			found = max(found, lackingOrSuperseded)
		default:
			found = max(found, lackingOrCollected)
		}
	})
	return found
}

// allowForRedo withdraws a certainty if the cluster's cell may have been written since a redo, which gives a write a new stamp.
func allowForRedo(found finding, theirs cell.Cell, horizon, redoneFrom hlc.Timestamp) finding {
	if found == lacking && (theirs.LastWrite() >= redoneFrom || !theirs.Live() && horizon >= redoneFrom) {
		return lackingOrRedone
	}
	return found
}

// redoneFrom returns the earliest stamp with which the cluster may have redone one of a cell's writes, or hlc.Never.
func (s *shardCopy) redoneFrom(ours cell.Cell, cluster *regional.Extent) hlc.Timestamp {
	from := hlc.Never
	ours.TraceIn(cell.Cell{}, func(origin cell.Origin, stamp hlc.Timestamp, _ cell.Trace) {
		if origin != cell.Strong {
			from = min(from, cluster.Histories[origin].RedoneFrom(s.regional.HistoryAt(hlc.Region(origin), stamp)))
		}
	})
	return from
}

// arrivals returns a test of whether a write in a cell has reached the cluster.
//
// A weaker write has if the cluster's history of its stream includes it. A strong one names no stream. It has if it came
// in a record that the copy had from another region or has trimmed, and the cluster has all such records.
func (s *shardCopy) arrivals(held heldCell, cluster *regional.Extent) arrivalTest {
	includes := func(origin hlc.Region, through hlc.Timestamp) bool {
		return through <= cluster.Revealed[origin] && !cluster.Histories[origin].GaveUp(s.regional.HistoryAt(origin, through))
	}
	return func(origin cell.Origin, stamp hlc.Timestamp) bool {
		if origin != cell.Strong {
			return includes(hlc.Region(origin), stamp)
		}
		trimmed, _, _ := s.regional.Retained(s.region)
		arrived := !held.mayBeUnsent && includes(s.region, trimmed)
		for _, other := range s.region.Others() {
			arrived = arrived && includes(other, s.regional.LastWrite(other))
		}
		return arrived
	}
}
