package once

import "github.com/quayside/tidemark/internal/storage/disk"

// Past mostFetches, Recall goes to the disk itself. Past mostFetched, the ledger forgets what it has fetched.
const mostFetches, mostFetched = 1024, 2048

// fetches is the rows that are read in the background for a Recall to come.
//
// A row changes on disk only through a checkpoint, and is among the recent ones, which are asked first, until that is
// durable. So what was fetched holds until a checkpoint next becomes durable.
type fetches struct {
	// Both are by row key.
	waiting map[string][]func()
	rows    map[string]fetchedRow

	checkpoints int // that have become durable
	// forgot means that the latest of them dropped some rows, which entries that have yet to commit may need again.
	forgot bool

	// These are for Await.
	done    func()
	awaited int
}

type fetchedRow struct {
	reply           []byte
	found, tooLarge bool
}

func (f *fetches) noteDurable() {
	f.checkpoints++
	f.forgot = len(f.rows) > 0
	f.rows = nil
}

// Expect starts to fetch whatever Recall would read from the disk. It changes no answer.
func (l *Ledger) Expect(store disk.Store, key, id []byte) {
	if len(id) == 0 || l.Empty() || !l.mayHaveKind(id) {
		return
	}
	traced := l.traceOf(l.keyOf(l.number, key, id), id)
	for age, g := range [...]*generation{&l.current, &l.previous} {
		if !g.mayHold(traced) {
			continue
		}
		rowKey := l.keyOf(l.number-uint64(age), key, id)
		if _, fetched := l.fetches.rows[string(rowKey)]; fetched {
			continue
		}
		if _, found := l.findRecent(g, traced, rowKey); found {
			return
		}
		l.fetch(store, string(rowKey))
	}
}

func (l *Ledger) fetch(store disk.Store, rowKey string) {
	f := &l.fetches
	waiting, begun := f.waiting[rowKey]
	if !begun && len(f.waiting) == mostFetches {
		return
	}
	if f.done != nil {
		waiting = append(waiting, f.done)
		f.awaited++
	}
	if f.waiting == nil {
		f.waiting = map[string][]func(){}
	}
	f.waiting[rowKey] = waiting
	if begun {
		return
	}
	var row fetchedRow
	checkpoints := f.checkpoints
	store.ReadLater(func() {
		row.reply, row.found = l.space.Get([]byte(rowKey))
		if len(row.reply) > mostListedBytes {
			row = fetchedRow{tooLarge: true}
		}
	}, func() { f.finish(rowKey, row, checkpoints) })
}

func (f *fetches) finish(rowKey string, row fetchedRow, checkpoints int) {
	if checkpoints == f.checkpoints {
		if f.rows == nil || len(f.rows) == mostFetched {
			f.rows = map[string]fetchedRow{}
		}
		f.rows[rowKey] = row
	}
	waiting := f.waiting[rowKey]
	delete(f.waiting, rowKey)
	for _, done := range waiting {
		done()
	}
}

// Fetching reports whether any row is on its way from the disk, or may have to be sent for again.
func (l *Ledger) Fetching() bool { return len(l.fetches.waiting) > 0 || l.fetches.forgot }

// Await returns how many of the rows that expect needs are on their way from the disk.
// It calls done as each comes, from a later event.
func (l *Ledger) Await(expect, done func()) (fetches int) {
	l.fetches.done = done
	l.fetches.awaited = 0
	expect()
	l.fetches.done = nil
	return l.fetches.awaited
}
