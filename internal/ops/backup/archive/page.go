package archive

import (
	"strconv"
	"time"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
)

// Item is one live cell: a key's plain value, a hash's field or a Redis stream's entry. From format 2 on, it may
// instead be the deadline of a key that has such cells.
type Item struct {
	Key   []byte
	Name  []byte // as in cell.Part
	Value []byte
}

// deadlineName is that of no cell.
const deadlineName = "@"

// DeadlineItem returns the item for a key's deadline. Its value is the milliseconds from 1970, rounded up, in decimal.
func DeadlineItem(key []byte, at hlc.Timestamp) Item {
	return Item{Key: key, Name: []byte(deadlineName), Value: strconv.AppendUint(nil, uint64(at+999)/1000, 10)}
}

// IsDeadline reports whether the item is from DeadlineItem.
func (i Item) IsDeadline() bool { return string(i.Name) == deadlineName }

// Postponed returns a deadline that is later by a delay, and any other item as it is.
func (i Item) Postponed(delay time.Duration) Item {
	if !i.IsDeadline() {
		return i
	}
	if milliseconds, err := strconv.ParseUint(string(i.Value), 10, 63); err == nil { // a node refuses any other
		i.Value = strconv.AppendUint(nil, milliseconds+uint64(delay.Milliseconds()), 10)
	}
	return i
}

// Page is a run of encoded items. It is the same on the wire and in a file.
type Page []byte

// Append returns the page with an item added.
func (p Page) Append(item Item) Page {
	w := wire.Writer{Bytes: p}
	w.Blob(item.Key)
	w.Blob(item.Name)
	w.Blob(item.Value)
	return w.Bytes
}

// Items decodes the page. The items share its memory.
func (p Page) Items() (items []Item, err error) {
	items, _, err = p.Cut(len(p))
	return items, err
}

func (p Page) each(visit func(Item)) error {
	r := wire.NewReader(p)
	for r.More() {
		visit(decodeItem(r))
	}
	return r.Err()
}

func decodeItem(r *wire.Reader) Item { return Item{r.Blob(), r.Blob(), r.Blob()} }

// Cut decodes at most count items, and returns the rest of the page.
func (p Page) Cut(count int) (items []Item, rest Page, err error) {
	r := wire.NewReader(p)
	for r.More() && len(items) < count {
		items = append(items, decodeItem(r))
	}
	return items, r.Rest(), r.Err()
}
