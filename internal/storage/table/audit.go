package table

import (
	"fmt"
	"slices"

	"github.com/quayside/tidemark/internal/model/keytype"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// Audit returns an error for the first key whose totals or score rows are not those that its cells give.
// Writes keep both up to date by differences, so one mistake would last. It reads every row, and is for the simulator.
func (s Stored) Audit() (err error) {
	var key *keyAudit
	s.Scan(s.Span(), disk.Ascending, func(rowKey, row []byte) bool {
		of, name := splitRowName(rowKey[len(s.Prefix):])
		if key == nil || key.name != string(of) {
			if err = key.finish(); err != nil {
				return false
			}
			key = &keyAudit{name: string(of)}
		}
		key.add(name, row)
		return true
	})
	if err != nil {
		return err
	}
	return key.finish()
}

// keyAudit takes one key's rows in their order, which is the head, the elements and then the scores.
type keyAudit struct {
	name            string
	stored, counted head
	// scores has the names of the score rows, and owed those that the members call for.
	scores, owed []string
}

func (a *keyAudit) add(name string, row []byte) {
	switch {
	case name == "":
		a.stored.load(row)
		a.counted.cover = a.stored.cover
	case isScoreRow(name):
		a.scores = append(a.scores, name)
	default:
		element := decodeElement(row)
		a.counted.elementCount++
		a.counted.countShown(name, &element, 1)
		if shown := element.Shown(&a.stored.cover.From); CollectionOf(name) == keytype.SortedSet && shown.Live() {
			a.owed = append(a.owed, scoreNameOf(name, shown))
		}
	}
}

func (a *keyAudit) finish() error {
	if a == nil {
		return nil
	}
	if stored, counted := a.stored.totals(), a.counted.totals(); stored != counted {
		return fmt.Errorf("%q has the totals %+v, but its cells give %+v", a.name, stored, counted)
	}
	if slices.Sort(a.owed); !slices.Equal(a.scores, a.owed) {
		return fmt.Errorf("%q has the score rows %q, but its members give %q", a.name, a.scores, a.owed)
	}
	return nil
}

type totals struct {
	Elements, Hidden, Unleased                    int
	Live                                          [keytype.Count]int32
	LiveBytes, DeadBytes, BulkyBytes, HiddenBytes int
}

func (h *head) totals() totals {
	return totals{h.elementCount, h.hidden, h.unleased, h.live, h.liveBytes, h.deadBytes, h.bulkyBytes, h.hiddenBytes}
}
