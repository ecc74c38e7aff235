package runs

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/pebblestore"
)

// In the tests, a table's prefix is "t" and one more byte. A name is a key's length, the key, and any element's name.
var testLayout = disk.Layout{
	Table: func(key []byte) int {
		if len(key) >= 2 && key[0] == 't' {
			return 2
		}
		return 0
	},
	Family: func(name []byte) int {
		if len(name) == 0 {
			return 0
		}
		return min(len(name), 1+int(name[0]))
	},
}

// tiny makes a few kilobytes of rows into many blocks, pieces and tiers.
var tiny = tuning{blockBytes: 60, fanIn: 3, leastPieceBytes: 1500, mostPieceBytes: 6000, leastAppendedBytes: 1, leastWasteBytes: 1, leastWeeded: 200, patience: time.Hour}

// thinning divides the work of the longest tests.
var thinning = 1

const testFolder = "state"

var everything = disk.Span{Start: []byte{0}, End: []byte{0xff, 0xff, 0xff, 0xff}}

func callAll(callbacks []func()) {
	for _, each := range callbacks {
		each()
	}
}

func openPebble(files vfs.FS, path string, fail func(error)) (*pebblestore.Store, error) {
	return pebblestore.Open(path, pebblestore.Options{
		Use: pebblestore.State, FS: files, Complete: callAll, Fail: fail, Logger: slog.New(slog.DiscardHandler), CacheBytes: 1 << 20,
	})
}

func testOptions(files vfs.FS, fail func(error)) Options {
	return Options{
		Layout: testLayout, FS: files, Complete: callAll, Fail: fail, Logger: slog.New(slog.DiscardHandler), OpenFiles: 4, CacheBytes: 256 << 10,
	}
}

// tryOpen starts no background work, so that a test takes each step itself.
func tryOpen(files vfs.FS, path string, tuned tuning, fail func(error)) (*Store, error) {
	pebble, err := openPebble(files, path, fail)
	if err != nil {
		return nil, err
	}
	s, err := open(path, pebble, testOptions(files, fail), tuned)
	if err != nil {
		pebble.Close()
	}
	return s, err
}

func panicAt(err error) { panic(err) }

func mustOpen(t testing.TB, files vfs.FS) *Store {
	t.Helper()
	s, err := tryOpen(files, testFolder, tiny, panicAt)
	check(t, err)
	return s
}

// openConverted returns an empty store that keeps its tables in runs.
func openConverted(t testing.TB, files vfs.FS) *Store {
	s := mustOpen(t, files)
	convertAll(t, s)
	return s
}

func convertAll(t testing.TB, s *Store) {
	check(t, s.beginConversion())
	for !s.Converted() {
		check(t, s.convertSome())
	}
}

