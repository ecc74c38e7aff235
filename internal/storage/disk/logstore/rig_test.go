package logstore

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"log/slog"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
)

const here = "/log"

var smallLimits = limits{leastSegmentBytes: 16 << 10, mostSegmentBytes: 32 << 10, slackBytes: 64 << 10}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func await(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting until", what)
		}
	}
}

func optionsOn(files vfs.FS) Options {
	return Options{
		FS: files, Logger: slog.New(slog.DiscardHandler), Fail: func(err error) { panic(err) },
		Complete: func(callbacks []func()) {
			for _, done := range callbacks {
				done()
			}
		},
	}
}

func openOn(t testing.TB, files vfs.FS) *Store {
	t.Helper()
	store, err := open(here, optionsOn(files), smallLimits)
	must(t, err)
	return store
}

func commit(store disk.Store, batch *disk.Batch) {
	durable := make(signal, 1)
	store.Write(batch, durable.send)
	<-durable
}

func putting(key string, size int) *disk.Batch {
	batch := new(disk.Batch)
	batch.Put([]byte(key), make([]byte, size))
	return batch
}

func digestOf(rows disk.Reader, span disk.Span, order disk.Order) string {
	sum := crc32.NewIEEE()
	count := 0
	rows.Scan(span, order, func(key, value []byte) bool {
		sum.Write(appendChange(nil, disk.Change{Key: key, Value: value}))
		count++
		return true
	})
	return fmt.Sprintf("%d rows with checksum %x", count, sum.Sum32())
}

func digest(rows disk.Reader) string { return digestOf(rows, everything, disk.Ascending) }

// workload writes as three Raft logs do. The last of them is seldom written and never truncated.
type workload struct {
	random *rand.Rand
	model  *memory.Store
	ends   [3]uint64
	steps  int
	// repetitive makes every other step's values compress well.
	repetitive bool
}

func newWorkload(seed uint64) *workload {
	return &workload{random: rand.New(rand.NewPCG(seed, 0)), model: memory.New()}
}

func entryKey(group int, index uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{0, byte(group), 0}, index)
}

func (w *workload) value() []byte {
	sizes := [...]int{1, 40, 40, 600, 600, 600, 3000, 9000}
	most := sizes[w.random.IntN(len(sizes))]
	if w.random.IntN(60) == 0 {
		most = 2 * smallLimits.mostSegmentBytes
	}
	value := make([]byte, w.random.IntN(most))
	for index := range value {
		value[index] = byte(index ^ index>>8 + w.steps)
		if w.repetitive && w.steps%2 == 0 && index%40 > 20 {
			value[index] = 0
		}
	}
	return value
}

// next returns a batch that the model has already taken. No two steps leave the same rows.
func (w *workload) next() *disk.Batch {
	w.steps++
	batch := new(disk.Batch)
	batch.Put([]byte("\xffstep"), fmt.Append(nil, w.steps))
	group := w.random.IntN(2)
	switch w.random.IntN(16) {
	case 0, 1, 2:
		batch.DeleteSpan(disk.Span{Start: entryKey(group, 1), End: entryKey(group, w.ends[group])})
		batch.Put(entryKey(group, 0), w.value())
	case 3:
		w.ends[group] -= min(w.ends[group], 3)
		batch.DeleteSpan(disk.Span{Start: entryKey(group, w.ends[group]+1), End: entryKey(group+1, 0)})
	case 4:
		batch.Delete(entryKey(2, w.random.Uint64N(w.ends[2]+1)))
	case 5:
		group = 2
	}
	w.ends[group]++
	batch.Put(entryKey(group, w.ends[group]), w.value())
	w.model.Write(batch, nil)
	w.model.Sync(1)
	return batch
}

// crash is what a disk could hold after a loss of power.
type crash struct {
	files *vfs.MemFS
	// The writes that had been confirmed before it, and those that had been begun after it.
	confirmed, begun int
}

// crashingDisk takes a crash before every operation that writes, and another in the middle of every commit.
type crashingDisk struct {
	vfs.FS
	memory *vfs.MemFS

	mutex            sync.Mutex
	random           *rand.Rand
	confirmed, begun int
	crashes          []crash
}

func newCrashingDisk(memory *vfs.MemFS, seed uint64) *crashingDisk {
	d := &crashingDisk{memory: memory, random: rand.New(rand.NewPCG(seed, 1))}
	d.FS = errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			d.mutex.Lock()
			defer d.mutex.Unlock()
			d.crash()
		}
		return nil
	}))
	return d
}

func (d *crashingDisk) crash() *vfs.MemFS {
	files := d.memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * d.random.IntN(3), RNG: d.random})
	d.crashes = append(d.crashes, crash{files, d.confirmed, d.begun})
	return files
}

func (d *crashingDisk) count(writes *int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	*writes++
}

func (d *crashingDisk) takeCrashes() []crash {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	taken := d.crashes
	d.crashes = nil
	return taken
}

func (d *crashingDisk) OpenReadWrite(name string, kind vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.OpenReadWrite(name, kind)
	return tearingFile{file, name, d}, err
}

type tearingFile struct {
	vfs.File
	name string
	disk *crashingDisk
}

// WriteAt takes a crash that has any of the sectors, and only the start of a few.
func (f tearingFile) WriteAt(content []byte, offset int64) (int, error) {
	f.disk.mutex.Lock()
	random := f.disk.random
	torn, err := f.disk.crash().OpenReadWrite(f.name, vfs.WriteCategoryUnspecified)
	share := random.Float64()
	for at := 0; at < len(content) && err == nil; at += sectorBytes {
		if random.Float64() < share {
			_, err = torn.WriteAt(content[at:at+min(sectorBytes, random.IntN(10*sectorBytes))], offset+int64(at))
		}
	}
	f.disk.mutex.Unlock()
	if err != nil {
		return 0, err
	}
	return f.File.WriteAt(content, offset)
}
