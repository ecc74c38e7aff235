package agreed

import (
	"cmp"
	"time"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/once"
	"github.com/quayside/tidemark/internal/storage/reservation"
	"github.com/quayside/tidemark/internal/storage/table"
)

// reservations is the machine's part in the rules of package reservation.
type reservations struct {
	book *reservation.Book
	// term is the latest up to whose start the book has aged.
	term uint64

	// These are no part of the state.
	taps     []*ReservationTap
	changes  []rowChange // of the present command, while there are taps
	expected struct {
		delta   cell.Delta
		room    cell.Room
		command command.Command
		attempt once.Attempt
	}
}

// Reservations returns the shard's reservations, to be read.
func (m *Machine) Reservations() *reservation.Book { return m.book }

func (m *Machine) hasReservations() bool { return m.version >= version.Third }

// ageReservations must come before the log's clock takes in the leader's.
func (m *Machine) ageReservations(term uint64, leaderClock hlc.Timestamp, elapsed time.Duration) {
	if !m.hasReservations() {
		return
	}
	var betweenLeaders time.Duration
	switch {
	case m.version < version.Fourth:
		if term != m.term && m.term != 0 {
			betweenLeaders = leaderClock.Sub(m.clock)
		}
		m.term = term
	case m.reading.Sure:
		if term != m.term && m.book.AgedTo != 0 {
			betweenLeaders = m.reading.Earliest.Sub(m.book.AgedTo.Add(elapsed))
		}
		m.term, m.book.AgedTo = term, m.reading.Earliest
	case m.book.AgedTo != 0: // the time before this term counts once a leader is sure of it
		m.book.AgedTo = m.book.AgedTo.Add(elapsed.Round(time.Microsecond))
		if m.version >= version.Sixth && m.reading.Earliest > m.book.AgedTo { // or as far as it has counted the outage
			betweenLeaders, m.book.AgedTo = m.reading.Earliest.Sub(m.book.AgedTo), m.reading.Earliest
		}
	}
	m.book.Age(elapsed, max(0, betweenLeaders))
}

func (m *Machine) noteReserving(c *command.Command) {
	if c.Operation == command.Reserve || c.Operation == command.ImportReservations {
		m.forgoUncountedTime()
	}
}

// forgoUncountedTime comes before a row is made, since any time that is still to be counted has not passed for that.
func (m *Machine) forgoUncountedTime() {
	if !m.reading.Sure {
		m.book.AgedTo = 0
	}
}

// doubtReservations must come before the cells are merged.
func (m *Machine) doubtReservations(record *table.Record, cells cell.Delta) {
	if m.doubtedAt != 0 && m.replayNotes(record, cells) {
		return
	}
	if held, _ := m.book.Counts(); held == 0 || m.doubtedAt == 0 {
		return
	}
	if m.HasLost(record, cells) {
		m.book.MarkDoubt(cells.Key, m.doubtedAt)
		return
	}
	for _, part := range cells.Parts {
		if part.Name != "" || m.version < version.Fourth {
			continue
		}
		held, begunBefore := record.Cell(""), hlc.Never
		if held.IsZero() { // so that no count which is deleted and made again since the loss leaves a mark
			begunBefore = cmp.Or(m.epoch, hlc.Never)
		}
		if held.IsZero() && m.version < version.Sixth {
			continue
		}
		if through := doubtedThrough(m.doubtedAt, held, part.Cell, begunBefore); through > 0 {
			m.book.WidenDoubt(cells.Key, through)
		}
	}
}

// doubtedThrough returns the stamp up to which a key's rows are in doubt, or zero, given its count here and in a region.
//
// Unlike HasLost it takes no account of the floor, since a SET or DEL resets the increment that is the only trace of a
// row's end. The tombstone of a count that is not here at all is left out: every region offers again one that has been dropped.
func doubtedThrough(doubtedAt hlc.Timestamp, held, offered cell.Cell, begunBefore hlc.Timestamp) hlc.Timestamp {
	lost := offered.LastStrongIncrementBeyond(held, begunBefore)
	if lost == 0 || held.IsZero() && !offered.Live() {
		return 0
	}
	return min(doubtedAt, lost-1)
}

// Partial implements consensus.Machine.
func (m *Machine) Partial() bool {
	return m.table.Partial() || m.table.HasWideKeys() || m.book.Partial() || m.ledger.Fetching()
}

// Await implements consensus.Machine.
func (m *Machine) Await(expect, done func()) (fetches int) {
	var keys, rows int
	ids := m.ledger.Await(func() {
		rows = m.book.Await(func() { keys = m.table.Await(expect, done) }, done)
	}, done)
	return keys + rows + ids
}

func (m *Machine) encodeReservations(w *wire.Writer) {
	if m.hasReservations() {
		w.Uint(m.term)
		m.book.Summarize(w)
	}
	if m.version >= version.Fourth {
		w.Stamp(m.book.AgedTo)
	}
}

func (m *Machine) decodeReservations(r *wire.Reader) {
	if m.hasReservations() {
		m.term = r.Uint()
		m.book.Restore(r)
	}
	if m.version >= version.Fourth {
		m.book.AgedTo = r.Stamp()
	}
}

// ReservationRow returns a row's name among the reservations, given that in the machine's space, or nil.
func ReservationRow(name []byte) []byte {
	if len(name) > 0 && name[0] == reservedSpace {
		return name[1:]
	}
	return nil
}
