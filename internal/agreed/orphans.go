package agreed

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/cell"
	"github.com/quayside/tidemark/internal/hlc"
	"github.com/quayside/tidemark/internal/table"
	"github.com/quayside/tidemark/internal/wire"
)

// A log that has lost entries can get their writes back, in an offer from a region that had their publications. It cannot
// get their ONCE ids back. So until those would have been forgotten, such a key takes no write whose id is unknown.
// This is the mirror of regional/orphans.go.
type orphanWatch struct {
	// watchFor is what is left of one window since the last bootstrap that may have lost entries.
	watchFor time.Duration
	// anyMarked spares looking for a mark.
	anyMarked bool
	// firstFences is, for each region, the first fence since that bootstrap, or zero.
	firstFences hlc.Vector
}

// markID is longer than any client's.
var markID = make([]byte, 65)

var replyOrphaned = []byte("-UNKNOWN two regions lost their disks, and a strong write to this key came back without its ONCE id; this attempt did nothing, " +
	"but may be a repeat of that one; read the key to find out, and for the next 20 minutes write it with no id\r\n")

func (o *orphanWatch) encode(w *wire.Writer) {
	w.Int(int64(o.watchFor))
	w.Bool(o.anyMarked)
	w.Vector(o.firstFences)
}

func decodeOrphanWatch(r *wire.Reader) orphanWatch {
	return orphanWatch{time.Duration(r.Int()), r.Bool(), r.Vector()}
}

func (o *orphanWatch) age(elapsed time.Duration) {
	if o.watchFor -= elapsed; o.watchFor <= 0 {
		*o = orphanWatch{}
	}
}

func (m *Machine) applyFence(epochs hlc.Vector) {
	for region, epoch := range epochs {
		if epoch > m.fenced[region] && m.watchFor > 0 && m.firstFences[region] == 0 {
			m.firstFences[region] = epoch
		}
	}
	m.fenced = m.fenced.Join(epochs)
}

// AwaitsOrphans reports whether a region may hold a strong write that this log has lost, and whose id is still in use. If so, such a write
// is from before since, or is in a history that ended at one of the fences. A log that had nothing before its bootstrap is taken to be new.
func (m *Machine) AwaitsOrphans() (since hlc.Timestamp, fences hlc.Vector, awaits bool) {
	return max(m.epoch, m.doubtedAt), m.firstFences, m.watchFor > 0 && m.doubtedAt > 0
}

// WatchesForOrphans is like AwaitsOrphans, but also holds for a log that had nothing before its bootstrap, which may have lost it all.
func (m *Machine) WatchesForOrphans() bool { return m.watchFor > 0 }

// HasLost reports whether some cells have a strong write that their key's record lacks.
func (m *Machine) HasLost(record *table.Record, cells cell.Delta) bool {
	return slices.ContainsFunc(cells.Parts, func(part cell.Part) bool {
		// The first test spares most elements a read.
		return m.lacksStrongWrite(cell.Cell{}, part.Cell) && m.lacksStrongWrite(record.Cell(part.Name), part.Cell)
	})
}

// markOrphans must come before an offer is merged.
func (m *Machine) markOrphans(record *table.Record, offer cell.Delta) {
	if m.watchFor > 0 && m.HasLost(record, offer) {
		m.anyMarked = true
		m.ledger.Remember(offer.Key, markID, replyOrphaned)
	}
}

// lacksStrongWrite reports whether a cell that is offered has a strong write which the one held has lost. A deletion from up to
// the floor may have been buried instead. But the floor also passes writes that nobody has deleted, and that nobody has offered yet.
func (m *Machine) lacksStrongWrite(held, offered cell.Cell) bool {
	return offered.Unseen(held, m.floor).Has(cell.Strong) || offered.Undeleted().Unseen(held, 0).Has(cell.Strong)
}

// recall returns the reply that an id first got on a key, or may have.
func (m *Machine) recall(key, id []byte) (reply []byte, found bool) {
	if reply, found = m.ledger.Recall(key, id); !found && m.anyMarked && len(id) > 0 {
		return m.ledger.Recall(key, markID)
	}
	return reply, found
}
