package runs

import (
	"flag"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quayside/tidemark/internal/storage/disk"
)

var (
	fetchRate    = flag.Float64("fetch-rate", 10_000, "how many fetches BenchmarkFetch starts in a second")
	fetchAsTasks = flag.Bool("fetch-as-tasks", true, "whether they share a loop, or each has a goroutine")
)

// BenchmarkFetch starts fetches as a node's loops do, in rounds and whether or not earlier ones have ended. The table has a base
// and 15 checkpoints, on the real disk. The cost of the rounds themselves is measured first, and left out.
func BenchmarkFetch(b *testing.B) {
	const items, checkpoints, round = 100_000, 15, 200 * time.Microsecond
	path := b.TempDir()
	pebble, err := openPebble(vfs.Default, path, panicAt)
	check(b, err)
	options := testOptions(vfs.Default, panicAt)
	options.OpenFiles = 1000
	s, err := open(path, pebble, options, usualTuning)
	check(b, err)
	defer s.Close()
	convertAll(b, s)
	m := shopRows{rand.New(rand.NewPCG(1, 0)), items, make([]byte, 8<<20)}
	rand.NewChaCha8([32]byte{}).Read(m.filler)
	batch := new(disk.Batch)
	for item := range items {
		for _, kind := range shopKinds {
			m.put(batch, kind, item, true)
		}
	}
	for range checkpoints + 1 {
		writeAndWait(s, batch)
		batch = new(disk.Batch)
		for range 3000 {
			kind, item := m.draw(func(k shopKind) float64 { return 6 * k.writes })
			m.put(batch, kind, item, false)
		}
	}

	waits := make([]time.Duration, int(3**fetchRate))
	offer := func(start func(number int)) (cpu time.Duration) {
		cpuBefore, began := cpuTime(), time.Now()
		for number := 0; number < len(waits); {
			syscall.Select(0, nil, nil, nil, new(syscall.NsecToTimeval(int64(round)))) // Go's timers are too coarse
			for due := min(len(waits), int(time.Since(began).Seconds()**fetchRate)); number < due; number++ {
				start(number)
			}
		}
		return cpuTime() - cpuBefore
	}
	idle := offer(func(int) {})
	later := disk.SearchApart
	if *fetchAsTasks {
		later = disk.SearchLater
	}
	var cpu time.Duration
	for b.Loop() {
		var fetching sync.WaitGroup
		cpu += offer(func(number int) {
			own, began := shopRows{rand.New(rand.NewPCG(m.Uint64(), 0)), items, nil}, time.Now()
			fetching.Add(1)
			later(s, s, func(reader disk.Reader) {
				own.fetch(b, reader)
				waits[number] = time.Since(began)
			}, fetching.Done)
		}) - idle
		fetching.Wait()
	}
	slices.Sort(waits)
	b.ReportMetric(float64(cpu.Microseconds())/float64(b.N*len(waits)), "cpu-µs/fetch")
	b.ReportMetric(float64(waits[len(waits)/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(waits[len(waits)*99/100].Microseconds()), "p99-µs")
}
