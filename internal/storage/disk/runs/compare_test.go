package runs

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/pebblestore"
)

// BenchmarkBesidePebble reads the same 400 MB from each store, with 16 MiB of cache, after 20 checkpoints on top of a load.
func BenchmarkBesidePebble(b *testing.B) {
	const items, wideElements, cacheBytes = 200_000, 100_000, 16 << 20
	wide := familyOf([]byte("t0"), "wide")
	member := func(number int) []byte { return fmt.Appendf(slices.Clip(wide), "m%08d", number) }
	for _, name := range []string{"pebble", "runs"} {
		path := b.TempDir()
		pebble, err := pebblestore.Open(path, pebblestore.Options{
			Use: pebblestore.State, Complete: callAll, Fail: panicAt, Logger: slog.New(slog.DiscardHandler), CacheBytes: cacheBytes,
			Family: func(key []byte) int {
				size := testLayout.Table(key)
				if size == 0 {
					return len(key)
				}
				return size + testLayout.Family(key[size:])
			},
		})
		check(b, err)
		var store disk.Store = pebble
		closeStore, settle := pebble.Close, func() {}
		if name == "runs" {
			options := testOptions(vfs.Default, panicAt)
			options.OpenFiles, options.CacheBytes = 1000, cacheBytes
			s, err := open(path, pebble, options, usualTuning)
			check(b, err)
			convertAll(b, s)
			store, closeStore, settle = s, s.Close, func() { mergeAll(b, s, time.Now()) }
		}
		m := shopRows{rand.New(rand.NewPCG(1, 0)), items, make([]byte, 8<<20)}
		rand.NewChaCha8([32]byte{}).Read(m.filler)
		for round := range 21 {
			batch := new(disk.Batch)
			for number := range wideElements {
				if round == 0 || m.IntN(100) == 0 {
					batch.Put(member(number), m.filler[number:][:30])
				}
			}
			for item := 0; round == 0 && item < items*len(shopKinds); item++ {
				m.put(batch, shopKinds[item/items], item%items, true)
			}
			for batch.Size() < 2<<20 {
				kind, item := m.draw(func(k shopKind) float64 { return 6 * k.writes })
				m.put(batch, kind, item, false)
			}
			writeAndWait(store, batch)
			settle()
		}

		table := disk.Prefixed([]byte("t0"))
		anyKey := func() []byte {
			kind, item := m.draw(func(k shopKind) float64 { return k.fetches })
			return kind.key(item)
		}
		scan := func(span disk.Span, order disk.Order, rows int) {
			store.Scan(span, order, func(_, _ []byte) bool {
				rows--
				return rows > 0
			})
		}
		for _, each := range []struct {
			name string
			read func()
		}{
			{"whole table", func() { scan(table, disk.Ascending, 1<<30) }},
			{"page of 8000 rows", func() { scan(disk.Span{Start: anyKey(), End: table.End}, disk.Ascending, 8000) }},
			{"page of 100 rows", func() { scan(disk.Span{Start: anyKey(), End: table.End}, disk.Ascending, 100) }},
			{"absent key", func() { store.Get(shopKinds[0].key(items + m.IntN(items))) }},
			{"member of a wide set", func() { store.Get(member(m.IntN(wideElements))) }},
			{"20 members backwards", func() { scan(disk.Span{Start: wide, End: member(m.IntN(wideElements))}, disk.Descending, 20) }},
		} {
			b.Run(name+"/"+each.name, func(b *testing.B) {
				began := cpuTime()
				for b.Loop() {
					each.read()
				}
				b.ReportMetric(float64(cpuTime()-began)/1e3/float64(b.N), "cpu-µs/op")
			})
		}
		check(b, closeStore())
	}
}
