package service

import (
	"errors"
	"slices"
	"strings"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/ops/backup/archive"
	"github.com/quayside/tidemark/internal/storage/table"
)

// MostLookups bounds the items in one LOOKUP.
const MostLookups = 1024

// lookUp answers with the image's extent, and then the cell of each item in turn, until that makes a page.
func (s *Service) lookUp(request Message) (reply Message, err error) {
	items, rest, err := request.Data.Cut(MostLookups)
	if err != nil || len(rest) > 0 {
		return reply, errors.New("the list of cells is malformed or too long")
	}
	err = s.use(idOf(request), func(found *session) error {
		if found.snapshot == nil {
			return errors.New("the backup has no cut yet")
		}
		var w wire.Writer
		found.image.Extent.Encode(&w)
		found.snapshot.encodeCells(&w, items)
		reply.Data = w.Bytes
		return nil
	})
	return reply, err
}

// encodeCells gives whatever has expired as it will be once it is reclaimed, since no reader sees it meanwhile.
func (s *snapshot) encodeCells(w *wire.Writer, items []archive.Item) {
	var plain placed
	gone := false
	for _, item := range items {
		if place := table.Place(item.Key, ""); place != plain.place {
			plain = placed{place: place, stored: s.stored.Cell(item.Key, "")}
			plain.Cell = s.cell(item.Key, "")
			deadline := plain.Cell.Deadline()
			gone = deadline.Pending() && deadline.Phase == cell.Lapsed && s.expires(plain, deadline.At)
		}
		held := s.cell(item.Key, string(item.Name))
		expired := held.Remnant(plain.Cell)
		if gone {
			expired = held.Retract()
		}
		cover := plain.Cell.Cover()
		held.Merge(expired).Shown(&cover.From).Encode(w)
		if len(w.Bytes) >= pageBytes {
			return
		}
	}
}

func (s *snapshot) cell(key []byte, name string) cell.Cell {
	held := s.stored.Cell(key, name)
	index, found := slices.BinarySearchFunc(s.later, table.Place(key, name), func(p placed, place string) int {
		return strings.Compare(p.place, place)
	})
	if found {
		return held.Merge(s.later[index].Cell)
	}
	return held
}
