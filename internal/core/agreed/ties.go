package agreed

import (
	"github.com/quayside/tidemark/internal/core/ties"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/table"
)

// This file has the agreed state's part in the rules of package ties.

// Ties returns those that have not ended. A replica may note in it which of them its region shows.
func (m *Machine) Ties() *ties.Graph { return &m.ties }

func memberOf(key []byte, record *table.Record) ties.Member {
	return ties.Member{Name: key, Bytes: record.Size() + record.DeadBytes()}
}

// Untying is a region's word that a past of its own includes the outcome of every tie up to a point.
type Untying struct {
	Barrier Barrier
	// DoubtedIn is the machine's. A log that may have lost entries since can have other ties before that point.
	DoubtedIn uint64
	Through   hlc.Timestamp
	Past      hlc.Vector
	// Amendments is as in Offer.
	Amendments []Amendment
}

// Encode encodes the command that ends those ties.
func (u Untying) Encode() []byte {
	w := wire.Writer{Bytes: []byte{untieCommand}}
	u.Barrier.encode(&w)
	w.Uint(u.DoubtedIn)
	w.Stamp(u.Through)
	w.Vector(u.Past)
	encodeAmendments(&w, u.Amendments)
	return w.Bytes
}

func decodeUntying(r *wire.Reader) Untying {
	return Untying{decodeBarrier(r), r.Uint(), r.Stamp(), r.Vector(), decodeAmendments(r)}
}

func (m *Machine) applyUntie(u Untying) {
	if m.outcome.Refused = u.DoubtedIn != m.doubtedIn || !m.heeds(u.Barrier, u.Amendments); m.outcome.Refused {
		return
	}
	m.clock = max(m.clock, u.Past.Latest())
	hasRoom := func() bool { return !m.effort.Spent() } // the rest are ended by a later word
	m.ties.End(u.Through, hasRoom, func(key []byte) {
		record := m.table.Record(key)
		// A key with no cells has nothing to publish, and its vector would become that of every missing key.
		if record.Elements() > 0 || !record.Cell("").IsZero() {
			record.Merge(nil, u.Past)
		}
		m.effort.Add(record)
	})
}

func (m *Machine) expectUntie(store disk.Store, u Untying) {
	if !m.table.MayReadDisk() {
		return
	}
	m.ties.Keys(u.Through, func(key []byte) bool {
		m.table.Expect(store, key)
		return m.table.MayExpect()
	})
}
