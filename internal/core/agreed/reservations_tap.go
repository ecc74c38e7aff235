package agreed

import (
	"cmp"
	"errors"
	"slices"

	"github.com/quayside/tidemark/internal/core/transfer"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/reservation"
	"github.com/quayside/tidemark/internal/storage/table"
)

// A backup reads counts from a region's table, which trails the agreed state by a different time for each key.
// To get each key's rows as of its count, the backup:
//
//  1. opens a tap, and takes an image of the rows;
//  2. chooses a cut that includes every strong write made so far, and so all that the image shows;
//  3. waits until this machine has every write in the cut, and closes the tap;
//  4. adds to the image each key's tapped changes, as far as its cell in the cut includes the one that they left.

var (
	errTapFull   = errors.New("too many reservations changed while the backup began")
	errTapBroken = errors.New("the strong log was replaced or recovered while the backup began")
)

// ReservationTap collects changes to rows. Once it is closed, it may be used outside the core.
type ReservationTap struct {
	changes   []rowChange
	bytesLeft int
	err       error
}

type rowChange struct {
	name  string
	row   reservation.Row
	count cell.Cell // the key's plain cell, after the command
}

// OpenTap starts to collect changes, up to about maxBytes.
func (m *Machine) OpenTap(maxBytes int) *ReservationTap {
	tap := &ReservationTap{bytesLeft: maxBytes}
	m.taps = append(m.taps, tap)
	m.book.OnChange = func(name []byte, row reservation.Row) {
		m.changes = append(m.changes, rowChange{name: string(name), row: row})
	}
	return tap
}

// CloseTap ends a tap. It fails if the tap has missed a change, as one has that this state does not know.
func (m *Machine) CloseTap(tap *ReservationTap) error {
	index := slices.Index(m.taps, tap)
	if index < 0 {
		return errTapBroken
	}
	m.taps = slices.Delete(m.taps, index, index+1)
	if len(m.taps) == 0 {
		m.dropTaps()
	}
	return tap.err
}

func (m *Machine) dropTaps() {
	m.taps = nil
	m.book.OnChange = nil
}

// tapChanges ends a command on a key.
func (m *Machine) tapChanges(record *table.Record) {
	if len(m.changes) == 0 {
		return
	}
	const changeBytes = 128
	count := record.Cell("").Clone()
	size := count.Size()
	for index := range m.changes {
		m.changes[index].count = count
		size += changeBytes + len(m.changes[index].name)
	}
	for _, tap := range m.taps {
		tap.bytesLeft -= size
		if tap.bytesLeft < 0 {
			tap.changes = nil
			tap.err = errTapFull
			continue
		}
		tap.changes = append(tap.changes, m.changes...)
	}
	m.changes = nil
}

// Amend is step 4. It gets each key's plain cell in the cut from countOf.
func (t *ReservationTap) Amend(image *ReservationImage, countOf func(key []byte) cell.Cell) {
	type progress struct {
		count   cell.Cell
		stopped bool
	}
	keys := map[string]*progress{}
	for _, change := range t.changes {
		key, _ := reservation.SplitName([]byte(change.name))
		own := keys[string(key)]
		if own == nil {
			own = &progress{count: countOf(key)}
			keys[string(key)] = own
		}
		own.stopped = own.stopped || !own.count.Includes(change.count)
		if !own.stopped {
			image.rows.Amend(change.name, change.row)
		}
	}
}

// ReservationImage is the rows of a frozen copy of the machine. It may be used outside the core.
type ReservationImage struct {
	rows   *reservation.Image
	counts table.Stored
	// These are as in Machine.
	epoch, doubtedAt hlc.Timestamp
}

// ReservationsOf returns the image of a frozen copy. It is valid until that one's view is closed.
func (m *Machine) ReservationsOf(frozen transfer.Frozen) (*ReservationImage, error) {
	copied := New(m.cache, m.onceWindow)
	defer copied.Close()
	if err := copied.Restore(disk.Space{Reader: frozen.View, Prefix: frozen.Prefix}, frozen.Header); err != nil {
		return nil, err
	}
	return &ReservationImage{copied.book.Image(copied.clock), copied.table.Stored(), copied.epoch, copied.doubtedAt}, nil
}

// Export is as in reservation.Image, with countOf as in Amend. A count may be later than the image, but the log
// extends no tally from before its epoch. So whatever the image lacks of those was lost.
func (i *ReservationImage) Export(from string, countOf func(key []byte) cell.Cell, visit func(string, reservation.Row) bool) {
	i.rows.Export(from, func(key []byte) hlc.Timestamp {
		if i.doubtedAt == 0 {
			return 0
		}
		return doubtedThrough(i.doubtedAt, i.counts.Cell(key, ""), countOf(key), cmp.Or(i.epoch, hlc.Never))
	}, visit)
}
