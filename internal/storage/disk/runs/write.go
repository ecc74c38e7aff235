package runs

import (
	"bytes"
	"runtime"
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/storage/disk"
)

// mostPreparing is how many batches have their files written at once. A node that is being refilled gets several shards together.
var mostPreparing = min(max(2, runtime.GOMAXPROCS(0)*2/3), 8)

// write is a batch on its way: first its files are written, beside those of other batches, and then it goes to Pebble in its turn.
type write struct {
	batch   *disk.Batch // once it is prepared, only the rows that are Pebble's
	done    func()
	memory  int64
	dueAt   time.Time // zero if it has no patience
	mayRest func()

	begun, prepared bool
	spans           []disk.Span
	added           []addition
	suspects        []suspect
	arrival         *arrival // nil unless it has parts of another store's files
}

// addition is a new file of a table's.
type addition struct {
	table []byte
	file  *file
}

// suspect is a deletion that has been drawn for weeding.
type suspect struct{ table, name []byte }

// landing is a batch that Pebble has been given.
type landing struct {
	version  *version
	done     func()
	memory   int64
	suspects []suspect
	landed   chan struct{} // nil, unless the store itself waits
}

// Write implements disk.Store. It cannot refuse, so the queue is bounded by the owner, who stops taking work when QueuedBytes is high.
func (s *Store) Write(batch *disk.Batch, done func()) {
	queued := &write{batch: batch, done: done, memory: int64(batch.Memory()), mayRest: s.pebble.Rests(batch)}
	if batch.Patience > 0 {
		queued.dueAt = time.Now().Add(batch.Patience)
	}
	s.queuedBytes.Add(queued.memory)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	queued.prepared = !s.splitting || batch.Size() == 0
	s.queue = append(s.queue, queued)
	s.advance()
}

// advance passes on the writes whose turn has come, and begins the earliest of the rest. The caller holds the mutex.
func (s *Store) advance() {
	for len(s.queue) > 0 && s.queue[0].prepared {
		s.passOn(s.queue[0])
		s.queue[0] = nil
		s.queue = s.queue[1:]
	}
	if len(s.queue) == 0 {
		s.drained.Broadcast()
	}
	for position := 0; position < len(s.queue) && s.preparing < mostPreparing; position++ {
		if next := s.queue[position]; !next.begun && !next.prepared {
			next.begun = true
			s.preparing++
			go s.prepare(next)
		}
	}
}

