// Package disk is the protocol core's view of storage: an ordered map that is
// read at once and written in the background.
//
// It has no errors. A store that cannot write keeps trying, which the core
// sees as a slow disk; one that cannot read stops the node.
package disk

import (
	"errors"
	"slices"
)

// ErrFormat means that stored data is sound, but another release's. It must be left as it is.
var ErrFormat = errors.New("the data is in another release's format; run that release, or restore a backup into a new cluster")

// ErrDamaged marks a failure that lies in the stored files, so that opening them again will not help.
var ErrDamaged = errors.New("stored data is damaged")

// Reader reads rows.
type Reader interface {
	// Get returns a row's value, which is the caller's to keep.
	Get(key []byte) (value []byte, found bool)
	// Scan visits the rows of span until visit returns false. The slices that
	// visit gets are valid only during the call.
	Scan(span Span, order Order, visit func(key, value []byte) bool)
}

// Store is a Reader that can be written.
type Store interface {
	Reader
	// Write applies batch atomically, after all earlier batches, and takes
	// ownership of it. Reads may see it from now on, and do once it is durable.
	// Then done, if not nil, is called as an event of the core: in order, and
	// never from inside Write.
	Write(batch *Batch, done func())
	// ReadLater runs read, which may only read the store, outside the core. Then
	// done is called as an event of the core.
	ReadLater(read, done func())
	// Freeze returns a view that later writes do not change.
	Freeze() View
}

// ScanLater is ReadLater for a read of many rows. A store that has a method of this name
// keeps such reads from holding up its searches for single keys.
func ScanLater(store Store, read, done func()) {
	scanner, scans := store.(interface{ ScanLater(read, done func()) })
	if scans {
		scanner.ScanLater(read, done)
	} else {
		store.ReadLater(read, done)
	}
}

// SearchLater is ReadLater for a quick search of a reader, which is usually the store itself. Search must use only the Reader that
// it is given, and wait for nothing else. A reader that has a method of this name may then run many on one thread.
func SearchLater(store Store, reader Reader, search func(Reader), done func()) {
	searcher, searches := reader.(interface {
		SearchLater(search func(Reader), done func())
	})
	if searches {
		searcher.SearchLater(search, done)
	} else {
		SearchApart(store, reader, search, done)
	}
}

// SearchApart is SearchLater for a search that may wait for anything.
func SearchApart(store Store, reader Reader, search func(Reader), done func()) {
	store.ReadLater(func() { search(reader) }, done)
}

// ScanFamily is Scan, ascending, for a family whose first row has the key span.Start. If there is no such row, it
// need visit none. A Reader that has a method of this name does it in one search, of the rows as they are at one moment,
// so visit may stop once it has as many as the first says there are. Any other may show a first row that is older than the
// rest. It therefore gives all the rest or none, whatever visit then returns.
//
// It may give up rather than read a row of more than about mostBytes, and then reports false.
func ScanFamily(reader Reader, span Span, mostBytes int, visit func(key, value []byte) bool) (small bool) {
	scanner, scans := reader.(interface {
		ScanFamily(span Span, mostBytes int, visit func(key, value []byte) bool) (small bool)
	})
	if scans {
		return scanner.ScanFamily(span, mostBytes, visit)
	}
	if first, found := reader.Get(span.Start); found && visit(span.Start, first) {
		reader.Scan(Span{append(slices.Clip(span.Start), 0), span.End}, Ascending, func(key, value []byte) bool {
			visit(key, value)
			return true
		})
	}
	return true
}

// View is a Reader of one moment. It holds disk space until it is closed.
type View interface {
	Reader
	Close()
}

// Family returns how much of the start of a key it shares with the rows that are
// scanned with it, which lets a store skip files that have none of them. It must
// give the same for any longer key that starts so, unless it returned the whole length.
type Family func(key []byte) int

// Order is the direction of a scan.
type Order bool

// The two directions.
const (
	Ascending  Order = false
	Descending Order = true
)

// Span is the keys from Start up to, but not including, End.
type Span struct{ Start, End []byte }

// Prefixed returns the span of the keys that begin with prefix, which must
// have a byte other than 0xff.
func Prefixed(prefix []byte) Span {
	last := len(prefix) - 1
	for prefix[last] == 0xff {
		last--
	}
	end := append([]byte(nil), prefix[:last+1]...)
	end[last]++
	return Span{prefix, end}
}
