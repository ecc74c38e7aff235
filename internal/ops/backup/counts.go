package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/ops/backup/archive"
	"github.com/quayside/tidemark/internal/ops/backup/service"
	"github.com/quayside/tidemark/internal/storage/table"
)

// Before version.Third, a copy from a region whose disks had gone back could leave the regions with different values of
// a count, for good. No region can tell from its own cell whether it is the wrong one. But replicas that hold the same
// writes must show the same counts, so this file reads all three regions as of one cut, as a backup reads one.

const (
	// MostDifferences bounds those that are kept for one shard.
	MostDifferences = 1000
	// shardsComparedAtOnce bounds the load on the cluster, and the pages in memory.
	shardsComparedAtOnce = 4
)

// Difference is a count on which the regions disagree, though they hold the same writes.
type Difference struct {
	Key string
	// Field is the hash's, if InHash.
	Field  string
	InHash bool
	// Counts is by region. One is empty if the region shows no count there.
	Counts [hlc.Regions]string
}

// ShardsThatRecovered lists those in which some region has ever recovered from disks that may have gone back.
// No other shard can have taken an outdated copy. It reads no key.
func (c *Cluster) ShardsThatRecovered(ctx context.Context) ([]topology.ShardID, error) {
	recovered := make([]bool, len(c.layout.Shards))
	_, err := c.eachShard(ctx, func(ctx context.Context, shard topology.ShardID) (hlc.Vector, error) {
		for _, region := range allRegions() {
			reply, _, err := c.ask(ctx, c.holders(shard, region), service.Mark, service.Message{Shard: shard})
			if err != nil {
				return hlc.Vector{}, err
			}
			var streams [hlc.Regions]service.MarkedStream
			if err := json.Unmarshal(reply.Data, &streams); err != nil {
				return hlc.Vector{}, err
			}
			for _, stream := range streams {
				recovered[shard] = recovered[shard] || !stream.NeverRecovered
			}
		}
		return hlc.Vector{}, nil
	})
	var shards []topology.ShardID
	for shard := range topology.ShardID(len(recovered)) {
		if recovered[shard] {
			shards = append(shards, shard)
		}
	}
	return shards, err
}

// CompareCounts returns the counts in some shards on which the regions disagree. The cluster serves meanwhile.
func (c *Cluster) CompareCounts(ctx context.Context, shards []topology.ShardID) ([]Difference, error) {
	found := make([][]Difference, len(shards))
	comparing, ctx := errgroup.WithContext(ctx)
	comparing.SetLimit(shardsComparedAtOnce)
	for index, shard := range shards {
		comparing.Go(func() (err error) {
			found[index], err = c.lastingDifferences(ctx, shard)
			if err != nil {
				return fmt.Errorf("shard %d: %w", shard, err)
			}
			c.Progress("compared the counts in shard %d", shard)
			return nil
		})
	}
	err := comparing.Wait()
	return slices.Concat(found...), err
}

// lastingDifferences reads a shard a second time if the first reading finds any, and returns those that are in both.
// Each region ends a key's lifetime by itself, so a count can differ for a moment just as its key expires.
func (c *Cluster) lastingDifferences(ctx context.Context, shard topology.ShardID) ([]Difference, error) {
	first, err := c.differences(ctx, shard)
	if err != nil || len(first) == 0 {
		return nil, err
	}
	second, err := c.differences(ctx, shard)
	if len(first) == MostDifferences {
		return second, err // the first reading may have stopped short of these
	}
	return slices.DeleteFunc(second, func(later Difference) bool { return !slices.ContainsFunc(first, later.sameCount) }), err
}

func (d Difference) sameCount(other Difference) bool {
	return d.Key == other.Key && d.Field == other.Field && d.InHash == other.InHash
}

// differences starts again if it loses a node that it reads.
func (c *Cluster) differences(ctx context.Context, shard topology.ShardID) ([]Difference, error) {
	for count := 1; ; count++ {
		found, err := c.readDifferences(ctx, shard)
		if err == nil || count == mostAttempts || ctx.Err() != nil {
			return found, err
		}
		c.Progress("starting shard %d again: %v", shard, err)
	}
}

