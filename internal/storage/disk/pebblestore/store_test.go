package pebblestore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
	"github.com/quayside/tidemark/internal/storage/disk/patient"
)

const patience = 30 * time.Second

var everything = disk.Span{Start: []byte{0}, End: []byte{0xff}}

// fixture is a store whose failure is a value on a channel.
type fixture struct {
	*Store
	failed chan error
}

func tryOpen(files vfs.FS, folder string, use Use) (fixture, error) {
	failed := make(chan error, 1)
	store, err := Open(folder, Options{
		Family: func(key []byte) int { return min(len(key), len("prefix1")) },
		Use:    use, FS: files, Logger: slog.New(slog.DiscardHandler),
		Fail: func(err error) { failed <- err },
		Complete: func(callbacks []func()) {
			for _, done := range callbacks {
				done()
			}
		},
	})
	return fixture{store, failed}, err
}

func open(t *testing.T, files vfs.FS, folder string, use Use) fixture {
	t.Helper()
	store, err := tryOpen(files, folder, use)
	if err != nil {
		t.Fatal(err)
	}
	return store
}

func (f fixture) start(batch *disk.Batch) chan struct{} {
	durable := make(chan struct{})
	f.Write(batch, func() { close(durable) })
	return durable
}

func (f fixture) await(t *testing.T, durable chan struct{}) {
	t.Helper()
	select {
	case <-durable:
	case err := <-f.failed:
		t.Fatalf("the store failed: %v", err)
	case <-time.After(patience):
		t.Fatal("a write never became durable")
	}
}

func (f fixture) awaitFailure(t *testing.T) error {
	t.Helper()
	select {
	case err := <-f.failed:
		return err
	case <-time.After(patience):
		t.Fatal("no failure was reported")
		return nil
	}
}

func put(key, value string) *disk.Batch {
	var batch disk.Batch
	batch.Put([]byte(key), []byte(value))
	return &batch
}

func list(reader disk.Reader, span disk.Span, order disk.Order, limit int) (rows []string) {
	reader.Scan(span, order, func(key, value []byte) bool {
		rows = append(rows, fmt.Sprintf("%s=%s", key, value))
		return len(rows) != limit
	})
	return rows
}

func TestBehavesAsTheMemoryStoreDoes(t *testing.T) {
	t.Parallel()
	for _, use := range []Use{Log, State} {
		random := rand.New(rand.NewPCG(1, uint64(use)))
		key := func() []byte { return fmt.Append(nil, strings.Repeat("prefix", random.IntN(3)), random.IntN(40)) }
		compare := func(step int, got, want disk.Reader) {
			probe, span, order, limit := key(), disk.Span{Start: key(), End: key()}, disk.Order(random.IntN(2) == 0), random.IntN(8)
			gotValue, gotFound := got.Get(probe)
			if value, found := want.Get(probe); found != gotFound || !bytes.Equal(value, gotValue) {
				t.Fatalf("step %d: Get(%s) = %q, %v; want %q, %v", step, probe, gotValue, gotFound, value, found)
			}
			if got, want := list(got, span, order, limit), list(want, span, order, limit); !slices.Equal(got, want) {
				t.Fatalf("step %d: Scan(%s, %v) = %v, want %v", step, span, order, got, want)
			}
		}
		store, model := open(t, nil, t.TempDir(), use), memory.New()
		view, modelView := store.Freeze(), model.Freeze()
		for step := range 2000 {
			var batch disk.Batch
			count := random.IntN(6)
			if step%50 == 0 { // enough for a table of its own
				count = 200
				// In one row these would make a block of megabytes, which under the race detector
				// Pebble overwrites, a byte at a time, after each read that passes it.
				filler := bytes.Repeat(key(), 2<<10)
				for row := range 300 {
					batch.Put(fmt.Append(nil, "~large", row), filler)
				}
			}
			for range count {
				switch random.IntN(20) {
				case 0:
					batch.DeleteSpan(disk.Span{Start: key(), End: key()})
				case 1, 2:
					batch.Delete(key())
				default:
					batch.Put(key(), bytes.Repeat(key(), random.IntN(3)))
				}
			}
			model.Write(&batch, nil)
			store.await(t, store.start(&batch))
			compare(step, store, model)
			compare(step, view, modelView)
			if step%97 == 0 {
				store.compact(t.Context(), everything)
				view.Close()
				view, modelView = store.Freeze(), model.Freeze()
			}
		}
		if err := store.Close(); err != nil { // with a view still open
			t.Fatal(err)
		}
	}
}

