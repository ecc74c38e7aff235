package arena

import "github.com/quayside/tidemark/internal/storage/prefetch"

// A Hint is an entry that a reader will soon want, and whose slot in the index is on its way from memory.
// Hints are Expect and Advance for any goroutine. The zero Hint is of no entry.
type Hint struct {
	arena  *Arena
	hashed uint64
}

// Hint starts the trip to the index.
func (a *Arena) Hint(owner Owner, key []byte) Hint {
	hashed := a.hash(owner, key)
	defer a.index.lock(hashed).Unlock()
	a.index.expect(hashed)
	return Hint{a, hashed}
}

// Follow starts the trip to the entry.
func (h Hint) Follow() {
	const usualBytes = 4 * prefetch.LineBytes
	if h.arena == nil {
		return
	}
	defer h.arena.index.lock(h.hashed).Unlock()
	for where := range h.arena.index.candidates(h.hashed) {
		rest := h.arena.from(where)
		prefetch.Bytes(rest[:min(len(rest), usualBytes)])
		return
	}
}
