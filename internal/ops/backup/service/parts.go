package service

import (
	"bytes"
	"slices"
	"strconv"
	"strings"

	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/ops/backup/archive"
	"github.com/quayside/tidemark/internal/storage/table"
)

// partedKey says when the parts of a key with leases go. It has several only after writes that did not see each other.
type partedKey struct {
	place string
	// ends is in order, and empty if the key shows nothing. Until each, the stamps in from say what is shown.
	ends []hlc.Timestamp
	from []cell.Stamps
}

// partsOf finds those of the key with this plain cell. If there are too many, some in the middle go late, with the last but one.
func (s *snapshot) partsOf(plain placed) *partedKey {
	if s.parted.place == plain.place {
		return &s.parted
	}
	parted := partedKey{place: plain.place}
	for marked := plain.Cell; ; {
		ends := marked.Ends(true)
		s.cells(plain.place, func(found placed) bool {
			inKey := strings.HasPrefix(found.place, plain.place)
			if inKey {
				ends.Add(found.Cell)
			}
			return inKey
		})
		if ends.Last == 0 {
			break
		}
		parted.ends, parted.from = append(parted.ends, ends.First), append(parted.from, marked.Cover().From)
		passed := marked.Merge(cell.Marking(ends.First))
		if ends.First == ends.Last || marked.Includes(passed) {
			parted.ends[len(parted.ends)-1] = ends.Last
			break
		}
		marked = passed
	}
	if extra := len(parted.ends) - cell.MostParts; extra > 0 {
		parted.ends, parted.from = slices.Delete(parted.ends, 1, 1+extra), slices.Delete(parted.from, 2, 2+extra)
	}
	s.parted = parted
	return &s.parted
}

// last returns when the last of what the key shows will go, or zero if it shows nothing.
func (p *partedKey) last() hlc.Timestamp {
	if len(p.ends) == 0 {
		return 0
	}
	return p.ends[len(p.ends)-1]
}

// apart reports whether a reader is to be told of the parts.
func (p *partedKey) apart(asked Parts) bool {
	return len(p.ends) > 1 && (asked == EachPart || (asked == LastingPart && p.last() == hlc.Never))
}

// appendItems adds those of one of the key's cells. A count can itself be in parts, and is then a value and some increments.
// So can a score, unless no floats add up to it exactly. All of it is then in the last part that has any, as a set's member is.
func (p *partedKey) appendItems(page archive.Page, found placed, asked Parts) archive.Page {
	if found.Name == "" {
		page = page.Append(archive.DeadlineItem(found.key, p.ends...))
	}
	var shown []cell.Cell
	for index := range p.from {
		if then := found.Cell.Shown(&p.from[index]); then.Live() {
			shown = append(shown, then)
		}
	}
	item := archive.Item{Key: found.key, Name: []byte(found.Name)}
	scored := strings.HasPrefix(found.Name, table.SortedMembers)
	switch last := len(shown) - 1; {
	case last < 0 || (asked == LastingPart && len(shown) < len(p.from)):
		return page
	case asked == LastingPart:
		item.Value = shown[last].Value()
		return page.Append(item)
	case table.IsMember(found.Name) && !(scored && subtractExactly(shown)):
		item.Value = shown[0].Value()
		return page.Append(item.OfPart(last))
	}
	increment := []byte(evaluate.ImportedIncrement + found.Name)
	for part, then := range shown {
		item.Value = then.Value()
		if part+1 < len(shown) {
			if bytes.Equal(item.Value, shown[part+1].Value()) {
				continue
			}
			if scored {
				item.Value = resp.AppendFloatText(nil, then.Score()-shown[part+1].Score())
			} else if gone, isCount := then.CountBeyond(shown[part+1]); isCount {
				item.Value = gone
				if _, err := strconv.ParseInt(string(gone), 10, 64); err != nil { // as a value it would take no increment
					item.Name = increment
				}
			}
		}
		page = page.Append(item.OfPart(part))
		item.Name = increment
	}
	return page
}

// subtractExactly reports whether each score less the next is a finite float, with nothing rounded away.
func subtractExactly(shown []cell.Cell) bool {
	for index := 1; index < len(shown); index++ {
		whole, rest := shown[index-1].Score(), shown[index].Score()
		if gone := whole - rest; whole-gone != rest || gone+rest != whole {
			return false
		}
	}
	return true
}
