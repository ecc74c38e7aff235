package agreed

import (
	"slices"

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
//   - Otherwise one of those may have been its repeat. The write is contested, and its region stays apart for as long as it has that.
//   - So it is if its stamp would put it after a write that has in fact followed it.
//
// A contested write cannot be undone by merging, since a table that has it has dropped what it replaced.
type writeOffs struct {
	// writtenOff is each region's latest write-off, and vetted the latest after which that region has said that it serves.
	writtenOff, vetted regional.WriteOffs
	// listInDoubt means that the log may have lost entries since a write-off that still awaits its vetting.
	// A repeat may then be in a table and not on the list, so every key counts as listed.
	listInDoubt bool
}

func (o *writeOffs) encode(w *wire.Writer) {
	o.writtenOff.Encode(w)
	o.vetted.Encode(w)
	w.Bool(o.listInDoubt)
}

func decodeWriteOffs(r *wire.Reader) writeOffs {
	return writeOffs{regional.DecodeWriteOffs(r), regional.DecodeWriteOffs(r), r.Bool()}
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

// noteRepeatable must be called for each write with an id that is evaluated, even if its condition fails.
// No key is added after the founding's window, so there are never more than a ledger holds of ids.
func (m *Machine) noteRepeatable(key []byte) {
	if m.founding.term != 0 && !m.writtenOff.Within(m.vetted) && !m.mayHaveRepeated(key) {
		m.repeatable.Remember(key, markID, []byte{1})
	}
}

func (m *Machine) mayHaveRepeated(key []byte) bool {
	_, found := m.repeatable.Recall(key, markID)
	return found || m.listInDoubt
}

// replyStillAway stands in for a mark's reply for as long as a read of the key could miss a lost write that is still to come (see recall).
var replyStillAway = []byte("-NOQUORUM a region that was struck may yet bring back a strong write to this key, which this one may repeat; retry, or run tidemark status\r\n")

// Settle encodes the command that settles records of a region's stream, each of which has a strong write that the log has lost.
func Settle(encodedDeltas []byte) []byte { return append([]byte{settleCommand}, encodedDeltas...) }

func (m *Machine) applySettle(r *wire.Reader) {
	if m.outcome.Deferred = m.effort.Spent(); m.outcome.Deferred {
		return
	}
	for r.More() {
		m.delta.Decode(r)
		record := m.table.Record(m.delta.Key)
		if m.mayHaveRepeated(m.delta.Key) || m.wouldUndo(record, m.delta) {
			m.outcome.Contested = m.outcome.Contested || m.HasLost(record, m.delta)
		} else {
			m.markOrphans(record, m.delta)
		}
		m.effort.Add(record)
	}
}

// wouldUndo reports whether a lost write would replace one that has been made since the founding. That takes a stamp from a
// fast clock, which the founding did not hear. A strong write that is made now ends that, since the region has been heard.
func (m *Machine) wouldUndo(record *table.Record, cells cell.Delta) bool {
	return slices.ContainsFunc(cells.Parts, func(part cell.Part) bool {
		if part.Cell.Stamp() <= m.epoch { // which spares most elements a read
			return false
		}
		held := record.Cell(part.Name)
		return m.epoch <= held.Stamp() && held.Stamp() < part.Cell.Stamp() && part.Cell.Origin() == cell.Strong
	})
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
		m.repeatable.Forget()
		m.listInDoubt = false
	}
}
