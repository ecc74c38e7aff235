package agreed

import (
	"bytes"
	"strings"

	"github.com/quayside/tidemark/internal/cell"
	"github.com/quayside/tidemark/internal/hlc"
	"github.com/quayside/tidemark/internal/regional"
	"github.com/quayside/tidemark/internal/table"
	"github.com/quayside/tidemark/internal/wire"
)

// A region that has been struck gives no account, so the other two write it off and give one in its place (see replica/writeoff.go).
// It may yet return with a strong write that the log has lost. Before that write can reach anyone, it is settled here, in the log's order:
//
//   - If its key has taken no write with an id meanwhile, nothing has repeated it. The key is marked, and the write comes back.
//   - Otherwise one of those may have been its repeat. An increment or a thread's entry is then annulled. Only struck machines had it.
//   - A value cannot be annulled (see cell/annul.go). It comes back if no such write can have been to its own cell.
//     Otherwise it is contested, and the region waits until a strong write has replaced it.
//
// The list of those keys is in this log, which a later founding may take back as well. A repeat that matters is then in another
// region's table. So both of those first offer what they have of the key, and a lost write in an offer lists the key again.
type writeOffs struct {
	// writtenOff is each region's latest write-off, and vetted the latest after which that region has said that it serves.
	writtenOff, vetted regional.WriteOffs
	// annulledAt is the point in the journal of the last annulment or contest of a write that each region had.
	annulledAt hlc.Vector
	// listedAfter is a time before the stamps of all the writes that have listed a key, or zero if none has.
	listedAfter hlc.Timestamp
	// listInDoubt means that the log may have lost entries since a write-off that still awaits its vetting.
	listInDoubt bool
}

// What the list may say of a key.
var (
	// tookID: a write with an id has been evaluated.
	tookID = []byte{0}
	// refusedID: one such changed nothing, so its client has been told that it did not happen.
	refusedID = []byte{1}
	// regained: an offer has brought a strong write that the log had lost, and with it any word of whether that had an id.
	regained = []byte{2}
	// wanted: a vetting has asked the other regions to offer the key.
	wanted = []byte{3}
)

func (o *writeOffs) encode(w *wire.Writer) {
	o.writtenOff.Encode(w)
	o.vetted.Encode(w)
	w.Vector(o.annulledAt)
	w.Stamp(o.listedAfter)
	w.Bool(o.listInDoubt)
}

func decodeWriteOffs(r *wire.Reader) writeOffs {
	return writeOffs{regional.DecodeWriteOffs(r), regional.DecodeWriteOffs(r), r.Vector(), r.Stamp(), r.Bool()}
}

// Secondhand is one region's word of how much it has of the stream of another, from which it will take no more until that one has been vetted.
type Secondhand struct {
	Given bool
	Account
}

// WrittenOff returns each region's latest write-off.
func (m *Machine) WrittenOff() regional.WriteOffs { return m.writtenOff }

// AwaitsVetting reports whether a region has been written off, and has yet to say that it is back. Its operations are refused.
func (m *Machine) AwaitsVetting(region hlc.Region) bool {
	return m.vetted[region] < m.writtenOff[region]
}

// AnnulledAt returns the point in the journal up to which it has annulments or contests of a region's lost writes, or zero.
func (m *Machine) AnnulledAt(region hlc.Region) hlc.Timestamp { return m.annulledAt[region] }

// Secondhand returns what each region has said of an origin's stream since the founding that Accounts gives.
func (m *Machine) Secondhand(origin hlc.Region) [hlc.Regions]Secondhand {
	return m.founding.secondhand[origin]
}

// WriteOff encodes the command that records write-offs, unless later ones are on record.
func WriteOff(numbers regional.WriteOffs) []byte {
	w := wire.Writer{Bytes: []byte{writeOffCommand}}
	numbers.Encode(&w)
	return w.Bytes
}

// GiveSecondhand encodes the command that records a holder's account of an origin's stream. It
// must have been taken after the founding, and after the holder had committed these write-offs.
func GiveSecondhand(founding uint64, numbers regional.WriteOffs, origin, holder hlc.Region, account Account) []byte {
	w := wire.Writer{Bytes: []byte{secondhandCommand}}
	w.Uint(founding)
	numbers.Encode(&w)
	w.Byte(byte(origin))
	w.Byte(byte(holder))
	account.encode(&w)
	return w.Bytes
}

func (m *Machine) applySecondhand(founding uint64, numbers regional.WriteOffs, origin, holder hlc.Region, account Account) {
	if m.noteWriteOffs(numbers); founding == m.founding.term {
		m.founding.secondhand[origin][holder] = Secondhand{true, account}
	}
}

// noteWriteOffs relies on a write-off's number, which is no less than the term of the founding that led to it, and less than that of any later one.
func (m *Machine) noteWriteOffs(numbers regional.WriteOffs) {
	m.writtenOff = m.writtenOff.Join(numbers)
	for region, number := range numbers {
		m.listInDoubt = m.listInDoubt || m.vetted[region] < number && number < m.doubtedIn
	}
}

func (m *Machine) anyAwaitsVetting() bool { return !m.writtenOff.Within(m.vetted) }

func (m *Machine) list(key, what []byte) {
	if !m.listed(key, what) {
		m.repeatable.Remember(key, what, []byte{1})
	}
}

func (m *Machine) listed(key, what []byte) bool {
	_, found := m.repeatable.Recall(key, what)
	return found
}

