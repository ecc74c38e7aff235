package once

import (
	"bytes"

	"github.com/quayside/tidemark/internal/storage/bloom"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// generation is the replies of one window.
type generation struct {
	count  uint64
	filter *bloom.Filter
	// unread is the first row that the filter may lack, since it was restored, or nil.
	unread []byte
}

// hash covers a row's key and id, but not its generation. It may be called outside the core.
func (l *Ledger) hash(rowKey []byte) uint64 { return l.hashKey.Hash(rowKey[l.nameAt():]) }

// nameAt returns where the key and id begin in a row's key.
func (l *Ledger) nameAt() int {
	const numberBytes = 8
	return len(l.space.Prefix) + numberBytes
}

func (g *generation) add(hashed uint64) {
	g.count++
	g.filter.Add(hashed)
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
	var hashes []uint64
	var next []byte
	disk.ScanLater(store, func() { hashes, next = l.readHashes(lacking.unread, rowsAtOnce) }, func() {
		for _, hashed := range hashes {
			lacking.filter.Add(hashed)
		}
		for _, g := range [...]*generation{&l.current, &l.previous} { // it may have aged meanwhile
			if g.filter == lacking.filter {
				g.unread = next
			}
		}
		l.reading = false
		l.ReadAhead(store)
	})
}

// readHashes reads only the store. Next is nil at the end of the generation.
func (l *Ledger) readHashes(from []byte, count int) (hashes []uint64, next []byte) {
	span := disk.Span{Start: from, End: disk.Prefixed(from[:l.nameAt()]).End}
	l.space.Scan(span, disk.Ascending, func(rowKey, _ []byte) bool {
		if len(hashes) == count {
			next = bytes.Clone(rowKey)
			return false
		}
		hashes = append(hashes, l.hash(rowKey))
		return true
	})
	return hashes, next
}
