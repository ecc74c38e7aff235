package aside

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/agreed"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
	"github.com/quayside/tidemark/internal/storage/table"
)

func newCache() *table.Cache { return table.NewCache(16<<20, table.Secrets{}, nil) }

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func resumed(t *testing.T, region hlc.Region, cache *table.Cache, store *memory.Store) *regional.Machine {
	m := regional.New(region, cache, time.Minute)
	must(t, m.Restore(disk.Space{Reader: store}, nil))
	m.Apply(regional.Resume(0, 0))
	opened, _ := m.Gaps()
	m.Apply(regional.CloseGaps(opened, hlc.Vector{}))
	return m
}

// receiveSpan gives a machine an origin's whole stream, which sets one key, as a span.
func receiveSpan(t *testing.T, into *regional.Machine, origin hlc.Region, key string, target hlc.Timestamp) {
	store := memory.New()
	sender := resumed(t, origin, newCache(), store)
	epoch := sender.Closed()[origin]
	opening, _ := sender.ReadBatch(origin, regional.Position{}, 0, epoch, 1)
	into.Apply(regional.Receive(opening))

	set, err := command.Parse([][]byte{[]byte("SET"), []byte(key), []byte("value")})
	if err != nil {
		t.Fatal(err)
	}
	sender.Apply(regional.Write(&command.Request{Command: set, Level: command.Eventual}, version.Newest))
	view := store.Freeze()
	defer view.Close()
	merge := sender.BeginMerge(view, epoch, target, 1<<20, 100)
	merge.Step(1 << 20)
	into.Apply(regional.ReceiveSpan(&regional.SpanPart{Span: merge.Span, Content: merge.Content}))
}

func TestACopyThatWasFoldingListsTheKeysInItsSpans(t *testing.T) {
	const target = 1000
	cache := newCache()
	s := &shardCopy{changed: map[string]bool{}, agreed: agreed.New(cache, time.Minute)}
	cache.OnChange = func(key []byte) { s.changed[string(key)] = true }
	must(t, s.agreed.Restore(disk.Space{Reader: memory.New()}, nil))
	s.regional = resumed(t, 2, cache, memory.New())
	receiveSpan(t, s.regional, 0, "first", target)
	receiveSpan(t, s.regional, 1, "second", target)
	s.regional.Apply(regional.Cover(target, hlc.Vector{target, target}))
	if !s.regional.Folding() {
		t.Fatal("nothing was switched on")
	}

	var listed []string
	for key := range s.keys() {
		listed = append(listed, string(key))
	}
	if !slices.Equal(listed, []string{"first", "second"}) {
		t.Errorf("the copy lists %q", listed)
	}
}

func write(t *testing.T, m *regional.Machine, lines ...string) {
	for _, line := range lines {
		parsed, err := command.Parse(bytes.Fields([]byte(line)))
		if err != nil {
			t.Fatal(err)
		}
		m.Apply(regional.Write(&command.Request{Command: parsed, Level: command.Eventual}, version.Newest))
	}
}

func TestWhatHasExpiredOnlyInTheCopyIsListed(t *testing.T) {
	for _, history := range [][]string{
		{"SET k old", "SET k new EX 1"}, {"SET k old", "EXPIRE k 1"},
		{"HSET k role admin", "HSET k role guest", "EXPIRE k 1"}, {"SADD k ann", "EXPIRE k 1"},
	} {
		cache, key := newCache(), []byte("k")
		s := &shardCopy{agreed: agreed.New(cache, time.Minute), regional: resumed(t, 0, cache, memory.New())}
		must(t, s.agreed.Restore(disk.Space{Reader: memory.New()}, nil))
		s.regional.UseVersion(version.Fourth) // leases_test.go has the same for leases
		write(t, s.regional, history[0])
		kept, through := partsOf(s.regional.Record(key))[0], s.regional.LastWrite(0)
		write(t, s.regional, history[1:]...)
		record := s.regional.Record(key)
		record.Merge([]cell.Part{{Cell: record.Deadline().Advanced(cell.Lapsed)}}, hlc.Vector{})
		arrivals := func(heldCell) arrivalTest {
			return func(_ cell.Origin, stamp hlc.Timestamp) bool { return stamp <= through }
		}
		listed := false
		for _, held := range s.cells(key) {
			if found := judgeInKey(held, kept.Cell, 0, arrivals); held.Name == kept.Name {
				listed = found != nothingLacking && newLine(held, kept.Cell, found).Copy == nil
			}
			want := nothingLacking
			_, timedAt := held.Cell.Deadline().Author() // a plain cell's deadline is a write to it too
			if held.Cell.LiveAfter(through) || held.Cell.Live() && timedAt > through {
				want = lackingOrExpired
			}
			if found := judgeInKey(held, cell.Cell{}, through, arrivals); found != want {
				t.Errorf("after %q, a cell that neither side shows gets %d, want %d", history, found, want)
			}
		}
		if !listed {
			t.Errorf("after %q, the key is not listed as gone", history)
		}
	}
}
