package changelog

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/quayside/tidemark/internal/model/keyed"
)

const (
	// keyOverheadBytes is about what a changed key takes in memory, beyond its name.
	keyOverheadBytes = 64
	// spareChanges keeps a list of a few busy keys from being compacted at almost every change.
	spareChanges = 64
)

// unsaved is the changes since a checkpoint. It holds no pointer for each, so it gives the garbage collector no work.
type unsaved struct {
	hashKey keyed.Key

	names []byte
	keys  []changedKey
	// byHash gives an index in keys. If two have one hash, the first is forgotten here, and may be listed again.
	byHash map[uint64]int
	// changes is in order. Up to half have later ones of the same key.
	changes []change
}

type changedKey struct {
	start, end uint32 // in names
	latest     Position
}

func (u *unsaved) name(key int) []byte { return u.names[u.keys[key].start:u.keys[key].end] }

func (u *unsaved) size() int { return len(u.names) + len(u.keys)*keyOverheadBytes }

// last returns the position of the latest change, or zero.
func (u *unsaved) last() Position {
	if len(u.changes) == 0 {
		return 0
	}
	return u.changes[len(u.changes)-1].at
}

func (u *unsaved) add(at Position, name []byte) {
	key := u.keyNamed(name)
	u.keys[key].latest = at
	u.changes = append(u.changes, change{at: at, key: int32(key)})
	if len(u.changes) > 2*len(u.keys)+spareChanges {
		u.thin()
	}
}

func (u *unsaved) hasLater(c change) bool { return u.keys[c.key].latest != c.at }

// thin drops the changes for which later ones may stand.
func (u *unsaved) thin() {
	for index, c := range u.changes {
		u.changes[index].superseded = u.hasLater(c)
	}
	u.changes = thin(u.changes, len(u.keys))
}

func (u *unsaved) keyNamed(name []byte) int {
	hash := u.hashKey.Hash(name)
	key, found := u.byHash[hash]
	if found && bytes.Equal(u.name(key), name) {
		return key
	}
	if u.byHash == nil {
		u.byHash = map[uint64]int{}
	}
	u.byHash[hash] = len(u.keys)
	u.keys = append(u.keys, changedKey{start: uint32(len(u.names)), end: uint32(len(u.names) + len(name))})
	u.names = append(u.names, name...)
	return len(u.keys) - 1
}

// pack returns a row of the first changes after a position that are spared or not superseded, up to so many.
// It is the zero row if there are none.
func (u *unsaved) pack(after Position, most int) (packed row) {
	first, _ := slices.BinarySearchFunc(u.changes, after+1, func(c change, at Position) int {
		return cmp.Compare(c.at, at)
	})
	for _, c := range u.changes[first:] {
		if most == 0 || len(packed.packed) >= rowBytes {
			break
		}
		if c.spared || !u.hasLater(c) {
			packed.add(c.at, u.name(int(c.key)))
			most--
		}
	}
	return packed
}

// reset empties the list. It keeps its memory for the next changes, unless most of that went unused.
func (u *unsaved) reset() {
	if len(u.keys) <= cap(u.keys)/8 {
		*u = unsaved{hashKey: u.hashKey}
		return
	}
	u.names = u.names[:0]
	u.keys = u.keys[:0]
	u.changes = u.changes[:0]
	clear(u.byHash)
}
