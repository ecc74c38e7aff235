package once

import (
	"bytes"
	"math/bits"

	"github.com/cespare/xxhash/v2"

	"github.com/quayside/tidemark/internal/bloom"
	"github.com/quayside/tidemark/internal/disk"
	"github.com/quayside/tidemark/internal/wire"
)

// generation is the replies of one window.
type generation struct {
	count  uint64
	filter *bloom.Filter
	// unread is the first row that the filter may lack, since it was restored, or nil.
	unread []byte
}

func hash(key, id []byte) uint64 { return bits.RotateLeft64(xxhash.Sum64(key), 17) ^ xxhash.Sum64(id) }

func (g *generation) add(hashed uint64) {
	g.count++
	g.filter.Add(hashed)
}

// ReadAhead rebuilds a restored ledger's filters in the background. Until they
// are whole, every new id costs a search of the disk.
func (l *Ledger) ReadAhead(store disk.Store) {
	const rowsAtOnce = 16 << 10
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
	store.ReadLater(func() { hashes, next = l.readHashes(lacking.unread, rowsAtOnce) }, func() {
		for _, hashed := range hashes {
			lacking.filter.Add(hashed)
		}
		for _, g := range [...]*generation{&l.current, &l.previous} { // it may have aged meanwhile
			if g.filter == lacking.filter {
				g.unread = next
			}
		}
		l.reading = false
	})
}

// readHashes reads only the store. Next is nil at the end of the generation.
func (l *Ledger) readHashes(from []byte, count int) (hashes []uint64, next []byte) {
	const numberBytes = 8
	nameAt := len(l.space.Prefix) + numberBytes
	l.space.Scan(disk.Span{Start: from, End: disk.Prefixed(from[:nameAt]).End}, disk.Ascending, func(rowKey, _ []byte) bool {
		if len(hashes) == count {
			next = bytes.Clone(rowKey)
			return false
		}
		r := wire.NewReader(rowKey[nameAt:])
		key := r.Blob()
		hashes = append(hashes, hash(key, r.Rest()))
		return true
	})
	return hashes, next
}
