package regional

import (
	"time"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/once"
)

// receipt is a write's ONCE id and the reply that it got, as once.Attempt keeps them. A write with no id has the zero receipt.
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
	// published marks a publication, for a purge.
	published bool
	// bundled is only for a publication too. It has the keys of a bundle (bundle.go).
	bundled bundled
}

func receiptOf(attempt *once.Attempt, reply []byte) receipt {
	name, kept := attempt.Receipt(reply)
	return receipt{id: name, reply: kept}
}

func (c receipt) encode(w *wire.Writer) {
	if len(c.id) > 0 {
		w.Blob(c.id)
		w.Blob(c.reply)
	} else if c.published {
		w.Blob(nil)
		w.Byte(byte(c.orphans))
		c.returned.Encode(w)
		w.Raw(c.bundled)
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
	return receipt{orphans: cell.Origins(r.Byte()), returned: once.DecodeList(r), published: true, bundled: r.Rest()}
}

// filed is what the ledger holds for an id.
type filed struct {
	stamp hlc.Timestamp // of the write, or of the publication that returned it
	via   hlc.Region    // the region whose stream has that
	// until is the value of dataHeader.aged at which the id has been kept for a whole window. A copy takes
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

func (d *data) file(into *once.Ledger, key, scopedID []byte, f filed) {
	w := &d.filing
	w.Bytes = w.Bytes[:0]
	w.Stamp(f.stamp)
	w.Uint(uint64((f.until+time.Second-1)/time.Second)*hlc.Regions + uint64(f.via))
	w.Raw(f.reply)
	into.Remember(key, scopedID, w.Bytes)
	if into == d.ledger {
		d.traceID(d.tableNumber, key, scopedID, f.stamp)
	} else {
		d.traceID(d.lastTable, key, scopedID, f.stamp)
	}
}

// scoped returns the name of one region's id in a ledger, which is valid until the next call.
func (d *data) scoped(origin hlc.Region, id []byte) []byte {
	d.scopedID = append(append(d.scopedID[:0], byte(origin)), id...)
	return d.scopedID
}

// recall answers a write whose id has been used on its key in this region, or may have been.
func (d *data) recall(key []byte, attempt *once.Attempt, standsIn bool) (reply []byte, found bool) {
	for _, name := range attempt.Names() {
		row, found := d.ledger.Recall(key, d.scoped(d.region, name))
		if !found {
			continue
		}
		f, _ := decodeFiled(row) // file wrote it
		// A stand-in may lack a write that another region has published, and could then give no token for it.
		if f.doubtful() || (f.via != d.region && standsIn) {
			return replyDoubtful, true
		}
		if reply, settled := attempt.Meet(name, f.reply); settled {
			return reply, true
		}
	}
	if len(attempt.Names()) > 0 && d.marked(key) {
		return replyOrphaned, true
	}
	return nil, false
}

// remember files the receipt of a write that has just entered the table.
// Merging says that a copy is adding rows to that too.
func (d *data) remember(origin hlc.Region, stamp hlc.Timestamp, key []byte, c receipt, merging bool) {
	d.markAll(d.ledger, key, c.orphans)
	d.fileReturned(d.ledger, origin, stamp, key, c.returned)
	if len(c.id) == 0 {
		return
	}
	id, f := d.scoped(origin, c.id), filed{stamp, origin, d.aged + d.onceWindow, c.reply}
	// A stream brings the uses of an id in order, but rows that are being merged may be ahead of it.
	if !merging || addsTo(d.ledger, key, id, f) {
		d.file(d.ledger, key, id, f)
	}
}

// addsTo reports whether a ledger lacks an id, or has it only for an earlier write, or in doubt. An id that
// has been forgotten may be used again, and then the later reply is the one to keep.
func addsTo(ledger *once.Ledger, key, scopedID []byte, f filed) bool {
	row, found := ledger.Recall(key, scopedID)
	held, _ := decodeFiled(row) // file wrote it, if it was found
	return !found || held.stamp < f.stamp || held.stamp == f.stamp && held.doubtful() && !f.doubtful()
}

// Ledger returns the ONCE ids of the newest table, to be read.
func (d *data) Ledger() *once.Ledger { return d.ledger }

// CopiedThrough changes when a copy has added rows to the table, and ids to its ledger, ahead of the streams.
func (m *Machine) CopiedThrough() (last hlc.Vector) {
	for origin, rows := range m.repair.reach {
		last[origin] = rows.last
	}
	return last
}

// firstID is where the ids begin among the rows of a copy. They go on to its end.
func firstID() []byte { return []byte{ledgerRows} }

func (d *data) openLedger(number uint64) *once.Ledger {
	ledger := once.New(d.space.Sub(append(copyName(number), ledgerRows)...), d.onceWindow, d.cache.MemoryKey())
	ledger.Scope(byte(d.region))
	ledger.Stamped()
	return ledger
}

// age lets time pass for the ids.
func (d *data) age(elapsed time.Duration) {
	d.aged += elapsed
	d.ledger.Age(elapsed)
}
