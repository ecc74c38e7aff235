package replica

import (
	"bytes"

	"github.com/quayside/tidemark/internal/core/transfer"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/table"
)

// A step of a tableSweep ends after so many cells, or bytes of them.
const cellsInStep, bytesInStep = 4096, 4 << 20

// tableSweep finds the agreed keys that the region lacks. An agreed table may have tens of millions, of which a
// loss leaves few unpublished. So both tables' checkpoints are compared outside the core, and it sees only the keys that differ.
type tableSweep struct {
	// saved means that both logs have had a checkpoint since the sweep began. What a later one adds is published in the usual way.
	saved bool
	// All that comes before place has been published, but for the keys that are lacking. Ended means that nothing comes after.
	place   string
	ended   bool
	lacking [][]byte
}

func (s *resweeper) republishTable() {
	switch {
	case !s.table.saved:
		s.saveBothTables()
	case len(s.table.lacking) > 0:
		s.publishLacking()
	case !s.table.ended:
		s.compareTables()
	default:
		s.orphaned = false
		s.dropped = hlc.Vector{}
	}
}

func (s *resweeper) saveBothTables() {
	s.busy = true
	s.Counters["sweeps of a whole table"]++
	s.strongLog.Freeze(func(agreed transfer.Frozen) {
		agreed.View.Close()
		s.regionalLog.Freeze(func(regional transfer.Frozen) {
			regional.View.Close()
			s.busy = false
			s.table.saved = true
		})
	})
}

func (s *resweeper) compareTables() {
	s.busy = true
	view := s.State.Freeze()
	checkpoint := s.regionalLog.CheckpointIn(view)
	theirs := table.Stored{Space: disk.Space{Reader: view, Prefix: s.agreed.Table().Stored().Prefix}}
	from := s.table.place
	var lacking [][]byte
	var next string
	compare := func() { lacking, next = keysBeyond(theirs, s.regional.ImageOf(checkpoint()).Stored, from) }
	disk.ScanLater(s.State, compare, func() {
		view.Close()
		s.busy = false
		s.table = tableSweep{saved: true, place: next, ended: next == "", lacking: lacking}
	})
}

// keysBeyond takes one step from a place. It returns the keys with a cell that ours does not include, and the next place, if any.
func keysBeyond(theirs, ours table.Stored, from string) (keys [][]byte, next string) {
	cells, size := 0, 0
	theirs.Cells(from, func(key []byte, part cell.Part) bool {
		if cells == cellsInStep || size >= bytesInStep {
			next = table.Place(key, part.Name)
			return false
		}
		cells++
		size += part.Cell.Size()
		listed := len(keys) > 0 && bytes.Equal(key, keys[len(keys)-1])
		if !listed && !ours.Cell(key, part.Name).Includes(part.Cell) {
			keys = append(keys, bytes.Clone(key))
		}
		return true
	})
	return keys, next
}

// publishLacking takes a round's worth of the keys that a step has found.
func (s *resweeper) publishLacking() {
	count := 0
	for effort := 0; count < min(len(s.table.lacking), roundKeys) && effort < table.EntryEffort; count++ {
		effort += s.effortToCompare(s.table.lacking[count])
	}
	s.busy = true
	s.publishAll(s.table.lacking[:count], command.Strong, func(ok bool) {
		s.busy = false
		if ok {
			s.table.lacking = s.table.lacking[count:]
		}
	})
}
