package regional

import (
	"bytes"
	"slices"

	"github.com/quayside/tidemark/internal/core/transfer"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/once"
)

// foresight is how far a merge straight into the table has come in taking its source's ids as doubtful. Its rows stay
// if it is given up, so it takes no row from a checkpoint until the ledger has every id of that checkpoint.
//
// The ids are taken in passes, each in the order of their names. One that is interrupted goes on from a later checkpoint,
// and so misses the ids of some of the writes since the earlier one. But it has those of all the writes that each of its
// checkpoints had revealed, so the next pass asks only for the rest. Rows wait for a pass that had their checkpoint alone.
type foresight struct {
	// next is the name at which the pass goes on, and says what it asks for. It is empty once rows may come.
	next []byte
	// begun means that the pass has taken a page, and mixed that it has done so from a checkpoint before the latest.
	begun, mixed bool
	// The ledger has the ids of the writes up to taken, and by the end of the pass will have those up to sought.
	// Latest is what the latest checkpoint had revealed.
	taken, sought, latest hlc.Vector
}

func (f *foresight) encode(w *wire.Writer) {
	w.Blob(f.next)
	w.Bool(f.begun)
	w.Bool(f.mixed)
	w.Vector(f.taken)
	w.Vector(f.sought)
	w.Vector(f.latest)
}

func decodeForesight(r *wire.Reader) foresight {
	return foresight{bytes.Clone(r.Blob()), r.Bool(), r.Bool(), r.Vector(), r.Vector(), r.Vector()}
}

// turnTo notes that pages will now come from a checkpoint that has revealed so much.
func (f *foresight) turnTo(revealed hlc.Vector) {
	if f.latest = revealed; f.begun {
		f.mixed, f.sought = true, f.sought.Meet(revealed)
	} else {
		f.beginPass()
	}
}

func (f *foresight) beginPass() {
	f.next, f.sought = idsAfter(f.taken), f.latest
}

// advance notes a page that has been taken, after which the pass goes on at next, or ends if that is empty.
func (f *foresight) advance(next []byte) {
	if f.next, f.begun = bytes.Clone(next), len(next) > 0; f.begun {
		return
	}
	if f.taken = f.taken.Join(f.sought); f.mixed {
		f.mixed = false
		f.beginPass()
	}
}

// ForeseeFrom returns the name from which the copy under way needs ids before it may take any more rows, if it does.
func (r *repair) ForeseeFrom() (from []byte, needed bool) {
	from = r.copy.foresight.next
	return from, r.merging() && !r.copy.hasAllKeys() && len(from) > 0
}

// ForeseeIDs encodes the command that takes, as doubtful, the page of ids that begins where ForeseeFrom says.
func ForeseeIDs(id uint64, page transfer.Page) []byte {
	w := wire.Writer{Bytes: []byte{foreseeIDsCommand}}
	w.Uint(id)
	w.Blob(page.From)
	w.Blob(page.Rows)
	w.Blob(page.Next)
	return w.Bytes
}

func (r *repair) applyForeseeIDs(id uint64, from, rows, next []byte) Outcome {
	due, needed := r.ForeseeFrom()
	if id != r.copy.id || !needed || !bytes.Equal(from, due) {
		return refused
	}
	transfer.EachRow(rows, func(name, row []byte) {
		_, id := splitIDsAfter(name)
		r.importReceipt(id, row, false)
	})
	if r.copy.foresight.advance(next); len(r.copy.next) == 0 {
		r.copy.next = []byte{keyRows} // no row has come, but there is now something that another transfer should continue
	}
	return Outcome{}
}

// idsAfter returns the prefix under which a source lists the ids that a ledger may lack if it has those of the writes up to taken.
func idsAfter(taken hlc.Vector) []byte {
	w := wire.Writer{Bytes: []byte{foreseenRows}}
	w.Vector(taken)
	return w.Bytes
}

func splitIDsAfter(name []byte) (taken hlc.Vector, id []byte) {
	r := wire.NewReader(name)
	r.Byte()
	return r.Vector(), r.Rest()
}

// ForCopy turns a frozen checkpoint of the machine into what a copy reads: the table's rows, and then the ledger's under
// names that are the same in every checkpoint of every region. The lists of idsAfter lie beyond, for whoever names one.
func ForCopy(machine transfer.Frozen) transfer.Frozen {
	h, _ := decodeHeader(machine.Header) // the caller's own checkpoint wrote it
	space := disk.Space{Reader: machine.View, Prefix: machine.Prefix}.Sub(copyName(h.tableNumber)...)
	// Such a merge may have confirmed the ids of strays, which the source's streams do not count until it ends.
	confirming := h.copy.hasAllKeys() && !h.copy.staging.active
	machine.Scan = func(from []byte, visit func(name, row []byte) bool) {
		switch {
		case len(from) == 0 || from[0] <= ledgerRows:
			scanKeysAndIDs(space, from, visit)
		case from[0] == foreseenRows:
			scanIDsAfter(space, from, confirming, visit)
		}
	}
	return machine
}

func scanKeysAndIDs(space disk.Space, from []byte, visit func(name, row []byte) bool) {
	going := true
	fromID, amongIDs := bytes.CutPrefix(from, firstID())
	if !amongIDs {
		fromID = nil
		space.Scan(disk.Span{Start: space.Key(from), End: space.Key(firstID())}, disk.Ascending, func(rowKey, row []byte) bool {
			going = visit(rowKey[len(space.Prefix):], row)
			return going
		})
	}
	if going {
		once.Scan(space.Sub(ledgerRows), fromID, func(name, row []byte) bool { return visit(slices.Concat(firstID(), name), row) })
	}
}

// scanIDsAfter lists every id if all is set. It always lists one that is doubtful, and a mark, which may be of no write in any stream.
func scanIDsAfter(space disk.Space, from []byte, all bool, visit func(name, row []byte) bool) {
	// To list an id again does no harm, and bounds what must be read to fill a page.
	const mostSkipped = 255
	taken, fromID := splitIDsAfter(from)
	prefix, skipped := idsAfter(taken), 0
	once.Scan(space.Sub(ledgerRows), fromID, func(name, row []byte) bool {
		if f, _ := decodeFiled(row); !all && !f.doubtful() && f.stamp <= taken[f.via] && skipped < mostSkipped { // file wrote it
			skipped++
			return true
		}
		skipped = 0
		return visit(slices.Concat(prefix, name), row)
	})
}
