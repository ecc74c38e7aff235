package agreed

import (
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
)

// A region that has been struck gives no account, so the other two write it off and give one in its place (see replica/writeoff.go).
// It may yet return with a strong write that the log has lost. That write stays given up, so its operations are refused until it has been vetted.
type writeOffs struct {
	// writtenOff is each region's latest write-off, and vetted the latest after which that region has said that it serves.
	writtenOff, vetted regional.WriteOffs
}

func (o *writeOffs) encode(w *wire.Writer) {
	o.writtenOff.Encode(w)
	o.vetted.Encode(w)
}

func decodeWriteOffs(r *wire.Reader) writeOffs {
	return writeOffs{regional.DecodeWriteOffs(r), regional.DecodeWriteOffs(r)}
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

// Secondhand returns what each region has said of an origin's stream since the unclean recovery that Accounts gives.
func (m *Machine) Secondhand(origin hlc.Region) [hlc.Regions]Secondhand {
	return m.unclean.secondhand[origin]
}

// BothSecondhand returns what the other two regions said of an origin's stream, after the latest unclean recovery that
// is on record with both. That unclean recovery is zero if there is none.
func (m *Machine) BothSecondhand(origin hlc.Region) (term uint64, accounts [2]Account) {
	others := origin.Others()
	for _, f := range [...]*uncleanRecovery{&m.unclean, &m.replaced} {
		if first, second := f.secondhand[origin][others[0]], f.secondhand[origin][others[1]]; first.Given && second.Given {
			return f.term, [...]Account{first.Account, second.Account}
		}
	}
	return 0, accounts
}

// WriteOff encodes the command that records write-offs, unless later ones are on record.
func WriteOff(numbers regional.WriteOffs) []byte {
	w := wire.Writer{Bytes: []byte{writeOffCommand}}
	numbers.Encode(&w)
	return w.Bytes
}

// GiveSecondhand encodes the command that records a holder's account of an origin's stream. It
// must have been taken after the unclean recovery, and after the holder had committed these write-offs.
func GiveSecondhand(uncleanTerm uint64, numbers regional.WriteOffs, origin, holder hlc.Region, account Account) []byte {
	w := wire.Writer{Bytes: []byte{secondhandCommand}}
	w.Uint(uncleanTerm)
	numbers.Encode(&w)
	w.Byte(byte(origin))
	w.Byte(byte(holder))
	account.encode(&w)
	return w.Bytes
}

func (m *Machine) applySecondhand(uncleanTerm uint64, numbers regional.WriteOffs, origin, holder hlc.Region, account Account) {
	if m.noteWriteOffs(numbers); uncleanTerm == m.unclean.term {
		m.unclean.secondhand[origin][holder] = Secondhand{true, account}
	}
}

func (m *Machine) noteWriteOffs(numbers regional.WriteOffs) {
	m.writtenOff, m.kept = m.writtenOff.Join(numbers), nil
	if m.inFirstVersion() {
		m.doubtList(numbers)
	}
}

// Vetted encodes a region's word that it has been vetted for a write-off, and serves. Any other disks that it
// has had are then of a history which it has given up, or hold no lost write that has not been purged.
func Vetted(region hlc.Region, number uint64) []byte {
	w := wire.Writer{Bytes: []byte{vettedCommand, byte(region)}}
	w.Uint(number)
	return w.Bytes
}

func (m *Machine) applyVetted(region hlc.Region, number uint64) {
	m.vetted[region] = max(m.vetted[region], number)
	if m.inFirstVersion() {
		m.endList()
	}
}