func (s *Store) prepare(w *write) {
	if err := s.split(w); err != nil {
		s.fail(err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	w.prepared = true
	s.preparing--
	s.advance()
}

// split writes a file for each table that a batch has rows of.
func (s *Store) split(w *write) error {
	kind := forCheckpoint
	if w.dueAt.IsZero() {
		kind = forHurry
	}
	spans, changes := w.batch.Settle(w.mayRest)
	rest := new(disk.Batch)
	for _, span := range spans {
		span = belowCatalog(span)
		w.spans = append(w.spans, disk.Span{Start: bytes.Clone(span.Start), End: bytes.Clone(span.End)})
		rest.DeleteSpan(span)
	}
	var open *writer
	var prefix []byte
	finish := func() error {
		if open == nil {
			return nil
		}
		made, err := open.finish()
		w.added = append(w.added, addition{prefix, made})
		open = nil
		return err
	}
	for change := range changes {
		if open != nil && !bytes.HasPrefix(change.Key, prefix) {
			if err := finish(); err != nil {
				return err
			}
		}
		if bytes.HasPrefix(change.Key, []byte(disk.FileOrders)) {
			if err := s.takeFileOrder(w, change); err != nil {
				return err
			}
			continue
		}
		if open == nil {
			if size := s.layout.Table(change.Key); size > 0 {
				open, prefix = s.newWriter(kind), bytes.Clone(change.Key[:size])
			}
		}
		switch {
		case open != nil:
			open.add(row{change.Key[len(prefix):], change.Value, change.Action == disk.Delete})
			if change.Action == disk.Delete && s.tuning.drawsSuspect() {
				w.suspects = append(w.suspects, suspect{prefix, bytes.Clone(change.Key[len(prefix):])})
			}
		case change.Action == disk.Put:
			rest.Put(change.Key, change.Value)
		default:
			rest.Delete(change.Key)
		}
	}
	w.batch = rest
	return finish()
}

// passOn makes the version that follows from a prepared write.
func (s *Store) passOn(w *write) {
	e := s.newEdit(w.batch)
	for _, span := range w.spans {
		e.deleteSpan(span)
		s.dropArrivals(span)
	}
	s.conversion.noteDeleted(w.spans, e.swept)
	for _, each := range w.added {
		s.addRun(e, each)
	}
	if w.arrival != nil {
		w.added = append(w.added, s.passOnArrival(e, w.arrival)...)
	}
	if !w.dueAt.IsZero() {
		w.batch.Patience = max(1, time.Until(w.dueAt))
	}
	s.submit(e, landing{done: w.done, memory: w.memory, suspects: w.suspects})
	for _, each := range w.added {
		each.file.release()
	}
}

func (s *Store) addRun(e *edit, added addition) {
	t, whole := e.table(added.table), wholePiece(added.file)
	runs := slices.Clone(t.runs)
	s.addedBytes.Add(added.file.size)
	switch top := len(runs) - 1; {
	case e.converted(t) && top < 0:
		runs = []run{{pieces: []piece{whole}, tier: baseTier, purges: s.purges.Load()}}
	case e.converted(t) && runs[top].tier == baseTier && added.file.size >= s.tuning.leastAppendedBytes &&
		bytes.Compare(endOf(runs), whole.from) <= 0:
		// A copy of a table comes in order, and so needs no merge.
		runs[top] = runs[top].followedBy(whole)
	default:
		runs = append(runs, run{pieces: []piece{whole}})
		s.stackedBytes.Add(added.file.size)
	}
	e.replace(t, runs, t.lineage)
}

// newEdit starts from the last version that was submitted. The caller holds the mutex until it has submitted this one.
func (s *Store) newEdit(batch *disk.Batch) *edit {
	next := &version{layout: s.layout, fail: s.tip.fail, planner: s.tip.planner, tables: slices.Clone(s.tip.tables), swept: s.tip.swept}
	return &edit{next, batch, &s.lineages}
}

func (s *Store) submit(e *edit, next landing) {
	for _, each := range e.tables {
		each.hold()
	}
	e.users.Store(1)
	next.version = e.version
	s.tip = e.version
	s.landings = append(s.landings, next)
	s.pebble.Write(e.batch, func() {})
}

// commit makes a change of the store's own, and waits until it is durable. It goes ahead of
// the queue, since the writes there may be waiting for the room that this one frees.
func (s *Store) commit(change func(*edit)) {
	landed := make(chan struct{})
	s.mutex.Lock()
	e := s.newEdit(&disk.Batch{Patience: 1}) // with none, it would end the rests of other batches
	change(e)
	s.submit(e, landing{landed: landed})
	s.mutex.Unlock()
	<-landed
}

// land is called when Pebble has made so many more batches durable, and before it applies another.
// So a view of Pebble that is taken now is of the same moment as the last one's version.
func (s *Store) land(count int) {
	s.mutex.Lock()
	landed := slices.Clone(s.landings[:count])
	s.landings = slices.Delete(s.landings, 0, count)
	s.mutex.Unlock()

	latest := landed[count-1].version
	latest.rest = share(s.pebble.Freeze())
	s.current.Swap(latest).release()
	var callbacks []func()
	for _, each := range landed {
		if each.version != latest {
			each.version.release()
		}
		s.queuedBytes.Add(-each.memory)
		for _, drawn := range each.suspects {
			s.planner.suspect(drawn.table, drawn.name)
		}
		if each.landed != nil {
			close(each.landed)
		}
		if each.done != nil {
			callbacks = append(callbacks, each.done)
		}
	}
	signal(s.changed)
	if len(callbacks) > 0 {
		s.options.Complete(callbacks)
	}
}
