package agreed

import (
	"bytes"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/once"
	"github.com/quayside/tidemark/internal/storage/table"
)

// A transaction on several keys is an operation from Execute, for its first key, behind an offer for each of the others.
// That operation's barrier and amendments are for them all. Each offer is merged before any step runs.

// OtherOffers gathers the offers for a transaction's keys after its first.
type OtherOffers struct{ w wire.Writer }

// EncodeOther returns an offer in the form that Add takes. Only its Delta, Vector and Shown are used.
func EncodeOther(offer Offer) []byte {
	var w wire.Writer
	offer.encode(&w)
	w.Vector(offer.Shown)
	return w.Bytes
}

// Add appends a key's offer. Its receipts are left out if they are too large, as in WithReceipts.
func (o *OtherOffers) Add(key, offer []byte, receipts Receipts) {
	if !receipts.fit(key) {
		receipts = Receipts{}
	}
	receipts.encode(&o.w)
	o.w.Raw(offer)
}

// Before returns the command that merges the offers, and then runs an operation from Execute.
func (o *OtherOffers) Before(operation []byte) []byte {
	w := wire.Writer{Bytes: make([]byte, 0, 8+len(o.w.Bytes)+len(operation))}
	w.Byte(severalCommand)
	w.Blob(o.w.Bytes)
	w.Raw(operation[1:])
	return w.Bytes
}

type otherOffer struct {
	Offer
	receipts Receipts
}

// eachOther visits encoded offers until visit returns false, and reports whether it never did.
func eachOther(encoded []byte, visit func(*otherOffer) bool) bool {
	var other otherOffer
	for r := wire.NewReader(encoded); r.More(); r.Must() {
		other.receipts, other.Vector = decodeReceipts(r), r.Vector()
		other.Delta.Decode(r)
		other.Shown = r.Vector()
		if r.Err() == nil && !visit(&other) {
			return false
		}
	}
	return true
}

// absorbOthers is absorb for each offer. It returns what the region showed of each key, and raises offered to the offers' pasts.
func (m *Machine) absorbOthers(encoded []byte, offered *hlc.Vector) (shown map[string]hlc.Vector, absorbed bool) {
	shown = map[string]hlc.Vector{}
	return shown, eachOther(encoded, func(other *otherOffer) bool {
		shown[string(other.Delta.Key)] = other.Shown
		offered.Raise(&other.Vector)
		inHand := m.take(other.Delta.Key)
		defer inHand.finish()
		return m.absorb(inHand.record, other.Delta, other.Vector, other.receipts)
	})
}

func (m *Machine) expectOthers(store disk.Store, encoded []byte) (anyLarge bool) {
	eachOther(encoded, func(other *otherOffer) bool {
		anyLarge = m.expectMerge(store, other.Delta) || anyLarge
		m.expectNotes(store, other.Delta)
		return true
	})
	return anyLarge
}

// recallMarks is recall for a transaction's other keys. Its id is kept on the first, but a lost attempt may have written only these.
func (m *Machine) recallMarks(keys [][]byte, attempt *once.Attempt) (reply []byte, found bool) {
	for _, key := range keys {
		if reply, found = m.recallMark(key, attempt); found {
			break
		}
	}
	return reply, found
}

// hand holds the one record that a table can give at a time, and accounts for what an operation has done with it.
type hand struct {
	machine *Machine
	key     []byte
	record  *table.Record
}

func (m *Machine) take(key []byte) *hand {
	m.inHand = hand{m, key, m.table.Record(key)}
	return &m.inHand
}

// turnTo returns a key's record, which is valid until the next call.
func (h *hand) turnTo(key []byte) *table.Record {
	if !bytes.Equal(key, h.key) {
		h.finish()
		h.machine.take(key)
	}
	return h.record
}

func (h *hand) finish() {
	m := h.machine
	m.tapChanges(h.record)
	m.effort.Add(h.record)
	if !m.ties.Empty() {
		m.ties.Resize(memberOf(h.key, h.record))
	}
}
