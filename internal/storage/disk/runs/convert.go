package runs

import (
	"bytes"
	"slices"

	"github.com/quayside/tidemark/internal/storage/disk"
)

// A conversion goes once through all of Pebble, in the order of its keys, and so table by table. From its start,
// writes to tables go only to runs, and what Pebble has of a table is in effect its oldest run. Each step copies some
// of that to a file. One batch then names the file, deletes the same rows from Pebble, and says how far it has come.

// conversion is guarded by the store's mutex.
type conversion struct {
	// deleted is the spans that have been deleted since the last step, which the present one may have read before that.
	deleted []disk.Span
}

func (c *conversion) noteDeleted(spans []disk.Span, swept []byte) {
	if len(spans) > 0 && string(swept) != catalogStart {
		c.deleted = disk.Unite(append(c.deleted, spans...))
	}
}

// leastKey is where the sweep begins. Pebble takes no empty bound, and no table has an empty prefix.
var leastKey = []byte{0}

// beginConversion returns once no table's row can reach Pebble any more.
func (s *Store) beginConversion() error {
	s.mutex.Lock()
	begun := s.splitting
	s.mutex.Unlock()
	if begun {
		return nil
	}
	if err := s.makeFolder(); err != nil {
		return err
	}
	s.commit(func(e *edit) { e.sweepTo(leastKey) })
	s.mutex.Lock()
	s.splitting = true
	s.mutex.Unlock()
	// Until now no write had to be prepared, so every earlier one is with Pebble, and ahead of this.
	s.commit(func(e *edit) { e.sweepTo(leastKey) })
	return nil
}

// Converted reports whether every table is wholly in runs.
func (s *Store) Converted() bool { return string(s.current.Load().swept) == catalogStart }

func (s *Store) convertSome() error {
	commit, err := s.copyFromPebble()
	if err == nil {
		commit()
	}
	return err
}

// copyFromPebble does the work of a step, which makes at most one file, and returns what commits it.
func (s *Store) copyFromPebble() (commit func(), err error) {
	current := s.hold()
	defer current.release()
	s.planner.mutex.Lock()
	most := max(1, s.tuning.mostPieceBytes/4>>s.planner.cramped)
	s.planner.mutex.Unlock()
	var out *writer
	var prefix []byte
	var passed, paid int64
	done := progress{cut: []byte(catalogStart)}
	current.rest.Scan(disk.Span{Start: current.swept, End: done.cut}, disk.Ascending, func(key, value []byte) bool {
		if passed >= most || (out != nil && !bytes.HasPrefix(key, prefix)) {
			done.cut = bytes.Clone(key)
			return false
		}
		if size := s.layout.Table(key); size > 0 {
			if out == nil {
				out, prefix = s.newWriter(forMerge), bytes.Clone(key[:size])
			}
			out.add(row{name: key[size:], value: value})
			err = out.err
		}
		passed += int64(len(key) + len(value))
		if err == nil && passed-paid >= sliceBytes {
			err = s.pace.spend(s.stopping, passed-paid)
			paid = passed
		}
		return err == nil
	})
	done.made, err = finishUnless(err, out)
	record := func(e *edit) {
		if done.made != nil {
			e.putBelow(prefix, done.made, s.conversion.deleted)
		}
		s.conversion.deleted = nil
		e.sweepTo(done.cut)
	}
	return func() { s.commitProgress(done, record) }, err
}

// putBelow moves some of a table's rows from Pebble to the end of its base.
func (e *edit) putBelow(prefix []byte, made *file, deleted []disk.Span) {
	t := e.table(prefix)
	moved := run{pieces: []piece{wholePiece(made)}, tier: baseTier}
	for _, span := range deleted {
		if gone, overlaps := t.namesIn(span); overlaps {
			moved = moved.without(gone)
		}
	}
	e.batch.DeleteSpan(disk.Span{Start: slices.Concat(prefix, made.first), End: slices.Concat(prefix, made.end)})
	// Until a table is converted, nothing else gives it a base or takes its base into a merge.
	if len(t.runs) == 0 || t.runs[0].tier != baseTier {
		e.replace(t, slices.Concat([]run{moved}, t.runs), e.newLineage())
		return
	}
	runs := slices.Clone(t.runs)
	runs[0] = runs[0].followedBy(moved.pieces...)
	e.replace(t, runs, t.lineage)
}
