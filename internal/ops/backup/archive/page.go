package archive

import "github.com/quayside/tidemark/internal/model/wire"

// Item is one live cell: a key's plain value, a cart's field or a thread's entry.
type Item struct {
	Key   []byte
	Name  []byte // as in cell.Part
	Value []byte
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

// Cut decodes at most count items, and returns the rest of the page.
func (p Page) Cut(count int) (items []Item, rest Page, err error) {
	r := wire.NewReader(p)
	for r.More() && len(items) < count {
		items = append(items, Item{r.Blob(), r.Blob(), r.Blob()})
	}
	return items, r.Rest(), r.Err()
}
