package service

import (
	"bytes"
	"fmt"
	"maps"
	"testing"

	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/ops/backup/archive"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
	"github.com/quayside/tidemark/internal/storage/table"
)

func openTable(store *memory.Store) *table.Table {
	return table.Open(disk.Space{Reader: store, Prefix: []byte("t")}, table.NewCache(1<<20, table.Secrets{}, nil))
}

// leasedWrites returns what some commands write. The first runs at 10 ms, and each of the others 10 ms later. One that
// begins with "eu" runs there, and the rest in us. The two regions hear nothing of each other.
func leasedWrites(t *testing.T, key []byte, lines []string) (writes []cell.Delta) {
	regions := [...]*table.Table{openTable(memory.New()), openTable(memory.New())}
	for index, line := range lines {
		by := cell.Author{Stamp: hlc.Timestamp(index+1) * 10_000}
		words, abroad := bytes.CutPrefix([]byte(line), []byte("eu "))
		if abroad {
			by.Origin = 1
		}
		parsed, err := command.Parse(bytes.Fields(words))
		if err != nil {
			t.Fatal(err)
		}
		record, writer := regions[by.Origin].Record(key), evaluate.Writer{Version: version.Leases}
		commit := func(parts []cell.Part) {
			writes = append(writes, cell.Delta{Key: key, Parts: parts})
			record.Merge(parts, hlc.Vector{})
		}
		commit(evaluate.Mark(record, by.Stamp))
		parts, _ := writer.Write(record, &parsed, by)
		commit(parts)
	}
	return writes
}

func TestABackupHasWhatLeasesShow(t *testing.T) {
	key := []byte("k")
	for name, test := range map[string]struct {
		lines []string
		want  map[string]string
		// deadline is in milliseconds.
		deadline hlc.Timestamp
	}{
		"an expired hash":     {lines: []string{"HSET k a 1", "PEXPIREAT k 25", "PERSIST k"}},
		"an expired value":    {lines: []string{"SET k v PXAT 15", "PERSIST k"}},
		"a value with a time": {lines: []string{"SET k v PXAT 900"}, want: map[string]string{"": "v"}, deadline: 900},
		"a hash's next life": {
			lines: []string{"HSET k a 1", "PEXPIREAT k 25", "HSET k b 2", "PEXPIREAT k 900"},
			want:  map[string]string{"fb": "2"}, deadline: 900,
		},
		"a count's next life": {lines: []string{"INCRBY k 5", "PEXPIREAT k 25", "INCR k"}, want: map[string]string{"": "1"}},
		"a last life that another region extended": {
			lines: []string{"HSET k a 1", "PEXPIREAT k 45", "eu HSET k c 3", "eu PEXPIREAT k 900", "HSET k b 2"},
			want:  map[string]string{"fa": "1", "fb": "2", "fc": "3"}, deadline: 900,
		},
		"a key in parts, of which one has no deadline": {
			lines: []string{"HSET k a 1", "PEXPIREAT k 900", "eu SET k v PXAT 800", "eu DEL k", "eu HSET k b 2"},
			want:  map[string]string{"fa": "1", "fb": "2"},
		},
	} {
		want := map[string]string{}
		for name, value := range test.want {
			want[table.Place(key, name)] = value
		}
		if test.deadline != 0 {
			item := archive.DeadlineItem(key, test.deadline*1000)
			want[table.Place(key, string(item.Name))] = string(item.Value)
		}
		writes := leasedWrites(t, key, test.lines)
		for saved := range len(writes) + 1 {
			store := memory.New()
			live := openTable(store)
			for _, write := range writes[:saved] {
				live.Record(key).Merge(write.Parts, hlc.Vector{9})
			}
			save(live, store)
			frozen := newSnapshot(live.Stored(), writes[saved:], true)
			where := fmt.Sprintf("%s, with %d writes saved", name, saved)
			for _, pageBytes := range []int{1, 1000} {
				if got := readAll(t, frozen, pageBytes); !maps.Equal(got, want) {
					t.Errorf("%s: the pages have %q, want %q", where, got, want)
				}
			}
			for _, name := range []string{"", "fa", "fb"} {
				var w wire.Writer
				frozen.encodeCells(&w, []archive.Item{{Key: key, Name: []byte(name)}})
				found := cell.Decode(wire.NewReader(w.Bytes))
				if value, shown := test.want[name]; found.Live() != shown || string(found.Value()) != value {
					t.Errorf("%s: a lookup of %q finds %q", where, name, found.Value())
				}
			}
		}
	}
}
