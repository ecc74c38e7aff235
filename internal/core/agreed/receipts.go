package agreed

import (
	"slices"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/once"
)

// A weaker write that has been merged here may come to survive nowhere else, and its region will then need its ONCE id
// (see regional/data_orphans.go). So an offer brings the receipts of its key's writes, but for any that are here already, and they are kept for a window.
// An offer that cannot leaves a note of that for as long. So for each weaker write that an offer has brought,
// and whose id may still be in use, the ledger has either the receipt or the note.

// weakerPrefix begins the names of those receipts, and is by itself the name of the note. No other name begins so.
var weakerPrefix = []byte{once.Copied}

// mostFiledBytes bounds what the receipts of one offer add to the ledger, where each row repeats the key. Past it the offer leaves the note.
const mostFiledBytes = 4 << 10

// MostReceiptsBytes is more than those take in a command.
const MostReceiptsBytes = 4 * mostFiledBytes

// Receipts are those that a region had for a key when it made an offer.
type Receipts struct {
	once.List
	// beside, unless it is zero, is the generation that already has the ones which the list leaves out.
	beside generation
}

// generation names one of the ledger's, in one history of the log. It only gains rows, and they are kept for as long as any that is filed in it later.
type generation struct {
	number, doubtedIn uint64
	epoch             hlc.Timestamp
}

func (m *Machine) generation() generation {
	return generation{m.ledger.Generation(), m.doubtedIn, m.epoch}
}

func (c Receipts) encode(w *wire.Writer) {
	if c.Encode(w); c.Whole {
		w.Uint(c.beside.number)
		w.Uint(c.beside.doubtedIn)
		w.Stamp(c.beside.epoch)
	}
}

func decodeReceipts(r *wire.Reader) (c Receipts) {
	if c.List = once.DecodeList(r); c.Whole {
		c.beside = generation{r.Uint(), r.Uint(), r.Stamp()}
	}
	return c
}

// Lacking calls done, in a later event, with a list less the receipts that filing again would not keep any longer.
// So a receipt enters the log about once in a window, however often its key is offered.
func (m *Machine) Lacking(store disk.Store, key []byte, list once.List, done func(Receipts)) {
	view, lacking := store.Freeze(), Receipts{once.List{Whole: list.Whole}, m.generation()}
	finish := m.ledger.ListCurrent(view, key, weakerPrefix)
	store.ReadLater(func() {
		held := finish().Rows
		for _, row := range list.Rows {
			if !slices.ContainsFunc(held, row.Equal) {
				lacking.Rows = append(lacking.Rows, row)
			}
		}
		if len(lacking.Rows) == len(list.Rows) {
			lacking.beside = generation{}
		}
	}, func() {
		view.Close()
		done(lacking)
	})
}

// fit reports whether an offer for a key may bring these receipts.
func (c Receipts) fit(key []byte) bool {
	filedBytes := 0
	for _, row := range c.Rows {
		filedBytes += len(key) + len(row.Name) + len(row.Value)
	}
	return c.Whole && filedBytes <= mostFiledBytes
}

// WithReceipts returns an operation from Execute with its key's receipts, or as it was if they are too large.
func WithReceipts(operation, key []byte, receipts Receipts) []byte {
	if !receipts.fit(key) {
		return operation
	}
	r, list := wire.NewReader(operation), wire.Writer{}
	_, _ = r.Byte(), decodeBarrier(r)
	before := operation[:len(operation)-r.Remaining()]
	decodeReceipts(r)
	receipts.encode(&list)
	return slices.Concat(before, list.Bytes, r.Rest())
}

func (m *Machine) keep(key []byte, receipts Receipts) {
	// If the ledger has aged or gone back since the list was made, what that left out may be lost, or be forgotten too soon.
	if receipts.beside != (generation{}) && receipts.beside != m.generation() {
		receipts = Receipts{}
	}
	if !receipts.Whole {
		m.ledger.Remember(key, weakerPrefix, nil)
	}
	for _, row := range receipts.Rows {
		m.ledger.Remember(key, slices.Concat(weakerPrefix, row.Name), row.Value)
		m.effort.AddRow(len(key) + len(row.Name) + len(row.Value))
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
