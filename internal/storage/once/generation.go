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
	// quoting is known only of the rows that the sieve has.
	quoting quoting
}

// nameAt returns where the key and id begin in a row's key.
func (l *Ledger) nameAt() int {
	const numberBytes = 8
	return len(l.space.Prefix) + numberBytes
}

func (g *generation) mayHold(id trace) bool {
	return g.count > 0 && (g.unread != nil || g.sieve.mayHold(id))
}

func (g *generation) mayHoldKey(checksum uint32) bool {
	return g.count > 0 && (g.unread != nil || g.sieve.mayHoldKey(checksum))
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
	var traces []storedTrace
	var next []byte
	var found quoting
	disk.ScanLater(store, func() { traces, found, next = l.readTraces(lacking.unread, rowsAtOnce) }, func() {
		for _, traced := range traces {
			lacking.sieve.add(traced.trace, traced.checksum)
		}
		for _, g := range [...]*generation{&l.current, &l.previous} { // it may have aged meanwhile
			if g.sieve == lacking.sieve {
				g.unread, g.quoting = next, g.quoting.join(found)
			}
		}
		l.reading = false
		l.ReadAhead(store)
	})
}

type storedTrace struct {
	trace
	checksum uint32 // of its key
}

// readTraces reads only the store. Next is nil at the end of the generation.
func (l *Ledger) readTraces(from []byte, count int) (traces []storedTrace, found quoting, next []byte) {
	span := disk.Span{Start: from, End: disk.Prefixed(from[:l.nameAt()]).End}
	l.space.Scan(span, disk.Ascending, func(rowKey, row []byte) bool {
		if len(traces) == count {
			next = bytes.Clone(rowKey)
			return false
		}
		key, id := SplitName(rowKey[l.nameAt():])
		found = found.join(l.quotingOf(id, row, 0))
		if len(id) > 0 {
			traces = append(traces, storedTrace{l.traceOf(rowKey, id), checksumOf(key)})
		}
		return true
	})
	return traces, found, next
}
