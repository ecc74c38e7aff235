package table

import "github.com/quayside/tidemark/internal/storage/disk"

// hotRowsAfterBytes is how much must have changed before a table spends the memory of hotRows.
const hotRowsAfterBytes = 128 << 10

// hotRows says where some rows were last put in the next checkpoint, so that one which changes often is there once.
// Every change to a row passes through its slot, so a slot that names the row names its latest change.
type hotRows [8 << 10]struct {
	tag   uint32 // zero if the slot is empty
	place disk.Place
}

// write returns the size of the change that it has overwritten, if any.
func (h *hotRows) write(changes *disk.Batch, hashed uint64, rowKey, row []byte) (overwritten int) {
	slot := &h[hashed%uint64(len(h))]
	tag := uint32(hashed>>32) | 1
	if len(row) == 0 {
		changes.Delete(rowKey)
		slot.tag = 0
		return 0
	}
	if slot.tag == tag {
		overwritten = changes.Overwrite(slot.place, rowKey, row)
	}
	if overwritten == 0 {
		slot.tag = tag
		slot.place = changes.PutPlaced(rowKey, row)
	}
	return overwritten
}