func (c *Cluster) readDifferences(ctx context.Context, shard topology.ShardID) ([]Difference, error) {
	var readers [hlc.Regions]*Lookup
	var cut hlc.Vector
	for _, region := range allRegions() {
		reader := &Lookup{attempt: attempt{Cluster: c, source: region, asked: allRegions(), session: rand.Uint64()}}
		reader.frozen = make([]topology.NodeID, len(c.layout.Shards))
		readers[region] = reader
		defer reader.Release(ctx, shard)
		if err := reader.watchShard(ctx, shard, hlc.Vector{}); err != nil {
			return nil, err
		}
		image, err := reader.askToInclude(ctx, reader.frozen[shard:shard+1], service.Freeze, shard, hlc.Vector{})
		if err != nil {
			return nil, err
		}
		cut = cut.Join(image.Vector)
	}
	var counts [hlc.Regions]iter.Seq2[archive.Item, error]
	for region, reader := range readers {
		fallsShort, err := reader.cut(ctx, shard, cut)
		if err != nil {
			return nil, err
		}
		if fallsShort {
			return nil, errors.New("a region lacks some of the others' writes; see `tidemark status`")
		}
		counts[region] = countsIn(reader.pages(ctx, service.Read, shard, ""))
	}
	return compareCounts(counts)
}

// countsIn yields the values and hash fields that are integers.
func countsIn(pages iter.Seq2[archive.Page, error]) iter.Seq2[archive.Item, error] {
	return func(yield func(archive.Item, error) bool) {
		stopped := errors.New("no more are wanted")
		err := eachItem(pages, func(item archive.Item) error {
			if isCount(item) && !yield(item, nil) {
				return stopped
			}
			return nil
		})
		if err != nil && err != stopped {
			yield(archive.Item{}, err)
		}
	}
}

func isCount(item archive.Item) bool {
	const longest = len("-9223372036854775808")
	name := string(item.Name)
	if len(item.Value) > longest || (name != "" && !strings.HasPrefix(name, table.Fields)) {
		return false
	}
	_, err := strconv.ParseInt(string(item.Value), 10, 64)
	return err == nil
}

// countCursor is at one region's next count.
type countCursor struct {
	next  func() (archive.Item, error, bool)
	item  archive.Item
	place string // as in table.Place, by which the counts come in order; empty at the end
}

func (c *countCursor) advance() error {
	item, err, more := c.next()
	c.item = item
	c.place = ""
	if more {
		c.place = table.Place(item.Key, string(item.Name))
	}
	return err
}

// compareCounts merges the regions' counts. One that a region lacks is no difference: the fault leaves a count in
// every region, while expiry removes one from each at its own time.
func compareCounts(counts [hlc.Regions]iter.Seq2[archive.Item, error]) ([]Difference, error) {
	var cursors [hlc.Regions]countCursor
	for region := range cursors {
		next, stop := iter.Pull2(counts[region])
		defer stop()
		cursors[region].next = next
		if err := cursors[region].advance(); err != nil {
			return nil, err
		}
	}
	var found []Difference
	for len(found) < MostDifferences {
		var first countCursor
		for _, cursor := range cursors {
			if cursor.place != "" && (first.place == "" || cursor.place < first.place) {
				first = cursor
			}
		}
		if first.place == "" {
			break
		}
		var shown [hlc.Regions]string
		differ := false
		for region := range cursors {
			cursor := &cursors[region]
			if cursor.place != first.place {
				continue
			}
			shown[region] = string(cursor.item.Value)
			differ = differ || shown[region] != string(first.item.Value)
			if err := cursor.advance(); err != nil {
				return nil, err
			}
		}
		if differ {
			field, inHash := strings.CutPrefix(string(first.item.Name), table.Fields)
			found = append(found, Difference{Key: string(first.item.Key), Field: field, InHash: inHash, Counts: shown})
		}
	}
	return found, nil
}
