package agreed

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/once"
	"github.com/quayside/tidemark/internal/storage/table"
)

// A log that has lost entries can get their writes back, in an offer from a region that had their publications. It cannot
// get their ONCE ids back. So until those would have been forgotten, such a key takes no write whose id is unknown.
// This is the mirror of regional/data_orphans.go.
type orphanWatch struct {
	// watchFor is what is left of one window since the last recovery that may have lost entries.
	watchFor time.Duration
	// anyMarked spares looking for a mark.
	anyMarked bool
	// unclean is the last such recovery that has had no operator's word. Its wait covers those before it too.
	// Replaced is the one before it, which is in force again if a word shows that the last lost nothing.
	unclean, replaced uncleanRecovery
	// doubt is what such a word must still end, and lives has those of the machines that took part.
	doubt recovery.Doubt
	lives []uint64
}

// uncleanRecovery is the wait that follows one. The zero value is none.
type uncleanRecovery struct {
	term uint64 // compared only for equality
	// left is what remains of the wait in version.First.
	left time.Duration
	// accounts has what each region has said since.
	accounts [hlc.Regions]Account
	// secondhand has, for each region that has been written off since, what each of the others has said in its place.
	secondhand [hlc.Regions][hlc.Regions]Secondhand
}

// Account is a region's word that every strong write which it published before an unclean recovery, and which it still
// has, is in its stream up to Through. That is a time of the stream's own, in Epoch. The zero Account is no word.
type Account struct{ Epoch, Through hlc.Timestamp }

// markID is the name of no client's id (see once.Attempt).
var markID = []byte{0}

var replyOrphaned = []byte("-UNKNOWN two regions lost their disks, and a strong write to this key came back without its ONCE id; this attempt did nothing, " +
	"but may be a repeat of that one; read the key to find out, and for the next 20 minutes write it with no id\r\n")

func (o *orphanWatch) encode(w *wire.Writer, in version.Number) {
	w.Int(int64(o.watchFor))
	w.Bool(o.anyMarked)
	o.unclean.encode(w, in)
	o.replaced.encode(w, in)
	o.doubt.Encode(w)
	recovery.EncodeIDs(w, o.lives)
}

func decodeOrphanWatch(r *wire.Reader, in version.Number) orphanWatch {
	return orphanWatch{time.Duration(r.Int()), r.Bool(), decodeUncleanRecovery(r, in), decodeUncleanRecovery(r, in), recovery.DecodeDoubt(r), recovery.DecodeIDs(r)}
}

func (f uncleanRecovery) encode(w *wire.Writer, in version.Number) {
	w.Uint(f.term)
	if in == version.First {
		w.Int(int64(f.left))
	}
	for origin, account := range f.accounts {
		account.encode(w)
		for _, said := range f.secondhand[origin] {
			if w.Bool(said.Given); said.Given {
				said.encode(w)
			}
		}
	}
}

func decodeUncleanRecovery(r *wire.Reader, in version.Number) uncleanRecovery {
	f := uncleanRecovery{term: r.Uint()}
	if in == version.First {
		f.left = time.Duration(r.Int())
	}
	for origin := range f.accounts {
		f.accounts[origin] = decodeAccount(r)
		for holder := range f.secondhand[origin] {
			if r.Bool() {
				f.secondhand[origin][holder] = Secondhand{true, decodeAccount(r)}
			}
		}
	}
	return f
}

func (a Account) encode(w *wire.Writer) {
	w.Stamp(a.Epoch)
	w.Stamp(a.Through)
}

func decodeAccount(r *wire.Reader) Account { return Account{r.Stamp(), r.Stamp()} }

// age ends only the marks. The wait for accounts has no time limit, since a lost write that came after it would be out of order.
func (o *orphanWatch) age(elapsed time.Duration) {
	if o.watchFor -= elapsed; o.watchFor <= 0 {
		o.watchFor, o.anyMarked = 0, false
	}
}

// RecoveredUncleanly implements consensus.Machine. A log that has nothing cannot tell whether it is new or was lost
// whole, so it asks for accounts too.
func (m *Machine) RecoveredUncleanly(term uint64, doubt recovery.Doubt, lives []uint64) {
	m.unclean, m.replaced = uncleanRecovery{term: term}, m.unclean
	m.doubt, m.lives = doubt, lives
	if m.inFirstVersion() {
		m.unclean.left = m.onceWindow
	}
}

