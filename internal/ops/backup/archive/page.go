package archive

import (
	"bytes"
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
// From format 4 on, a key that goes in parts has one for each, with spaces between them, and zero for a last part that has none.
func DeadlineItem(key []byte, ends ...hlc.Timestamp) Item {
	words := make([][]byte, len(ends))
	for index, at := range ends {
		if at == hlc.Never {
			at = 0
		}
		words[index] = strconv.AppendUint(nil, uint64(at+999)/1000, 10)
	}
	return Item{Key: key, Name: []byte(deadlineName), Value: bytes.Join(words, []byte(" "))}
}

// IsDeadline reports whether the item is from DeadlineItem.
func (i Item) IsDeadline() bool { return string(i.Name) == deadlineName }

// InParts reports whether it is that, and has several.
func (i Item) InParts() bool { return i.IsDeadline() && bytes.Contains(i.Value, []byte(" ")) }

// laterPart comes before a cell's name once for each part of its key that goes sooner.
const laterPart = ">"

// OfPart returns a cell's item as one of a part of its key. They are numbered from zero, in the order in which they go.
func (i Item) OfPart(number int) Item {
	i.Name = append(bytes.Repeat([]byte(laterPart), number), i.Name...)
	return i
}

// Part is the reverse of OfPart.
func (i Item) Part() (_ Item, number int) {
	name := bytes.TrimLeft(i.Name, laterPart)
	number, i.Name = len(i.Name)-len(name), name
	return i, number
}

// Postponed returns a deadline that is later by a delay, and any other item as it is.
func (i Item) Postponed(delay time.Duration) Item {
	if !i.IsDeadline() {
		return i
	}
	words := bytes.Split(i.Value, []byte(" "))
	for index, word := range words {
		if milliseconds, err := strconv.ParseUint(string(word), 10, 63); err == nil && milliseconds != 0 { // a node refuses any other
			words[index] = strconv.AppendUint(nil, milliseconds+uint64(delay.Milliseconds()), 10)
		}
	}
	i.Value = bytes.Join(words, []byte(" "))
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