// One row of megabytes is a block of its own, is larger than a merged commit, and replaces another like it.
func TestAValueOfMegabytesComesBackWhole(t *testing.T) {
	for _, use := range [...]Use{Log, State} {
		folder, key := t.TempDir(), []byte("~large")
		store := open(t, nil, folder, use)
		expect := func(when string, reader disk.Reader, want string) {
			got, _ := reader.Get(key)
			rows := list(reader, everything, disk.Descending, 0)
			if string(got) != want || !slices.Equal(rows, []string{"~large=" + want, "small=row"}) {
				t.Errorf("%s the value has %d bytes of %d, among %d rows", when, len(got), len(want), len(rows))
			}
		}
		first, second := strings.Repeat("prefixprefix39", 600<<10), strings.Repeat("prefix7", 600<<10)
		store.start(put("small", "row"))
		store.await(t, store.start(put(string(key), first)))
		view := store.Freeze()
		store.await(t, store.start(put(string(key), second)))
		expect("once it is written", store, second)
		store.compact(t.Context(), everything)
		expect("in an earlier view", view, first)
		store.Close()
		store = open(t, nil, folder, use)
		expect("after a compaction and a restart", store, second)
		store.Close()
	}
}

func TestPowerLossKeepsAPrefixWithAllThatWasAcknowledged(t *testing.T) { losePower(t, Log, 30) }

func TestPowerLossKeepsAPrefixOfTablesAndLoggedWrites(t *testing.T) { losePower(t, State, 12) }

func losePower(t *testing.T, use Use, rounds int) {
	files := newCrashableFS()
	store := open(t, files, "data/stores/log", use)
	defer store.Close()
	var acknowledged atomic.Int64
	written := int64(0)
	for round := range rounds {
		var durable chan struct{}
		for index := range 100 {
			written++
			number := written
			batch := put(fmt.Sprintf("row %08d", number), strings.Repeat("x", 500))
			if use == State && index%7 == 0 {
				batch.Put([]byte("~large"), make([]byte, 130<<10))
			}
			batch.Put([]byte("count"), fmt.Append(nil, number))
			store.Write(batch, func() {
				if previous := acknowledged.Swap(number); previous != number-1 {
					t.Errorf("write %d was acknowledged after %d", number, previous)
				}
			})
			if index == 20 {
				durable = store.start(new(disk.Batch))
			}
		}
		store.await(t, durable)
		promised := int(acknowledged.Load())
		// Some unsynced blocks survive too, and a torn end must not be taken for damage.
		loss := vfs.CrashCloneCfg{UnsyncedDataPercent: round % 3 * 45, RNG: rand.New(rand.NewPCG(uint64(round), 0))}
		survivor := open(t, files.CrashClone(loss), "data/stores/log", use)
		count, _ := survivor.Get([]byte("count"))
		rows := len(list(survivor, disk.Prefixed([]byte("row")), disk.Ascending, 0))
		if rows < promised || string(count) != fmt.Sprint(rows) {
			t.Fatalf("round %d: %d rows and count %q survived, and %d were acknowledged", round, rows, count, promised)
		}
		survivor.Close()
	}
}

func TestWritesQueuedBehindASlowSyncShareTheNext(t *testing.T) {
	var syncs atomic.Int64
	var holding atomic.Bool
	held, release := make(chan struct{}), make(chan struct{})
	store := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".log") {
			if syncs.Add(1); holding.Swap(false) {
				close(held)
				<-release
			}
		}
		return nil
	})), "db", Log)
	defer store.Close()
	holding.Store(true)
	store.start(put("first", ""))
	<-held
	before := syncs.Load()
	var last chan struct{}
	for index := range 1000 {
		last = store.start(put(fmt.Sprint(index), "value"))
	}
	if store.QueuedBytes() == 0 {
		t.Error("QueuedBytes is 0 with a stuck disk")
	}
	close(release)
	store.await(t, last)
	if count := syncs.Load() - before; count != 1 || store.QueuedBytes() != 0 {
		t.Errorf("1000 queued writes took %d syncs and left %d bytes queued", count, store.QueuedBytes())
	}
}

// smallDisk writes what fits and then says that it is full, as a real one does.
type smallDisk struct {
	vfs.FS
	freeBytes atomic.Int64
}

type smallFile struct {
	vfs.File
	disk *smallDisk
}

func (d *smallDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if d.freeBytes.Load() <= 0 {
		return nil, syscall.ENOSPC
	}
	file, err := d.FS.Create(name, category)
	return smallFile{file, d}, err
}

