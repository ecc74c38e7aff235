package agreed

import (
	"slices"

	"github.com/quayside/tidemark/internal/disk"
	"github.com/quayside/tidemark/internal/once"
	"github.com/quayside/tidemark/internal/wire"
)

// A weaker write that has been merged here may come to survive nowhere else, and its region will then need its ONCE id
// (see regional/orphans.go). So an offer brings the receipts of all the writes to its key, and they are kept for a window.
// An offer that cannot leaves a note of that for as long. So for each weaker write that an offer has brought,
// and whose id may still be in use, the ledger has either the receipt or the note.

// weakerPrefix begins the names of those receipts, and is by itself the name of the note. No other name begins so.
var weakerPrefix = []byte{0xfe}

// WithReceipts returns an operation from Execute, with the receipts that the region had for its key when it made the offer.
func WithReceipts(operation []byte, receipts once.List) []byte {
	r, list := wire.NewReader(operation), wire.Writer{}
	_, _ = r.Byte(), decodeBarrier(r)
	before := operation[:len(operation)-r.Remaining()]
	once.DecodeList(r)
	receipts.Encode(&list)
	return slices.Concat(before, list.Bytes, r.Rest())
}

func (m *Machine) keep(key []byte, receipts once.List) {
	if !receipts.Whole {
		m.ledger.Remember(key, weakerPrefix, nil)
	}
	for _, row := range receipts.Rows {
		m.ledger.Remember(key, slices.Concat(weakerPrefix, row.Name), row.Value)
	}
}

// Receipts returns those of the weaker writes in a key's agreed state. It waits for the disk.
func (m *Machine) Receipts(store disk.Reader, key []byte) once.List {
	list := m.ledger.List(store, key, weakerPrefix)()
	if slices.ContainsFunc(list.Rows, func(row once.Row) bool { return len(row.Name) == 0 }) {
		return once.List{}
	}
	return list
}
