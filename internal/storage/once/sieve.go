package once

import "github.com/quayside/tidemark/internal/storage/bloom"

// trace is what a sieve keeps of an id.
type trace struct {
	hashed uint64
	// kind has one bit, which follows from the start of the name.
	kind uint32
	// foreign means that no write looks for the id, but only a repair.
	foreign bool
}

// sieve rules out nearly all the ids that a generation lacks, without a search of the disk. A new write is looked for
// under three names in two generations, and its log waits for any search.
type sieve struct {
	// kinds joins those of all the ids. Most ledgers never have two of a write's three.
	kinds uint32
	// Own grows with the ids, since it is asked at every write. Foreign is bounded, and would otherwise crowd it.
	own, foreign bloom.Filter
	// unfiled is hashes for foreign. Each misses the processor's cache, which takes far less time if many do together.
	unfiled []uint64
	// keys has two bits for each key that has an id, so that a strong request for any other needs no list. It is nil until the first.
	keys *[keyWords]uint64
	// ownCount sizes the next generation's filter.
	ownCount int
}

// keyWords rules out four keys in five when a shard has ids for 330,000.
const keyWords = 16 << 10

func keyBits(checksum uint32) uint64 { return 1<<(checksum>>20%64) | 1<<(checksum>>26) }

func (s *sieve) mayHoldKey(checksum uint32) bool {
	return s.keys != nil && keyBits(checksum)&^s.keys[checksum%keyWords] == 0
}

func newSieve(expected int) *sieve { return &sieve{own: bloom.Growing(expected)} }

// add takes an id, and the checksum of its key.
func (s *sieve) add(id trace, checksum uint32) {
	const mostUnfiled = 64
	if s.keys == nil {
		s.keys = new([keyWords]uint64)
	}
	s.keys[checksum%keyWords] |= keyBits(checksum)
	s.kinds |= id.kind
	if !id.foreign {
		s.own.Add(id.hashed)
		s.ownCount++
		return
	}
	s.unfiled = append(s.unfiled, id.hashed)
	if len(s.unfiled) == mostUnfiled {
		s.file()
	}
}

func (s *sieve) file() {
	s.foreign.AddAll(s.unfiled)
	s.unfiled = s.unfiled[:0]
}

func (s *sieve) mayHold(id trace) bool {
	switch {
	case s.kinds&id.kind == 0:
		return false
	case !id.foreign:
		return s.own.MayHold(id.hashed)
	}
	s.file()
	return s.foreign.MayHold(id.hashed)
}

// Scope says that each name begins with a region's number, and that writes look only for those with this one.
// It must come before any other call, and changes no answer.
func (l *Ledger) Scope(own byte) {
	l.scoped = true
	l.ownScope = own
}

// kindOf may be called outside the core.
func (l *Ledger) kindOf(id []byte) uint32 {
	const kindsInScope, kinds = 8, 32
	if !l.scoped {
		return 1 << (id[0] % kinds)
	}
	kind := id[0] * kindsInScope
	if len(id) > 1 {
		kind += id[1] % kindsInScope
	}
	return 1 << (kind % kinds)
}

// mayHaveKind spares hashing a name that is like none in the ledger.
func (l *Ledger) mayHaveKind(id []byte) bool {
	restoring := l.current.unread != nil || l.previous.unread != nil
	return restoring || (l.current.sieve.kinds|l.previous.sieve.kinds)&l.kindOf(id) != 0
}

// traceOf covers a row's key and id, but not its generation. It may be called outside the core.
func (l *Ledger) traceOf(rowKey, id []byte) trace {
	return trace{l.hashKey.Hash(rowKey[l.nameAt():]), l.kindOf(id), l.scoped && id[0] != l.ownScope}
}
