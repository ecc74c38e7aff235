package table

import (
	"testing"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/keyed"
	"github.com/quayside/tidemark/internal/model/keytype"
	"github.com/quayside/tidemark/internal/model/wire"
)

func TestEveryCollectionIsCountedApartAndStored(t *testing.T) {
	for _, collection := range keytype.Collections {
		start, end := Names(collection)
		if start < firstName || end > afterLastName {
			t.Errorf("the names of a %v are outside the bounds of all names", collection)
		}
		var written, loaded head
		written.count(new(keyed.Key), start+"x", new(cell.Cell{}.Set(cell.Author{Stamp: 1}, nil)), 1)
		var w wire.Writer
		written.encode(&w)
		loaded.load(w.Bytes)
		var want [keytype.Count]int32
		want[collection] = 1
		if loaded.live != want {
			t.Errorf("one element of a %v is counted as %v", collection, loaded.live)
		}
	}
}
