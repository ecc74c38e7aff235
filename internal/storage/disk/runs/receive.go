package runs

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// heldTier marks a table that is only another store's file, and waits for the rest of its copy. It is never merged.
// As a table, it outlasts a restart and goes with its span like any other.
const heldTier = baseTier - 1

// arrival is a copy of files on its way in. Between its batches the store has it, and meanwhile the write that is being prepared.
type arrival struct {
	copy   uint64
	prefix []byte
	// partial, unless nil, has the first parts of the source's file with that id. A restart removes it as a stray.
	partial *writer
	id      uint64

	// These are from the present batch.
	whole  []addition
	tables []byte
	ends   bool
}

// arrivalOf returns the one that a write is for.
func (s *Store) arrivalOf(w *write, copy uint64, prefix []byte) *arrival {
	if w.arrival != nil {
		return w.arrival
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	w.arrival = &arrival{copy: copy, prefix: bytes.Clone(prefix)}
	if index := slices.IndexFunc(s.arrivals, func(a *arrival) bool { return a.copy == copy }); index >= 0 {
		w.arrival = s.arrivals[index]
		s.arrivals = slices.Delete(s.arrivals, index, index+1)
	}
	return w.arrival
}

// takeFileOrder fails only if the disk does. What the source has got wrong costs the file, and so in the end the copy.
func (s *Store) takeFileOrder(w *write, order disk.Change) error {
	copy, prefix, name := disk.SplitFileOrder(order.Key)
	a := s.arrivalOf(w, copy, prefix)
	id, offset, isPart := name.Part()
	if !isPart {
		r := wire.NewReader(order.Value)
		age := time.Duration(r.Uint())
		a.tables = bytes.Clone(r.Rest())
		a.ends = name.Ends()
		if s.options.Garbage != nil && len(a.tables) > 0 {
			s.options.Garbage.InheritGarbage(age)
		}
		return nil
	}
	if offset == 0 {
		if err := a.dropPartial(); err != nil {
			return err
		}
		a.partial = s.newWriter(forHurry)
		a.id = id
	}
	switch {
	case a.partial == nil || a.id != id:
		return nil
	case offset == disk.DescriptionOffset:
		return s.completeFile(a, order.Value)
	case offset != uint64(a.partial.size):
		return a.dropPartial()
	}
	a.partial.write(order.Value)
	return a.partial.err
}

func (a *arrival) dropPartial() error {
	dropped := a.partial
	a.partial = nil
	if dropped == nil {
		return nil
	}
	return dropped.abandon()
}

// completeFile gives the file a number of this store's own, since the two may have copied from each other before.
func (s *Store) completeFile(a *arrival, description []byte) error {
	described, err := decodeSummary(description)
	if err != nil || described.tailOffset()+int64(len(described.tail())) != a.partial.size {
		return a.dropPartial()
	}
	w := a.partial
	a.partial = nil
	w.summary = described
	made, err := w.makeDurable()
	if err != nil {
		return err
	}
	_, err = made.loaded()
	if err == nil {
		a.whole = append(a.whole, addition{binary.BigEndian.AppendUint64(a.heldPrefix(), a.id), made})
		return nil
	}
	made.release()
	if errors.Is(err, disk.ErrDamaged) {
		return nil
	}
	return made.blame(err)
}

func (a *arrival) heldPrefix() []byte { return slices.Concat(a.prefix, []byte{disk.HeldFiles}) }

// passOnArrival adds a write's files to an edit, and returns them for the caller to release once that is submitted.
func (s *Store) passOnArrival(e *edit, a *arrival) (added []addition) {
	added, a.whole = a.whole, nil
	for _, each := range added {
		s.addedBytes.Add(each.file.size)
		e.replace(e.table(each.table), []run{{pieces: []piece{wholePiece(each.file)}, tier: heldTier}}, e.newLineage())
	}
	s.arrivals = append(s.arrivals, a)
	if !a.ends {
		return added
	}
	s.dropArrivals(disk.Prefixed(a.prefix))
	if err := a.adopt(e); err != nil {
		s.options.Logger.Error("gave up a copy of files", "error", err)
		e.batch.DeleteSpan(disk.Prefixed(a.prefix))
		e.deleteSpan(disk.Prefixed(a.prefix))
	}
	return added
}

// adopt makes tables of the files that are held, and drops any that are left from an earlier try.
func (a *arrival) adopt(e *edit) error {
	heldPrefix, files := a.heldPrefix(), map[uint64]*file{}
	for _, each := range e.tables {
		if id, held := bytes.CutPrefix(each.Start, heldPrefix); held {
			files[binary.BigEndian.Uint64(id)] = each.runs[0].pieces[0].file
		}
	}
	e.deleteSpan(disk.Prefixed(heldPrefix))
	for r := wire.NewReader(a.tables); r.More(); {
		prefix := slices.Concat(a.prefix, r.Blob())
		runs, err := decodeRuns(r.Blob(), files)
		if err != nil {
			return err
		}
		if e.layout.Table(prefix) != len(prefix) {
			return fmt.Errorf("%q is no table", prefix)
		}
		e.replace(e.table(prefix), runs, e.newLineage())
	}
	return nil
}

// dropArrivals ends the copies into spaces that begin within a span. The caller holds the mutex.
func (s *Store) dropArrivals(span disk.Span) {
	s.arrivals = slices.DeleteFunc(s.arrivals, func(a *arrival) bool {
		within := bytes.Compare(span.Start, a.prefix) <= 0 && bytes.Compare(a.prefix, span.End) < 0
		if within && a.partial != nil {
			s.dropping.Go(func() { s.survive(a.dropPartial()) })
		}
		return within
	})
}
