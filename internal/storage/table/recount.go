package table

import (
	"slices"
	"strings"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// recountShown brings a record's totals, score rows and survey to what a new cover shows.
//
// Under one that hides no less, what is wholly hidden stays so, and only the shown elements need be looked at.
// So a write that fills an expired key looks at none.
func (r *Record) recountShown(next cell.Cover) {
	reveals := false
	for origin, from := range next.From {
		reveals = reveals || from < r.cover.From[origin]
	}
	recounted := head{hiding: hiding{cover: next}}
	if !reveals {
		recounted.hidden, recounted.hiddenBytes, recounted.deadBytes = r.hidden, r.hiddenBytes, r.deadBytes
	}
	previous, surveyed := r.cover, r.surveyIfDue()
	var moved []cell.Part
	members := 0
	count := func(part cell.Part) bool {
		if !reveals && !showing(&part.Cell, &previous.From) {
			return true
		}
		if !reveals && part.Cell.Hides(&previous.From) {
			recounted.hidden--
		}
		recounted.countShown(part.Name, &part.Cell, 1)
		member := strings.HasPrefix(part.Name, SortedMembers)
		if (member || surveyed != nil) && !previous.SortsCellAlike(&next, &part.Cell) {
			if len(moved) == manyNames {
				moved = slices.Grow(moved, r.LiveElements())
			}
			moved = append(moved, cell.Part{Name: strings.Clone(part.Name), Cell: part.Cell})
			if member {
				members++
			}
		}
		return true
	}
	switch rules := r.table.rules; {
	case reveals:
		r.Scan(firstName, scoreRows, disk.Ascending, count)
	case r.LiveElements() > 0:
		r.ScanShown(firstName, scoreRows, count)
	case rules != nil && *rules < version.Sixth: // where an entry ends is part of the format
		r.handled += r.effortToScan()
	}
	r.hiding = recounted.hiding
	r.live = recounted.live
	r.liveBytes = recounted.liveBytes
	r.deadBytes = recounted.deadBytes
	r.bulkyBytes = recounted.bulkyBytes
	r.redisStream.liveFrom = 0

	r.cacheRescored()
	if members >= manyNames {
		r.rescored = make([]rescoredRow, 0, members)
	}
	for index := range moved {
		part := &moved[index]
		if surveyed != nil {
			surveyed.note(part.Name, &part.Cell, &part.Cell, &next.From)
		}
		if strings.HasPrefix(part.Name, SortedMembers) {
			r.rescore(part.Name, part.Cell.Shown(&previous.From), part.Cell.Shown(&next.From))
		}
	}
	r.cacheRescored()
}
