package agreed

import (
	"slices"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/keyed"
)

// mostBuried bounds each of the two generations of buried. One that is forgotten too soon is offered and buried once more.
const mostBuried = 1 << 15

// buried remembers the latest tombstones that burials have dropped. Regions collect a tombstone at different times.
// If one that still had it put it back, it would undo the others' burials, and be published to those that were done, for ever.
//
// It is not part of the state: members may remember different ones, and no command's outcome depends on it.
// It is emptied whenever the floor may go back.
type buried struct{ newer, older map[buriedName]bool }

type buriedName struct{ key, tombstone keyed.Digest }

func nameBuried(secret *keyed.Key, key keyed.Digest, tombstone cell.Part) buriedName {
	return buriedName{key, tombstone.Cell.Fingerprint(secret, tombstone.Name)}
}

func (m *Machine) noteBuried(grave cell.Delta) {
	secret, b := m.cache.MemoryKey(), &m.buried
	key := secret.Digest(grave.Key)
	for _, tombstone := range grave.Parts {
		if b.newer == nil || len(b.newer) == mostBuried {
			b.older, b.newer = b.newer, map[buriedName]bool{}
		}
		b.newer[nameBuried(&secret, key, tombstone)] = true
	}
}

// WithoutBuried takes from an offer the tombstones that have been buried, where nothing has taken their place.
//
// They are not needed again. A tombstone is offered so that no region can later offer what it deletes. But an offer
// is taken only from a region that has settled past the floor, and that had passed their graves when they were buried.
func (m *Machine) WithoutBuried(key []byte, offer []cell.Part) []cell.Part {
	if m.buried.newer == nil || len(offer) == 0 {
		return offer
	}
	secret, record := m.cache.MemoryKey(), m.table.Record(key)
	digest := secret.Digest(key)
	return slices.DeleteFunc(offer, func(part cell.Part) bool {
		if !part.Cell.Tombstone() {
			return false
		}
		name := nameBuried(&secret, digest, part)
		return (m.buried.newer[name] || m.buried.older[name]) && record.Cell(part.Name).IsZero()
	})
}
