package agreed

import (
	"slices"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/keyed"
)

// mostDropped bounds each of the two generations of dropped. One that is forgotten too soon is offered and dropped once more.
const mostDropped = 1 << 15

// dropped remembers the latest tombstones that DropDeleted has removed. Regions collect a tombstone at different times.
// If one that still had it put it back, it would undo the others' drops, and be published to those that were done, for ever.
//
// It is not part of the state: members may remember different ones, and no command's outcome depends on it.
// It is emptied whenever the floor may go back.
type dropped struct{ newer, older map[droppedName]bool }

type droppedName struct{ key, tombstone keyed.Digest }

func nameDropped(secret *keyed.Key, key keyed.Digest, tombstone cell.Part) droppedName {
	return droppedName{key, tombstone.Cell.Fingerprint(secret, tombstone.Name)}
}

func (m *Machine) noteDropped(deletion cell.Delta) {
	secret, b := m.cache.MemoryKey(), &m.dropped
	key := secret.Digest(deletion.Key)
	for _, tombstone := range deletion.Parts {
		if b.newer == nil || len(b.newer) == mostDropped {
			b.older, b.newer = b.newer, map[droppedName]bool{}
		}
		b.newer[nameDropped(&secret, key, tombstone)] = true
	}
}

// WithoutDropped takes from an offer the tombstones that have been dropped, where nothing has taken their place.
//
// They are not needed again. A tombstone is offered so that no region can later offer what it deletes. But an offer
// is taken only from a region that has settled past the floor, and that had passed their deletions when they were dropped.
func (m *Machine) WithoutDropped(key []byte, offer []cell.Part) []cell.Part {
	if m.dropped.newer == nil || len(offer) == 0 {
		return offer
	}
	secret, record := m.cache.MemoryKey(), m.table.Record(key)
	digest := secret.Digest(key)
	return slices.DeleteFunc(offer, func(part cell.Part) bool {
		if !part.Cell.Tombstone() {
			return false
		}
		name := nameDropped(&secret, digest, part)
		return (m.dropped.newer[name] || m.dropped.older[name]) && record.Cell(part.Name).IsZero()
	})
}
