package pebblestore

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/quayside/tidemark/internal/storage/disk"
)

// To free garbage, a compaction writes the live rows around it again. So the smaller its share of the tables, the more
// each freed byte costs, and the longer the store waits. journal/garbage.md has the measurements.
const (
	// This much is freed at once, for half a byte written for each byte freed.
	mostlyGarbage = 2.0 / 3
	// This much costs three bytes for each, and waits for longer than steady writes take to bring about the usual
	// compaction of manySublevels. So it adds nothing to those.
	muchGarbage, garbagePatience = 1.0 / 4, 5 * time.Minute
	// A full disk needs the room whatever it costs, but less than this could not be told from none.
	someGarbage = 1.0 / 16
	// Less is never worth a compaction, and a full disk settles for a quarter of it.
	leastGarbageBytes = maxTableBytes
)

const (
	// A share is known to within about four hundredths for the store, and nine for one part of it.
	storeSamples, partSamples = 128, 32
	// Surveys are at least this far apart, and take at most a twentieth of one core however large the store.
	surveyInterval, surveyRestMultiple = 10 * time.Second, 20
	// partBytes is about how much of the store is compacted at a time, which bounds the room that it takes meanwhile.
	partBytes = 256 << 20
)

// collector decides when garbage is worth a compaction.
type collector struct {
	nextSurveyAt time.Time
	// muchSince is when the garbage reached muchGarbage, or zero.
	muchSince time.Time
}

func (c *collector) due(now time.Time) bool { return !now.Before(c.nextSurveyAt) }

// judge reports whether to collect, given a survey's result.
func (c *collector) judge(share float64, tableBytes uint64, diskFull bool, now time.Time) bool {
	switch {
	case share < muchGarbage*2/3: // one low estimate does not end the wait
		c.muchSince = time.Time{}
	case share >= muchGarbage && c.muchSince.IsZero():
		c.muchSince = now
	}
	garbageBytes := share * float64(tableBytes)
	if diskFull {
		return share >= someGarbage && garbageBytes >= leastGarbageBytes/4
	}
	lasted := share >= muchGarbage && now.Sub(c.muchSince) >= garbagePatience
	return garbageBytes >= leastGarbageBytes && (share >= mostlyGarbage || lasted)
}

// collectGarbage surveys the store, and compacts it if that is worth its cost.
func (s *Store) collectGarbage(ctx context.Context, diskFull bool) error {
	began := time.Now()
	tables, err := s.tablesFrom(nil)
	if err != nil {
		return err
	}
	share := 0.0
	if bytesOf(tables) >= leastGarbageBytes/4 {
		share, err = s.garbageShare(ctx, tables, storeSamples)
	}
	now := time.Now()
	s.collector.nextSurveyAt = now.Add(max(surveyInterval, surveyRestMultiple*now.Sub(began)))
	if err != nil || !s.collector.judge(share, bytesOf(tables), diskFull, now) {
		return err
	}
	s.collector.muchSince = time.Time{}
	if err := s.compactParts(ctx, min(share, muchGarbage)/2); err != nil {
		return err
	}
	s.options.Logger.Info("compacted to free the space of deleted and overwritten data", "garbage_percent", int(100*share),
		"before_mib", bytesOf(tables)>>20, "after_mib", s.measure().TableBytes>>20, "took", time.Since(now).Round(time.Millisecond))
	return nil
}

// compactParts goes through the store in the order of its keys, and passes over the parts with less than a share of garbage.
func (s *Store) compactParts(ctx context.Context, leastShare float64) error {
	for from := []byte(nil); ; {
		tables, err := s.tablesFrom(from)
		if err != nil || len(tables) == 0 {
			return err
		}
		part, span := firstPart(tables)
		share, err := s.garbageShare(ctx, part, partSamples)
		if err == nil && share >= leastShare {
			err = s.rewrite(ctx, span)
		}
		if err != nil {
			return err
		}
		from = span.End
	}
}

// tablesFrom lists the tables of all levels that begin at or after a key, in that order.
func (s *Store) tablesFrom(key []byte) ([]pebble.SSTableInfo, error) {
	levels, err := s.db.SSTables()
	tables := slices.DeleteFunc(slices.Concat(levels...), func(table pebble.SSTableInfo) bool {
		return bytes.Compare(table.Smallest.UserKey, key) < 0
	})
	slices.SortFunc(tables, func(a, b pebble.SSTableInfo) int {
		return bytes.Compare(a.Smallest.UserKey, b.Smallest.UserKey)
	})
	return tables, err
}

// firstPart returns about partBytes of some tables, and the span from their start to that of the rest.
func firstPart(tables []pebble.SSTableInfo) (part []pebble.SSTableInfo, span disk.Span) {
	span.Start = tables[0].Smallest.UserKey
	var size uint64
	var largest []byte
	for index, table := range tables {
		if size >= partBytes && !bytes.Equal(table.Smallest.UserKey, span.Start) {
			span.End = table.Smallest.UserKey
			return tables[:index], span
		}
		size += table.Size
		if bytes.Compare(table.Largest.UserKey, largest) > 0 {
			largest = table.Largest.UserKey
		}
	}
	span.End = append(bytes.Clone(largest), 0)
	return tables, span
}

// rewrite waits until every table in a span has been compacted.
func (s *Store) rewrite(ctx context.Context, span disk.Span) error {
	select {
	case <-s.markForRewriting(span):
		return s.compact(ctx, span)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// markForRewriting has the next compaction of a span take in the lowest level too. Pebble rewrites a table there only
// if one above overlaps it, so what a view had kept in it would stay. The mark is a deletion of the span's range keys.
// Those are apart from rows, and the store has none, so it changes nothing.
func (s *Store) markForRewriting(span disk.Span) (marked <-chan struct{}) {
	if s.family != nil { // the bounds of a range key must be whole families
		span = disk.Span{Start: span.Start[:s.family(span.Start)], End: span.End[:s.family(span.End)]}
	}
	if bytes.Compare(span.Start, span.End) >= 0 {
		committed := make(chan struct{})
		close(committed)
		return committed
	}
	return s.enqueueOwn(write{batch: new(disk.Batch), rewrite: &span})
}

// enqueueOwn is Write for the store itself.
func (s *Store) enqueueOwn(own write) (committed <-chan struct{}) {
	own.committed = make(chan struct{})
	s.queued.Add(int64(own.batch.Memory()))
	s.mutex.Lock()
	s.queue = append(s.queue, own)
	s.mutex.Unlock()
	s.changed.Signal()
	return own.committed
}
