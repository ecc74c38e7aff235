package table

import (
	"bytes"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// Every member of a log needs the old rows of each key that is written, and they all have the same ones. So one reads them,
// and lends them to the others' caches. A loan stands in for a fetch, and like a fetch it only saves time.
//
// A key is lent only if it has not changed since the lender's last durable checkpoint, and borrowed only if it has not since the
// borrower's. If those two stretches of the log meet, the rows are the borrower's own. The tables' owner must see to that.

// mostOfferedBytes bounds the names of the keys that wait to be lent.
const mostOfferedBytes = 256 << 10

// loanKind follows each key in a list of loans.
type loanKind byte

const (
	// lentHead is followed by the key's own row, which is empty if the key does not exist.
	lentHead loanKind = iota
	// lentWhole is followed by that, and then by the name and the row of each element.
	lentWhole
	// promised says that the lender is fetching the key. One of the other kinds will follow.
	promised
	// withheld says that a key which was promised cannot be lent.
	withheld
)

// loans is a table's part in all that.
type loans struct {
	// offering and promising hold inside Offer.
	offering, promising bool
	offers              wire.Writer // each is an offerKind and a key
	// awaited has the hashes of the keys that the lender has just promised.
	awaited map[uint64]struct{}
}

type offerKind byte

const (
	offerCached offerKind = iota
	offerPromise
	offerFetched // ends a promise
)

// Offer calls expect, and notes the keys that it names for the next Lend. Only a lender who will soon call that again may promise
// those that it has yet to fetch.
func (t *Table) Offer(promising bool, expect func()) {
	t.loans.offering, t.loans.promising = true, promising
	expect()
	t.loans.offering, t.loans.promising = false, false
}

// MayLend reports whether the other members are likely to lack keys too, and have the same rows.
// They fold their layers at different times.
func (t *Table) MayLend() bool { return t.Partial() && len(t.folding.layers) == 0 }

func (l *loans) offer(kind offerKind, key []byte) (noted bool) {
	if len(l.offers.Bytes) >= mostOfferedBytes {
		return false
	}
	l.offers.Byte(byte(kind))
	l.offers.Blob(key)
	return true
}

// offerIfSaved is for a key that is about to be written. The others still have one that has changed lately.
func (t *Table) offerIfSaved(record *Record) {
	if t.loans.offering && record.savedBy <= t.durable {
		t.loans.offer(offerCached, record.key)
	}
}

// foreseeOrAwait starts to fetch a key, unless another member has promised it.
func (t *Table) foreseeOrAwait(store disk.Store, key []byte) {
	if _, awaited := t.loans.awaited[t.cache.hash(key)]; awaited {
		return
	}
	if !t.loans.promising || !t.LoadsLittle(key) {
		t.join(store, turn{foreseen: true}, key, false, nil)
		return
	}
	key = bytes.Clone(key)
	if t.join(store, turn{foreseen: true}, key, false, func() { t.loans.offer(offerFetched, key) }) {
		t.loans.offer(offerPromise, key)
	}
}

func (t *Table) await(key []byte) {
	if t.loans.awaited == nil {
		t.loans.awaited = map[uint64]struct{}{}
	}
	if len(t.loans.awaited) < mostLookedAhead {
		t.loans.awaited[t.cache.hash(key)] = struct{}{}
	}
}

// ForgetPromises is called once the keys that came with them have been foreseen. If one is not kept, its key is fetched when it is due.
func (t *Table) ForgetPromises() { t.loans.awaited = nil }

// HasOffers reports whether Lend could give anything.
func (t *Table) HasOffers() bool { return len(t.loans.offers.Bytes) > 0 }

// Lend writes the loans of the keys that have been offered. It lends no key that has more than keyBytes or is not light,
// and none once it has written mostBytes.
func (t *Table) Lend(w *wire.Writer, keyBytes, mostBytes int) (keys int) {
	for offers := wire.NewReader(t.loans.offers.Bytes); offers.More(); {
		kind, key := offerKind(offers.Byte()), offers.Blob()
		start := len(w.Bytes)
		w.Blob(key)
		switch {
		case kind == offerPromise:
			w.Byte(byte(promised))
		case start < mostBytes && t.lend(w, key, min(keyBytes, lightBytes)):
			keys++
		case kind == offerFetched:
			w.Byte(byte(withheld))
		default:
			w.Bytes = w.Bytes[:start]
		}
	}
	t.loans.offers.Bytes = t.loans.offers.Bytes[:0]
	return keys
}

// lend writes what a write needs of a key, or else nothing.
func (t *Table) lend(w *wire.Writer, key []byte, mostBytes int) (lent bool) {
	record, cached := t.cached(key, getting)
	if !t.MayLend() || record.savedBy > t.durable || !cached && t.mayStore(key) {
		return false
	}
	size := record.value.Size()
	if record.neededWhole() {
		size += record.elementBytes
	}
	if size > mostBytes || record.neededWhole() && record.knownFrom != "" {
		return false
	}
	record.encodeLoan(w, &t.row)
	return true
}

// neededWhole reports whether a fetch for a write would bring all of the key's elements, and there are some.
func (h *head) neededWhole() bool { return h.elementCount > 0 && h.small() && !h.hasEntries() }

func (r *Record) encodeLoan(w, scratch *wire.Writer) {
	r.encodeRow(scratch)
	if !r.neededWhole() {
		w.Byte(byte(lentHead))
		w.Blob(scratch.Bytes)
		return
	}
	w.Byte(byte(lentWhole))
	w.Blob(scratch.Bytes)
	r.settle()
	for _, each := range r.elements {
		if len(each.row) > 0 {
			w.String(each.name)
			w.Blob(each.row)
		}
	}
	w.String("")
}

// Borrow caches what it lacks of another member's loans, and counts those keys. It stops at the first that cannot be read.
func (t *Table) Borrow(store disk.Store, encoded []byte) (keys int, err error) {
	r := wire.NewReader(encoded)
	for r.More() && t.MayLend() {
		switch key, kind := r.Blob(), loanKind(r.Byte()); kind {
		case promised:
			t.await(key)
		case withheld:
			delete(t.loans.awaited, t.cache.hash(key))
			t.Foresee(store, key)
		case lentHead, lentWhole:
			if t.borrow(key, kind, r) {
				keys++
			}
		default:
			r.Fail()
		}
	}
	return keys, r.Err()
}

func (t *Table) borrow(key []byte, kind loanKind, r *wire.Reader) (taken bool) {
	rows := r.Unread()
	for r.Blob(); kind == lentWhole && len(r.Blob()) > 0; {
		r.Blob()
	}
	record, cached := t.cached(key, getting)
	lacks := !cached && t.mayStore(key) || cached && kind == lentWhole && record.lacksElements() && record.savedBy <= t.durable
	if !lacks || r.Err() != nil {
		return false
	}
	lent := &Record{key: key}
	if !lent.decodeLoan(kind, bytes.Clone(rows[:len(rows)-r.Remaining()])) { // a large record keeps that memory
		r.Fail()
		return false
	}
	if t.cache.OnBorrow != nil {
		t.cache.OnBorrow(key, t.stores(lent))
	}
	t.adopt(lent)
	return true
}

// decodeLoan leaves the record as read would. It checks every row, since one that did not decode would be saved with the next write.
func (r *Record) decodeLoan(kind loanKind, encoded []byte) (sound bool) {
	rows := wire.NewReader(encoded)
	own := wire.NewReader(rows.Blob())
	if own.More() {
		r.decodeRow(own)
	}
	if own.Err() != nil {
		return false
	}
	if kind == lentHead {
		r.loadHead(nil, false)
		return true
	}
	if !r.neededWhole() {
		return false
	}
	r.elements = make([]element, 0, max(0, r.rowCount()))
	for previous, name := "", text(rows.Blob()); name != ""; previous, name = name, text(rows.Blob()) {
		row := rows.Blob()
		var decoded cell.Cell
		content := wire.NewReader(row)
		if cell.DecodeInto(nil, &decoded, content); content.Err() != nil || name <= previous {
			return false
		}
		r.elements = append(r.elements, element{name: name, row: row})
	}
	return len(r.elements) == r.rowCount()
}

// stores reports whether a fetch would have brought just what a loan has. It waits for the disk.
func (t *Table) stores(lent *Record) bool {
	own := &Record{key: lent.key}
	own.read(t.space, false)
	var ours, theirs, scratch wire.Writer
	own.encodeLoan(&ours, &scratch)
	lent.encodeLoan(&theirs, &scratch)
	return bytes.Equal(ours.Bytes, theirs.Bytes)
}