// AwaitsTrust reports whether an operator's word for the disk of the machine with this life would lessen the unclean
// recovery's doubt.
//
// The machine must not have rebooted since it took part. A word that is given after a later start may be true
// of that start, and yet be for a disk that was restored before the unclean recovery.
func (m *Machine) AwaitsTrust(life uint64) bool {
	return m.unclean.term != 0 && slices.Contains(m.lives, life) && m.doubt.Awaits(recovery.MachineOf(life))
}

// Trust encodes the command that passes on such a word.
func Trust(life uint64) []byte {
	w := wire.Writer{Bytes: []byte{trustCommand}}
	w.Fixed(life)
	return w.Bytes
}

// applyTrust leaves, once the doubt has ended, the wait that there would have been had the word come before the unclean recovery.
// The word says nothing of what an earlier unclean recovery lost. An account that was taken since will do for that one too.
func (m *Machine) applyTrust(life uint64) {
	if !m.AwaitsTrust(life) {
		return
	}
	if m.doubt = m.doubt.Trusting(recovery.MachineOf(life)); !m.doubt.None() {
		return
	}
	for region, earlier := range m.replaced.accounts {
		if m.replaced.term != 0 && earlier == (Account{}) {
			m.replaced.accounts[region] = m.unclean.accounts[region]
		}
	}
	m.unclean, m.replaced, m.lives = m.replaced, uncleanRecovery{}, nil
}

// Accounts returns the unclean recovery that may have lost strong writes, or zero, and what the regions have said since.
func (m *Machine) Accounts() (uncleanTerm uint64, accounts [hlc.Regions]Account) {
	return m.unclean.term, m.unclean.accounts
}

// GiveAccount encodes the command that records a region's account. It must have been taken after the unclean recovery.
func GiveAccount(uncleanTerm uint64, region hlc.Region, account Account) []byte {
	w := wire.Writer{Bytes: []byte{accountCommand}}
	w.Uint(uncleanTerm)
	w.Byte(byte(region))
	account.encode(&w)
	return w.Bytes
}

func (m *Machine) applyAccount(uncleanTerm uint64, region hlc.Region, account Account) {
	if uncleanTerm == m.unclean.term {
		m.unclean.accounts[region] = account
	}
}

// HasStrongWrite reports whether HasLost could be true of some cells, whatever their key's record has.
func HasStrongWrite(cells cell.Delta) bool {
	return slices.ContainsFunc(cells.Parts, func(part cell.Part) bool { return part.Cell.Unseen(cell.Cell{}, 0).Has(cell.Strong) })
}

// HasLost reports whether some cells have a strong write that their key's record lacks.
func (m *Machine) HasLost(record *table.Record, cells cell.Delta) bool {
	return slices.ContainsFunc(cells.Parts, func(part cell.Part) bool {
		// The first test spares most elements a read.
		return m.lacksStrongWrite(cell.Cell{}, part.Cell) && m.lacksStrongWrite(record.Cell(part.Name), part.Cell)
	})
}

// MarksOrphans reports whether a lost write's id could still be repeated, so that an offer of the write marks its key.
func (m *Machine) MarksOrphans() bool { return m.watchFor > 0 }

// markOrphans must come before the cells are merged.
func (m *Machine) markOrphans(record *table.Record, cells cell.Delta) {
	if m.watchFor > 0 && m.HasLost(record, cells) {
		m.anyMarked = true
		m.ledger.Remember(cells.Key, markID, replyOrphaned)
	}
}

// lacksStrongWrite reports whether a cell that is offered has a strong write which the one held has lost. A deletion from up to
// the floor may have been dropped instead. But the floor also passes writes that nobody has deleted, and that nobody has offered yet.
func (m *Machine) lacksStrongWrite(held, offered cell.Cell) bool {
	if !offered.Unseen(held, 0).Has(cell.Strong) { // which both of the other tests imply
		return false
	}
	return offered.Unseen(held, m.floor).Has(cell.Strong) || offered.Undeleted().Unseen(held, 0).Has(cell.Strong)
}

// recall answers a write whose id has been used on its key, or may have been. Partial is for recallAsFirst.
func (m *Machine) recall(key []byte, attempt *once.Attempt, partial bool) (reply []byte, found bool) {
	for _, name := range attempt.Names() {
		if m.inFirstVersion() {
			return m.recallAsFirst(key, name, partial)
		}
		if kept, found := m.ledger.Recall(key, name); found {
			if reply, settled := attempt.Meet(name, kept); settled {
				return reply, true
			}
		}
	}
	return m.recallMark(key, attempt)
}

func (m *Machine) recallMark(key []byte, attempt *once.Attempt) (reply []byte, found bool) {
	if m.anyMarked && len(attempt.Names()) > 0 {
		return m.ledger.Recall(key, markID)
	}
	return nil, false
}