// noteRepeatable must be called for each write with an id that is evaluated, with its stamp, even if its condition fails.
// No key is added after the founding's window, so there are never more than a ledger holds of ids.
func (m *Machine) noteRepeatable(key []byte, stamp hlc.Timestamp, tookEffect bool) {
	if m.founding.term == 0 || !m.anyAwaitsVetting() {
		return
	}
	if m.listedAfter == 0 {
		m.listedAfter = stamp - 1
	}
	if m.list(key, tookID); !tookEffect {
		m.list(key, refusedID)
	}
}

// noteRegained must come before an offer is merged. Just after a founding the log may have lost the write-offs too, and not yet know of them again.
func (m *Machine) noteRegained(record *table.Record, offer cell.Delta) {
	if m.needsList() && m.HasLost(record, offer) {
		m.list(offer.Key, regained)
	}
}

func (m *Machine) needsList() bool { return m.watchFor > 0 || m.anyAwaitsVetting() }

func (m *Machine) mayHaveRepeated(key []byte) bool {
	return m.listed(key, tookID) || m.listInDoubt && m.listed(key, regained)
}

// WantsOffer reports whether a region must offer all that it has of a key before it says that it has swept that.
func (m *Machine) WantsOffer(key []byte) bool { return m.listInDoubt && m.listed(key, wanted) }

// JournalEnd returns the last point in the journal.
func (m *Machine) JournalEnd() hlc.Timestamp { return m.journal.Last() }

// Settle encodes the command that settles records of a region's stream, each of which has a strong write that the log has lost.
// OfferedIn is zero, unless an earlier outcome was WantsOffers and both other regions have swept that far. It is then what DoubtedIn gave.
func Settle(region hlc.Region, offeredIn uint64, encodedDeltas []byte) []byte {
	w := wire.Writer{Bytes: []byte{settleCommand, byte(region)}}
	w.Uint(offeredIn)
	w.Raw(encodedDeltas)
	return w.Bytes
}

// Contest names a cell for which a region has a lost value, which may have been repeated.
type Contest struct {
	Key  []byte
	Cell string
}

func (m *Machine) applySettle(r *wire.Reader) {
	region, offeredIn := r.Region(), r.Uint()
	if m.outcome.Deferred = m.effort.Spent(); m.outcome.Deferred {
		return
	}
	m.outcome.WantsOffers = m.listInDoubt && offeredIn != m.doubtedIn
	for r.More() {
		if m.delta.Decode(r); m.outcome.WantsOffers {
			m.list(m.delta.Key, wanted)
			m.clock++
			m.journal.Append(m.clock, m.delta.Key)
		} else {
			m.settle(region, m.delta)
		}
	}
}

func (m *Machine) settle(region hlc.Region, lost cell.Delta) {
	record := m.table.Record(lost.Key)
	defer m.effort.Add(record)
	record.LookAheadTo(lost.Parts)
	repeatable, contested := m.mayHaveRepeated(lost.Key), false
	var annulments []cell.Part
	for _, part := range lost.Parts {
		held := record.Cell(part.Name)
		if !m.lacksStrongWrite(held, part.Cell) {
			continue
		}
		annulment := part.Cell.AnnulIncrements(held)
		switch {
		case !part.Cell.HasStrongValueOver(held):
		case strings.HasPrefix(part.Name, table.Entries): // no other write has its name, so to retract it hides no other
			annulment = part.Cell.Retract()
		case m.mayHaveRepeatedValue(lost.Key, held):
			contested, m.outcome.Contests = true, append(m.outcome.Contests, Contest{bytes.Clone(lost.Key), part.Name})
			m.clock = max(m.clock, part.Cell.Stamp()) // its clock may have been fast, and the next strong write must win
		}
		if repeatable && !annulment.IsZero() {
			annulments = append(annulments, cell.Part{Name: part.Name, Cell: annulment})
		}
	}
	if annulled := len(annulments) > 0 && record.Merge(annulments, hlc.Vector{}); annulled || contested {
		m.clock++
		m.journal.Append(m.clock, lost.Key)
		m.annulledAt[region] = m.clock
	}
	if !contested { // which cannot come back, and so need not stop the write that replaces it
		m.markOrphans(record, lost)
	}
}

// mayHaveRepeatedValue is given the cell that a lost value would replace. A repeat that took effect has written that very cell, whose stamp
// has only grown since. With the list in doubt nothing rules one out, since a weaker write may have overwritten its last trace.
func (m *Machine) mayHaveRepeatedValue(key []byte, held cell.Cell) bool {
	return m.listInDoubt || m.listed(key, refusedID) || m.listed(key, tookID) && held.Stamp() > m.listedAfter
}

// Vetted encodes a region's word that it has been vetted for a write-off, and serves. Any other disks that it
// has had are then of a history which it has given up, or hold no lost write that has not been settled.
func Vetted(region hlc.Region, number uint64) []byte {
	w := wire.Writer{Bytes: []byte{vettedCommand, byte(region)}}
	w.Uint(number)
	return w.Bytes
}

func (m *Machine) applyVetted(region hlc.Region, number uint64) {
	m.vetted[region] = max(m.vetted[region], number)
	if m.writtenOff.Within(m.vetted) {
		m.forgetList()
	}
}

func (m *Machine) forgetList() {
	m.repeatable.Forget()
	m.listedAfter, m.listInDoubt = 0, false
}
