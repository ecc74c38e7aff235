package regional

import (
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/once"
)

// A key's receipts go to the agreed state with each offer, and return with a publication that brings an orphan, which then needs
// no mark. A list that is whole must have the id of every write in the cells beside it, or a repeat would take effect again.
// It must have no other, or a repeat of a destroyed write would be answered and not applied. In any doubt it is not whole.

// listReceipts calls done, at once or in a later event, with the receipts that the ledger has for a key.
func (d *data) listReceipts(store disk.Store, key []byte, done func(once.List)) {
	if !d.ledger.MayList(key) {
		done(once.List{Whole: true})
		return
	}
	view, aged := store.Freeze(), d.aged
	finish := d.ledger.List(view, key, nil)
	var found once.List
	store.ReadLater(func() { found = finish() }, func() {
		view.Close()
		list := once.List{Whole: found.Whole}
		for _, row := range found.Rows {
			if f, _ := decodeFiled(row.Value); f.until > aged { // file wrote it
				list.Whole = list.Whole && !f.doubtful() // as a mark is too
				list.Rows = append(list.Rows, once.Row{Name: row.Name, Value: f.reply})
			}
		}
		done(list)
	})
}

// fileReturned files the receipts of a publication that has just entered a table. They bear its place in its
// stream, since a copy must take them with it. An id that the ledger is sure of is left as it is.
func (d *data) fileReturned(in *once.Ledger, via hlc.Region, stamp hlc.Timestamp, key []byte, returned once.List) {
	for _, row := range returned.Rows {
		held, found := in.Recall(key, row.Name)
		if f, _ := decodeFiled(held); !found || f.doubtful() {
			d.file(in, key, row.Name, filed{stamp, via, d.aged + d.onceWindow, row.Value})
		}
	}
}
