package once

import (
	"bytes"

	"github.com/quayside/tidemark/internal/storage/disk"
)

// generation is the replies of one window.
type generation struct {
	count uint64
	sieve *sieve
	// unread is the first row that the sieve may lack, since it was restored, or nil.
	unread []byte
	// quotes means that some reply may hold a stored value. It is known only of the rows that the sieve has.
	quotes bool
}

// nameAt returns where the key and id begin in a row's key.
func (l *Ledger) nameAt() int {
	const numberBytes = 8
	return len(l.space.Prefix) + numberBytes
}

func (g *generation) mayHold(id trace) bool {
	return g.count > 0 && (g.unread != nil || g.sieve.mayHold(id))
}

// ReadAhead rebuilds a restored ledger's filters in the background. Until they
// are whole, every new id costs a search of the disk.
func (l *Ledger) ReadAhead(store disk.Store) {
	const rowsAtOnce = 64 << 10
	lacking := l.current
	if lacking.unread == nil {
		lacking = l.previous
	}
	if lacking.unread == nil || l.reading {
		return
	}
	l.reading = true
	var traces []trace
	var next []byte
	var quoting bool
	disk.ScanLater(store, func() { traces, quoting, next = l.readTraces(lacking.unread, rowsAtOnce) }, func() {
		for _, traced := range traces {
			lacking.sieve.add(traced)
		}
		for _, g := range [...]*generation{&l.current, &l.previous} { // it may have aged meanwhile
			if g.sieve == lacking.sieve {
				g.unread, g.quotes = next, g.quotes || quoting
			}
		}
		l.reading = false
		l.ReadAhead(store)
	})
}

// readTraces reads only the store. Next is nil at the end of the generation.
func (l *Ledger) readTraces(from []byte, count int) (traces []trace, quoting bool, next []byte) {
	span := disk.Span{Start: from, End: disk.Prefixed(from[:l.nameAt()]).End}
	l.space.Scan(span, disk.Ascending, func(rowKey, row []byte) bool {
		if len(traces) == count {
			next = bytes.Clone(rowKey)
			return false
		}
		quoting = quoting || quotes(row)
		if _, id := SplitName(rowKey[l.nameAt():]); len(id) > 0 {
			traces = append(traces, l.traceOf(rowKey, id))
		}
		return true
	})
	return traces, quoting, next
}
