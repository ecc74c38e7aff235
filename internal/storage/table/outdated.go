package table

import (
	"bytes"

	"github.com/quayside/tidemark/internal/model/cell"
)

// placedCell is a copy of a stored cell.
type placedCell struct {
	place string
	cell.Cell
}

// OutdatedBy looks at a page of the cells from a place on. It returns the keys in which one of them holds a value and
// lacks some write that the other table has. Next is where the following page begins, or empty after the last.
func (s Stored) OutdatedBy(other Stored, from string) (keys [][]byte, next string) {
	page, next := s.valuesFrom(from)
	for len(page) > 0 {
		page = other.visitNear(page, func(key []byte, ours, theirs cell.Cell) {
			if !ours.Includes(theirs) && (len(keys) == 0 || !bytes.Equal(key, keys[len(keys)-1])) {
				keys = append(keys, bytes.Clone(key))
			}
		})
	}
	return keys, next
}

func (s Stored) valuesFrom(from string) (page []placedCell, next string) {
	const pageEffort = 1024 * rowEffort
	effort := 0
	s.Cells(from, func(key []byte, part cell.Part) bool {
		place := Place(key, part.Name)
		if effort >= pageEffort {
			next = place
			return false
		}
		effort += rowEffort + part.Cell.Size()
		if !part.Cell.IsZero() && !part.Cell.Tombstone() {
			page = append(page, placedCell{place, part.Cell.Clone()})
		}
		return true
	})
	return page, next
}

// visitNear meets the first of some cells with its own, and as many more as lie close together. It returns the rest.
func (s Stored) visitNear(wanted []placedCell, visit func(key []byte, given, own cell.Cell)) (rest []placedCell) {
	passed := 0
	s.Cells(wanted[0].place, func(key []byte, part cell.Part) bool {
		place := Place(key, part.Name)
		for len(wanted) > 0 && wanted[0].place <= place {
			if wanted[0].place == place {
				visit(key, wanted[0].Cell, part.Cell)
			}
			wanted, passed = wanted[1:], 0
		}
		if passed += rowEffort + part.Cell.Size(); passed > mostPassedBytes {
			rest = wanted
		}
		return rest == nil && len(wanted) > 0
	})
	return rest
}
