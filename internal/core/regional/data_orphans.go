package regional

import (
	"time"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/storage/once"
)

// An orphan is a weaker write that a strong request put in the agreed state, and whose receipt was then destroyed with every
// copy of its stream. The barrier has two regions hold that stream, so it takes the disks of two. Nothing says what its id
// was. So for one window its region applies no write to that key whose id it does not know, since any could be the repeat.
//
//   - A publication is admitted only once the table has every write in its past that a stream can bring. So a weaker
//     write in it that the table lacks is an orphan, and the publication then carries a mark in place of a receipt.
//   - A mark is filed under the empty id, and so travels, ages and is given up as a receipt is.
//   - A publication streams no other weaker write, which could otherwise outlive its own stream with no mark.
//   - A region that has recovered takes a write with an id only once it has published that key's orphans (see AcrossGaps).

var replyOrphaned = []byte("-UNKNOWN two regions lost their disks, and a write to this key came back without its ONCE id; this attempt did nothing, " +
	"but may be a repeat of that one; read the key to find out, and for the next 20 minutes write it at STRONG or with no id\r\n")

// orphansIn returns the regions that have writes in an agreed cell of which the table's has no trace.
// Up to the horizon that means a deletion whose tombstone is gone.
func (d *data) orphansIn(agreed, held cell.Cell) cell.Origins {
	return agreed.Unseen(held, d.horizon).Without(cell.Strong)
}

// isMark reports whether a name in a ledger is only a region's, with no id.
func isMark(scopedID []byte) bool { return len(scopedID) == 1 }

// markAll files the marks of a publication that has just entered a table.
func (d *data) markAll(in *once.Ledger, key []byte, orphans cell.Origins) {
	for region := range hlc.Region(hlc.Regions) {
		if orphans.Has(cell.Origin(region)) {
			d.mark(in, key, region, d.aged+d.onceWindow)
		}
	}
}

// mark notes that a key has an orphan of an origin's, whose id may be in use until the log has aged so far.
func (d *data) mark(in *once.Ledger, key []byte, origin hlc.Region, until time.Duration) {
	if until > d.markOn(in, key, origin) {
		d.file(in, key, d.scoped(origin, nil), filed{until: until})
	}
	if origin == d.region {
		d.markedUntil = max(d.markedUntil, until)
	}
}

// markOn returns when a key's mark ends, or zero.
func (d *data) markOn(in *once.Ledger, key []byte, origin hlc.Region) (until time.Duration) {
	row, _ := in.Recall(key, d.scoped(origin, nil))
	f, _ := decodeFiled(row) // file wrote it, if it was found
	return f.until
}

// marked reports whether an id that this region does not know may have been used on a key all the same.
func (d *data) marked(key []byte) bool {
	return d.aged < d.markedUntil && d.aged < d.markOn(d.ledger, key, d.region)
}