func mergeAll(t testing.TB, s *Store, now time.Time) {
	for found := true; found; {
		var err error
		found, err = s.mergeOne(now)
		check(t, err)
	}
	check(t, s.removeUnused())
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func writeAndWait(store disk.Store, batch *disk.Batch) {
	done := make(chan struct{})
	store.Write(batch, func() { close(done) })
	<-done
}

func batchOf(changes []disk.Change) *disk.Batch {
	batch := new(disk.Batch)
	for _, change := range changes {
		switch change.Action {
		case disk.Put:
			batch.Put(change.Key, change.Value)
		case disk.Delete:
			batch.Delete(change.Key)
		default:
			batch.DeleteSpan(disk.Span{Start: change.Key, End: change.Value})
		}
	}
	return batch
}

// listing shows at most so many rows of a scan.
func listing(reader disk.Reader, span disk.Span, order disk.Order, most int) string {
	var text strings.Builder
	reader.Scan(span, order, func(key, value []byte) bool {
		fmt.Fprintf(&text, "%q=%x\n", key, value)
		most--
		return most > 0
	})
	return text.String()
}

func contentOf(reader disk.Reader) string { return listing(reader, everything, disk.Ascending, 1<<30) }

// traffic draws keys from few enough that they often meet.
type traffic struct {
	*rand.Rand
	copied int // the last key of a copy, which comes in order
}

func newTraffic(seed uint64) *traffic { return &traffic{Rand: rand.New(rand.NewPCG(seed, 1))} }

func (r *traffic) prefix() []byte {
	prefixes := []string{"t0", "t0", "t0", "t1", "t1", "t3", "t\xff", "a", "s", "u"}
	return []byte(prefixes[r.IntN(len(prefixes))])
}

func familyOf(prefix []byte, key string) []byte {
	return append(append(slices.Clip(prefix), byte(len(key))), key...)
}

func (r *traffic) family() []byte {
	key := fmt.Sprint(r.IntN(1 + r.IntN(60)))
	if r.IntN(30) == 0 {
		key += strings.Repeat("long", 40)
	}
	return familyOf(r.prefix(), key)
}

func (r *traffic) key() []byte {
	switch r.IntN(40) {
	case 0:
		return r.prefix()
	case 1:
		return append(r.family(), []byte{0, 0xff}[r.IntN(2)])
	}
	if r.IntN(2) == 0 {
		return r.family()
	}
	return fmt.Append(r.family(), "e", r.IntN(12))
}

func (r *traffic) value() []byte {
	value := bytes.Repeat([]byte{byte(r.Uint32())}, r.IntN(1<<r.IntN(9)))
	for position := range len(value) * r.IntN(2) { // the others compress
		value[position] = byte(r.Uint32())
	}
	return value
}

func (r *traffic) span() disk.Span {
	switch r.IntN(5) {
	case 0:
		return disk.Prefixed(r.prefix())
	case 1:
		return disk.Prefixed(r.family())
	case 2:
		family := r.family()
		return disk.Span{Start: fmt.Append(slices.Clip(family), "e", r.IntN(12))[:len(family)+r.IntN(3)], End: append(family, '{')}
	}
	return disk.Span{Start: r.key(), End: r.key()}
}

// changes deletes a span in one batch of so many.
func (r *traffic) changes(spanOdds int) (changes []disk.Change) {
	if r.IntN(8) == 0 {
		for range 1 + r.IntN(20) {
			r.copied++
			changes = append(changes, disk.Change{Key: familyOf([]byte("t2"), fmt.Sprintf("%06d", r.copied)), Value: r.value()})
		}
		return changes
	}
	for range r.IntN(60) {
		if r.IntN(4) == 0 {
			changes = append(changes, disk.Change{Action: disk.Delete, Key: r.key()})
		} else {
			changes = append(changes, disk.Change{Key: r.key(), Value: r.value()})
		}
	}
	if r.IntN(spanOdds) == 0 {
		span := r.span()
		changes = slices.Insert(changes, r.IntN(len(changes)+1), disk.Change{Action: disk.DeleteSpan, Key: span.Start, Value: span.End})
	}
	return changes
}

// crashableFS keeps CrashClone apart from the operations that take the file system's read lock twice, which would never end.
type crashableFS struct {
	*vfs.MemFS
	apart sync.Mutex
}

func newCrashableFS() *crashableFS { return &crashableFS{MemFS: vfs.NewCrashableMem()} }

// crash keeps so many in a hundred of the blocks and names that have not been synced.
func (c *crashableFS) crash(keptPercent int) *vfs.MemFS {
	c.apart.Lock()
	defer c.apart.Unlock()
	return c.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: keptPercent, RNG: rand.New(rand.NewPCG(rand.Uint64(), 0))})
}

func (c *crashableFS) Link(from, to string) error {
	c.apart.Lock()
	defer c.apart.Unlock()
	return c.MemFS.Link(from, to)
}

func (c *crashableFS) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	c.apart.Lock()
	defer c.apart.Unlock()
	return c.MemFS.ReuseForWrite(from, to, category)
}

func (c *crashableFS) Lock(name string) (io.Closer, error) {
	c.apart.Lock()
	defer c.apart.Unlock()
	return c.MemFS.Lock(name)
}

// expectNoLeak demands that the disk has just the files of the current version.
func expectNoLeak(t testing.TB, s *Store) {
	t.Helper()
	check(t, s.removeUnused())
	var used []string
	for _, each := range s.current.Load().tables {
		for f := range each.files() {
			used = append(used, nameOf(f.number))
		}
	}
	present, _ := s.folder.files.List(s.folder.path)
	slices.Sort(used)
	slices.Sort(present)
	if !slices.Equal(used, present) {
		t.Fatalf("the tables have %d files, and the disk %d", len(used), len(present))
	}
}
