package regional

import (
	"time"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/once"
)

// receipt is a write's ONCE id, as once.AppendName names it, and the reply that it got. A write with no id has the zero receipt.
//
// A region that loses its disks gets its writes back from the others, and must get their ids with them, or a repeat
// would take effect again. It must get no other ids, or a repeat of a destroyed write would be answered and not applied.
// So a receipt goes wherever its write does. It ends the write's record in the stream, and enters the ledger when the
// write enters the table. A ledger is stored, copied and given up with its table.
//
// Rows that are merged straight into the table can outlive their copy, and nothing says which writes they hold.
// So an id whose write may come in such rows is filed beforehand as doubtful, until the end of the copy or the stream
// confirms it. A repeat that finds it doubtful is neither applied nor answered.
//
// A region thus has the receipts of all three, but answers only from its own. Whether
// another's had arrived would be a matter of chance, and so would the scope of an id.
type receipt struct {
	id, reply []byte
	// orphans is only for a publication, which has no id. It names the regions whose writes that brings without their receipts.
	orphans cell.Origins
	// returned is only for a publication too. It has the receipts of those writes instead, if the agreed state had them all.
	returned once.List
	// published marks a publication, and resets one that has reset increments of its own region's. A purge needs both.
	published, resets bool
}

// resetsBit is stored with the orphans, which leave it free.
const resetsBit = 1 << 7

func (c receipt) encode(w *wire.Writer) {
	if len(c.id) > 0 {
		w.Blob(c.id)
		w.Blob(c.reply)
	} else if c.published {
		flags := byte(c.orphans)
		if c.resets {
			flags |= resetsBit
		}
		w.Blob(nil)
		w.Byte(flags)
		c.returned.Encode(w)
	}
}

// decodeReceipt reads what is left of a stream's record after its delta.
func decodeReceipt(r *wire.Reader) receipt {
	if !r.More() {
		return receipt{}
	}
	if id := r.Blob(); len(id) > 0 {
		return receipt{id: id, reply: r.Blob()}
	}
	flags := r.Byte()
	return receipt{orphans: cell.Origins(flags &^ resetsBit), returned: once.DecodeList(r), published: true, resets: flags&resetsBit != 0}
}

// filed is what the ledger holds for an id.
type filed struct {
	stamp hlc.Timestamp // of the write, or of the publication that returned it
	via   hlc.Region    // the region whose stream has that
	// until is the value of header.aged at which the id has been kept for a whole window. A copy takes
	// only ids that have not, or two regions that kept copying each other would never forget any.
	until time.Duration
	// reply is empty if the id is doubtful.
	reply []byte
}

func (f filed) doubtful() bool { return len(f.reply) == 0 }

var replyDoubtful = []byte("-UNKNOWN this write was made, but its region's disks were lost and it may not have survived; read the key to find out\r\n")

func decodeFiled(row []byte) (filed, error) {
	r := wire.NewReader(row)
	stamp, packed := r.Stamp(), r.Uint()
	f := filed{stamp, hlc.Region(packed % hlc.Regions), time.Duration(packed/hlc.Regions) * time.Second, r.Rest()}
	return f, r.Err()
}

func (m *Machine) file(into *once.Ledger, key, scopedID []byte, f filed) {
	w := &m.filing
	w.Bytes = w.Bytes[:0]
	w.Stamp(f.stamp)
	w.Uint(uint64((f.until+time.Second-1)/time.Second)*hlc.Regions + uint64(f.via))
	w.Raw(f.reply)
	into.Remember(key, scopedID, w.Bytes)
}

// scoped returns the name of one region's id in a ledger, which is valid until the next call.
func (m *Machine) scoped(origin hlc.Region, id []byte) []byte {
	m.scopedID = append(append(m.scopedID[:0], byte(origin)), id...)
	return m.scopedID
}

// recall returns the reply that an id first got on a key in this region.
func (m *Machine) recall(key, id []byte) (reply []byte, found bool) {
	if len(id) == 0 {
		return nil, false
	}
	row, found := m.ledger.Recall(key, m.scoped(m.region, id))
	f, _ := decodeFiled(row) // file wrote it, if it was found
	// A stand-in may lack a write that another region has published, and could then give no token for it.
	if found && (f.doubtful() || f.via != m.region && m.standIn.active) {
		return replyDoubtful, true
	}
	if !found && m.marked(key) {
		return replyOrphaned, true
	}
	return f.reply, found
}

// remember files the receipt of a write that has just entered the table.
func (m *Machine) remember(origin hlc.Region, stamp hlc.Timestamp, key []byte, c receipt) {
	m.markAll(m.ledger, key, c.orphans)
	m.fileReturned(m.ledger, origin, stamp, key, c.returned)
	if len(c.id) == 0 {
		return
	}
	id, f := m.scoped(origin, c.id), filed{stamp, origin, m.aged + m.onceWindow, c.reply}
	// A stream brings the uses of an id in order, but rows that are being merged may be ahead of it.
	if !m.merging() || addsTo(m.ledger, key, id, f) {
		m.file(m.ledger, key, id, f)
	}
}

// addsTo reports whether a ledger lacks an id, or has it only for an earlier write, or in doubt. An id that
// has been forgotten may be used again, and then the later reply is the one to keep.
func addsTo(ledger *once.Ledger, key, scopedID []byte, f filed) bool {
	row, found := ledger.Recall(key, scopedID)
	held, _ := decodeFiled(row) // file wrote it, if it was found
	return !found || held.stamp < f.stamp || held.stamp == f.stamp && held.doubtful() && !f.doubtful()
}

// importReceipt takes a row of the ledger that is being copied, before the table's rows or after them.
func (m *Machine) importReceipt(name, row []byte, afterRows bool) {
	key, id := once.SplitName(name)
	f, err := decodeFiled(row)
	if err != nil || len(id) == 0 || id[0] >= hlc.Regions || f.until <= m.copy.source.aged {
		return
	}
	f.until += m.aged - m.copy.source.aged
	into := m.ledger
	if m.Stages() {
		into = m.stagedLedger
	}
	if isMark(id) { // which answers for no write, and so may come without its own
		m.mark(into, key, hlc.Region(id[0]), f.until)
		return
	}
	if !m.takes(f.stamp) {
		return
	}
	// The key's rows may be from an earlier checkpoint. If the write is later than that, the stream brings it, and the receipt
	// with it. If it is in the rows, the receipt must not be left to the stream, which may be destroyed before it comes.
	later := len(m.copy.legs) > 0 && f.stamp > m.copy.revealedIn(key)[f.via]
	if afterRows && later && !m.copy.mayExceed(key) && f.stamp > m.copy.source.unstreamed[f.via] {
		return
	}
	if !afterRows || later {
		f.reply = nil
	}
	if addsTo(into, key, id, f) {
		m.file(into, key, id, f)
	}
}

// firstID is where the ids begin among the rows of a copy. They go on to its end.
func firstID() []byte { return []byte{ledgerRows} }

func (m *Machine) openLedger(number uint64) *once.Ledger {
	return once.New(m.space.Sub(append(copyName(number), ledgerRows)...), m.onceWindow, m.cache.MemoryKey())
}

// age lets time pass for the ids.
func (m *Machine) age(elapsed time.Duration) {
	m.aged += elapsed
	m.ledger.Age(elapsed)
	if m.Stages() {
		m.stagedLedger.Age(elapsed)
	}
}
