package service

import (
	"testing"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/ops/backup/archive"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
	"github.com/quayside/tidemark/internal/storage/table"
)

func TestALookupFindsLiveOnlyWhatAReaderWould(t *testing.T) {
	var none cell.Cell
	first := cell.Author{Stamp: 1}
	value, running := none.Set(first, []byte("v")), none.Expiring(first, 5)
	lapsed := cell.Part{Cell: running.Lapse()}
	for name, test := range map[string]struct {
		writes []cell.Part
		live   bool
	}{
		"a value that has expired":       {writes: []cell.Part{{Cell: value}, lapsed}},
		"a count that has expired":       {writes: []cell.Part{{Cell: none.Add(first, 7)}, lapsed}},
		"a field that has expired":       {writes: []cell.Part{{Name: "fa", Cell: value}, lapsed}},
		"a field with time left":         {writes: []cell.Part{{Name: "fa", Cell: value}, {Cell: running}}, live: true},
		"a field whose key has outlived": {writes: []cell.Part{{Name: "fa", Cell: value}, lapsed, {Name: "fb", Cell: none.Set(cell.Author{Stamp: 9, Origin: 1}, nil)}}, live: true},
	} {
		for saved := range len(test.writes) + 1 {
			key, endless, store := []byte("k"), []byte("l"), memory.New()
			live := table.Open(disk.Space{Reader: store, Prefix: []byte("t")}, table.NewCache(1<<20, table.Secrets{}, nil))
			live.Record(endless).Merge([]cell.Part{{Cell: value}}, hlc.Vector{9})
			var later []cell.Delta
			for index, write := range test.writes {
				if index < saved {
					live.Record(key).Merge([]cell.Part{write}, hlc.Vector{9})
				} else {
					later = append(later, cell.Delta{Key: key, Parts: []cell.Part{write}})
				}
			}
			save(live, store)
			var w wire.Writer
			newSnapshot(live.Stored(), later, true).encodeCells(&w, []archive.Item{{Key: key, Name: []byte(test.writes[0].Name)}, {Key: endless}})
			r := wire.NewReader(w.Bytes)
			found, next := cell.Decode(r), cell.Decode(r)
			if found.Live() != test.live || !found.Includes(test.writes[0].Cell) || !next.Live() {
				t.Errorf("%s, with %d writes saved: found %+v, and then %+v", name, saved, found, next)
			}
		}
	}
}