func (f smallFile) Write(content []byte) (int, error) {
	fits := max(0, min(int64(len(content)), f.disk.freeBytes.Load()))
	f.disk.freeBytes.Add(-fits)
	written, err := f.File.Write(content[:fits])
	if err == nil && written < len(content) {
		err = syscall.ENOSPC
	}
	return written, err
}

func TestAFullDiskIsASlowDisk(t *testing.T) {
	crashable := newCrashableFS()
	files := &smallDisk{FS: crashable}
	files.freeBytes.Store(1 << 30)
	store := open(t, files, "db", State)
	defer store.Close()
	// The second is too large for the first memtable, so it needs a new log file too.
	values := map[string]string{"small": strings.Repeat("0123456789", 500), "large": strings.Repeat("abcdefg", 100_000)}
	for _, key := range []string{"small", "large"} {
		files.freeBytes.Store(1234)
		durable := store.start(put(key, values[key]))
		for deadline := time.Now().Add(patience); !store.OutOfSpace(); time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatal("the store never ran out of space")
			}
		}
		select {
		case <-durable:
			t.Fatal("a write was acknowledged with no room for it")
		case <-time.After(2 * patient.RetryInterval):
		}
		files.freeBytes.Store(1 << 30)
		store.await(t, durable)
	}
	survivor := open(t, crashable.CrashClone(vfs.CrashCloneCfg{}), "db", State)
	defer survivor.Close()
	for key, want := range values {
		if got, _ := survivor.Get([]byte(key)); string(got) != want {
			t.Errorf("%s came back as %d bytes that differ from the %d written", key, len(got), len(want))
		}
	}
}

func TestAFailedSyncIsNeitherRetriedNorAcknowledged(t *testing.T) {
	for _, cause := range []error{syscall.EIO, syscall.ENOSPC} {
		var armed atomic.Bool
		store := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData && armed.Swap(false) {
				return cause // only once, as the kernel does
			}
			return nil
		})), "db", Log)
		armed.Store(true)
		durable := store.start(put("key", "value"))
		if err := store.awaitFailure(t); !errors.Is(err, cause) || errors.Is(err, ErrDamaged) {
			t.Errorf("the failure was %v; want %v, not counted as damage", err, cause)
		}
		select {
		case <-durable:
			t.Errorf("a write was acknowledged after %v", cause)
		case <-time.After(2 * patient.RetryInterval):
		}
	}
}

func TestOpeningDoesNotWaitForACompaction(t *testing.T) {
	files := vfs.NewMem()
	store := open(t, files, "store", State)
	store.Close()
	// Leave more tables on top of each other than a store puts up with.
	settings := store.pebbleOptions()
	settings.DisableAutomaticCompactions = true
	db, err := pebble.Open("store", settings)
	if err != nil {
		t.Fatal(err)
	}
	for range settings.L0CompactionThreshold {
		err = errors.Join(err, db.Set([]byte("k"), nil, pebble.Sync), db.Flush())
	}
	if err = errors.Join(err, db.Set([]byte("k"), nil, pebble.Sync), db.Close()); err != nil {
		t.Fatal(err)
	}
	// Only a compaction reads a table here.
	waiting, opened := context.WithTimeout(t.Context(), patience)
	store = open(t, errorfs.Wrap(files, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpOpen && strings.HasSuffix(operation.Path, ".sst") {
			<-waiting.Done()
		}
		return nil
	})), "store", State)
	if waiting.Err() != nil {
		t.Error("opening waited for a table to be read")
	}
	opened()
	defer store.Close()
	for deadline := time.Now().Add(patience); store.db.Metrics().Compact.Count == 0; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the compaction never ran")
		}
	}
}

// The pace is set between commits, so one that waits for a flush cannot raise it.
func TestWritesDoNotWaitForAPacedFlush(t *testing.T) {
	f := open(t, nil, t.TempDir(), Log)
	defer f.Close()
	defer f.pace.urgent.Store(true) // so that a failure need not wait for the flush either
	f.pace.since = time.Now().Add(time.Hour)
	f.pace.flush.Store(256 << 10)
	value := strings.Repeat("v", maxCommitBytes)
	for index := range 8 * memtableBytes / len(value) { // more than its memtables hold
		f.await(t, f.start(put(fmt.Sprint(index), value)))
	}
	if f.pace.stalled.Load() {
		t.Error("the pace was not resumed")
	}
}
