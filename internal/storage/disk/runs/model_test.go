package runs

import (
	"encoding/binary"
	"flag"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quayside/tidemark/internal/storage/disk"
)

var (
	modelScale = flag.Float64("model-scale", 66, "what the scale model divides a table's sizes by")
	modelFanIn = flag.Int("model-fan-in", usualTuning.fanIn, "the runs that the scale model merges at once")
)

// A node of 1.5 TB has 30 tables. At 55,000 requests a second, each has such a checkpoint every ten seconds.
const modelTableBytes, modelCheckpointBytes, modelItemBytes = 50e9, 4.3e6, 1850

// shopKind has the sizes of a real store's rows, and its weights among the shop's writes and fetches.
type shopKind struct {
	name            string
	median, largest float64
	elements        int
	writes, fetches float64
}

var shopKinds = []shopKind{
	{"listing:", 700, 8192, 0, 0.5, 20}, {"price:", 32, 32, 0, 0.5, 8}, {"views:", 2, 2, 0, 5, 33},
	{"stock:", 4, 4, 0, 0.3, 4}, {"cart:", 32, 32, 3, 2.3, 23}, {"thread:", 120, 1024, 2, 0.8, 12},
}

// shopRows draws items evenly, which is the worst for a store. No value compresses.
type shopRows struct {
	*rand.Rand
	items  int
	filler []byte
}

func (m shopRows) draw(weight func(shopKind) float64) (shopKind, int) {
	for {
		if kind := shopKinds[m.IntN(len(shopKinds))]; 33*m.Float64() < weight(kind) {
			return kind, m.IntN(m.items)
		}
	}
}

func (k shopKind) key(item int) []byte {
	key := strconv.AppendInt(append(append(make([]byte, 0, 48), "t0 "...), k.name...), int64(item)*2654435761%(1<<32), 10)
	key[2] = byte(len(key) - 3)
	return key
}

// put writes a head, which begins with its item, and one element or all.
func (m shopRows) put(batch *disk.Batch, k shopKind, item int, whole bool) {
	own := rand.New(rand.NewPCG(uint64(item), 1))
	size := int(min(k.largest, k.median*math.Pow(k.largest/k.median, own.NormFloat64()/3)))
	random := func(size int) []byte { return m.filler[m.IntN(len(m.filler)-size):][:size] }
	headBytes := 32 + size
	if k.elements > 0 {
		headBytes = 51
	}
	batch.Put(k.key(item), append(binary.LittleEndian.AppendUint32(nil, uint32(item)), random(headBytes)...))
	chosen := m.IntN(max(1, k.elements))
	for element := range k.elements {
		if whole || element == chosen {
			batch.Put(strconv.AppendInt(append(k.key(item), "fline-000"...), int64(element), 10), random(14+size))
		}
	}
}

func (m shopRows) fetch(b *testing.B, store disk.Reader) {
	kind, item := m.draw(func(k shopKind) float64 { return k.fetches })
	key, rows := kind.key(item), 0
	disk.ScanFamily(store, disk.Span{Start: key, End: append(slices.Clip(key), '{')}, math.MaxInt, func(_, value []byte) bool {
		if rows++; rows == 1 && binary.LittleEndian.Uint32(value) != uint32(item) {
			b.Errorf("%q has another item's head", key)
		}
		return rows <= kind.elements
	})
	if rows != 1+kind.elements {
		b.Errorf("%q has %d rows", key, rows)
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkScaleModel takes one table of a 1.5 TB node from one merge of its base to the end of the next, on the real disk.
// Dividing the table and its checkpoints alike keeps the number of tiers. Merges always keep up.
func BenchmarkScaleModel(b *testing.B) {
	tuned := usualTuning
	tuned.fanIn, tuned.patience = *modelFanIn, 0
	tuned.mostPieceBytes = int64(float64(tuned.mostPieceBytes) / *modelScale)
	path := b.TempDir()
	pebble, err := openPebble(vfs.Default, path, panicAt)
	check(b, err)
	options := testOptions(vfs.Default, panicAt)
	options.OpenFiles = 1000
	s, err := open(path, pebble, options, tuned)
	check(b, err)
	defer s.Close()
	convertAll(b, s)
	m := shopRows{rand.New(rand.NewPCG(rand.Uint64(), 0)), int(modelTableBytes / *modelScale / modelItemBytes), make([]byte, 8<<20)}
	rand.NewChaCha8([32]byte{}).Read(m.filler)
	for first := 0; first < m.items; first += m.items / 16 {
		batch := new(disk.Batch)
		for item := first; item < min(m.items, first+m.items/16); item++ {
			for _, kind := range shopKinds {
				m.put(batch, kind, item, true)
			}
		}
		writeAndWait(s, batch)
	}
	mergeAll(b, s, time.Now())
	s.tend(time.Now()) // which sheds the base's filters
	s.pace.rate = 0

	loaded := s.folder.bytes.Load()
	s.addedBytes.Store(0)
	s.rewrittenBytes.Store(0)
	var writing, fetching time.Duration
	var mostBytes, mostMemory, fetches, reads int64
	for round := 1; round == 1 || len(s.current.Load().tables[0].runs) > 1; round++ {
		batch := new(disk.Batch)
		for float64(batch.Size()) < modelCheckpointBytes / *modelScale * 1.3 { // a batch has more framing than a file
			kind, item := m.draw(func(k shopKind) float64 { return 6 * k.writes })
			m.put(batch, kind, item, false)
		}
		began := cpuTime()
		writeAndWait(s, batch)
		mostBytes, mostMemory = max(mostBytes, s.folder.bytes.Load()), max(mostMemory, s.folder.memory.Load())
		mergeAll(b, s, time.Now())
		writing += cpuTime() - began
		if round%199 == 0 {
			began, readsBefore := cpuTime(), s.folder.reads.Load()
			fetches += m.fetchMany(b, s)
			fetching += cpuTime() - began
			reads += int64(s.folder.reads.Load() - readsBefore)
		}
	}
	added := float64(s.addedBytes.Load())
	b.ReportMetric(1+float64(s.rewrittenBytes.Load())/added, "written/added")
	b.ReportMetric(float64(writing)/added, "cpu-ms/MB")
	b.ReportMetric(float64(mostBytes)/float64(loaded), "most-space")
	b.ReportMetric(100*float64(mostMemory)/float64(loaded), "most-memory-%")
	b.ReportMetric(float64(reads)/float64(fetches), "reads/fetch")
	b.ReportMetric(float64(fetching)/1e3/float64(fetches), "cpu-µs/fetch")
}

func (m shopRows) fetchMany(b *testing.B, s *Store) int64 {
	const readers, each = 64, 200
	var group sync.WaitGroup
	for range readers {
		own := shopRows{rand.New(rand.NewPCG(m.Uint64(), 0)), m.items, nil}
		group.Go(func() {
			for range each {
				own.fetch(b, s)
			}
		})
	}
	group.Wait()
	return readers * each
}
