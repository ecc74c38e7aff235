package pebblestore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/quayside/tidemark/internal/storage/disk"
)

// everyFileFS shows an injector the writes to reused files too, which errorfs does not.
type everyFileFS struct {
	vfs.FS
	injector errorfs.Injector
}

func inject(files vfs.FS, injector errorfs.InjectorFunc) vfs.FS {
	return everyFileFS{errorfs.Wrap(files, injector), injector}
}

func (e everyFileFS) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := e.FS.ReuseForWrite(old, name, category)
	if err != nil {
		return nil, err
	}
	return errorfs.WrapFile(file, e.injector), nil
}

// numbered is one of a series of writes, each of which adds a row and moves the mark.
func numbered(number int, large bool) *disk.Batch {
	batch := put("mark", fmt.Sprint(number))
	batch.Put(fmt.Appendf(nil, "row %03d", number), nil)
	if large {
		batch.Put([]byte("~large"), make([]byte, 130<<10))
	}
	return batch
}

// survivors returns how many of the numbered writes a store has, and whether they are the first ones.
func survivors(store fixture) (count int, whole bool) {
	count = len(list(store, disk.Prefixed([]byte("row")), disk.Ascending, 0))
	mark, found := store.Get([]byte("mark"))
	return count, !found && count == 0 || string(mark) == fmt.Sprint(count-1)
}

// To take a sound store for a damaged one would make its shards wait for an operator.
func TestAPowerCutAtAnyFileOperationIsNotDamageAndLosesNothing(t *testing.T) {
	t.Parallel()
	for name, use := range map[string]Use{"log": Log, "state": State} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			type cut struct {
				left         *vfs.MemFS
				acknowledged int
				before       errorfs.Op
			}
			var cuts []cut
			var cutting sync.Mutex
			var acknowledged, reused atomic.Int32
			real, random := newCrashableFS(), rand.New(rand.NewPCG(1, 2))
			files := inject(real, func(operation errorfs.Op) error {
				if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
					cutting.Lock()
					defer cutting.Unlock()
					for _, lucky := range [...]int{0, 50} {
						count := int(acknowledged.Load())
						cuts = append(cuts, cut{real.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: lucky, RNG: random}), count, operation})
					}
				}
				if operation.Kind == errorfs.OpReuseForWrite {
					reused.Add(1)
				}
				return nil
			})
			// Each life makes a new manifest, and each flush a new write-ahead log.
			for range 2 {
				store := open(t, files, "store", use)
				for step := range 6 {
					store.await(t, store.start(numbered(int(acknowledged.Load()), use == State && step == 4)))
					if acknowledged.Add(1); step%2 == 1 {
						store.db.Flush()
						store.db.TestOnlyWaitForCleaning()
					}
				}
				store.compact(t.Context(), everything)
				store.Close()
			}
			for number, cut := range cuts {
				store, err := tryOpen(cut.left, "store", use)
				if err != nil {
					t.Fatalf("cut %d of %d, before %+v: %v", number, len(cuts), cut.before, err)
				}
				if count, whole := survivors(store); count < cut.acknowledged || !whole {
					t.Fatalf("cut %d of %d, before %+v, left %d of %d writes; with no hole: %v", number, len(cuts), cut.before, count, cut.acknowledged, whole)
				}
				store.Close()
			}
			t.Logf("%d cuts, with %d write-ahead logs reused", len(cuts), reused.Load())
		})
	}
}

// unflushedFolder is as a kill leaves it while a flush is under way: three write-ahead logs have two writes each.
func unflushedFolder(t *testing.T, use Use) (folder string, logs []string) {
	live, folder, stuck := t.TempDir(), t.TempDir(), make(chan struct{})
	store := open(t, inject(vfs.Default, func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".sst") {
			<-stuck
		}
		return nil
	}), live, use)
	for number := range 6 {
		if store.await(t, store.start(numbered(number, false))); number == 1 || number == 3 {
			store.db.AsyncFlush()
		}
	}
	if err := os.CopyFS(folder, os.DirFS(live)); err != nil {
		t.Fatal(err)
	}
	close(stuck)
	store.Close()
	logs, _ = vfs.Default.List(folder)
	logs = slices.DeleteFunc(logs, func(name string) bool { return !strings.HasSuffix(name, ".log") })
	if slices.Sort(logs); len(logs) != 3 {
		t.Fatalf("the test needs three write-ahead logs, and has %v", logs)
	}
	return folder, logs
}

// Pebble replays whichever write-ahead logs it finds, and takes an empty one for whole.
func TestAHarmedWriteAheadLogLeavesNoHole(t *testing.T) {
	t.Parallel()
	empty := func(path string) error { return os.Truncate(path, 0) }
	for _, use := range [...]Use{Log, State} {
		folder, logs := unflushedFolder(t, use)
		check := func(what, file string, harm func(string) error) {
			store, err := tryOpen(nil, harmedCopy(t, folder, file, harm), use)
			if err == nil {
				count, whole := survivors(store)
				t.Errorf("with %s %s the store opened with %d of 6 writes; with no hole: %v", file, what, count, whole)
				store.Close()
			} else if !errors.Is(err, ErrDamaged) {
				t.Errorf("with %s %s: %v", file, what, err)
			}
		}
		check("removed", "marker.manifest.*", os.Remove)
		for _, log := range logs {
			check("removed", log, os.Remove)
		}
		for _, closed := range logs[:2] {
			check("emptied", closed, empty)
			for offset := range 24 {
				check(fmt.Sprint("flipped at ", offset), closed, flip(offset))
			}
		}
	}
}

func alsoItsSyncRecord(harm func(string) error) func(string) error {
	return func(path string) error {
		return errors.Join(harm(path), harm(syncRecordFS{FS: vfs.Default}.syncRecordOf(path)))
	}
}

func expectDamage(t *testing.T, folder string, use Use) {
	t.Helper()
	store, err := tryOpen(nil, folder, use)
	if err == nil {
		count, whole := survivors(store)
		t.Errorf("the store opened with %d of 6 writes; with no hole: %v", count, whole)
		store.Close()
	} else if !errors.Is(err, ErrDamaged) {
		t.Error(err)
	}
}

func TestALogThatIsEmptiedWithItsSyncRecordLeavesNoHole(t *testing.T) {
	t.Parallel()
	for _, use := range [...]Use{Log, State} {
		folder, logs := unflushedFolder(t, use)
		for _, closed := range logs[:2] {
			expectDamage(t, harmedCopy(t, folder, closed, alsoItsSyncRecord(func(path string) error { return os.Truncate(path, 0) })), use)
		}
		// With no inventory either, only the log itself can tell.
		bare := harmedCopy(t, folder, inventoryFile, os.Remove)
		for _, log := range logs {
			bare = harmedCopy(t, bare, log, func(path string) error { return os.Remove(syncRecordFS{FS: vfs.Default}.syncRecordOf(path)) })
		}
		expectDamage(t, harmedCopy(t, bare, logs[1], func(path string) error { return os.Truncate(path, 0) }), use)
		for _, log := range logs {
			store := open(t, nil, harmedCopy(t, folder, log, func(path string) error { return os.Remove(syncRecordFS{FS: vfs.Default}.syncRecordOf(path)) }), use)
			if count, _ := survivors(store); count != 6 {
				t.Errorf("with only the receipt of %s gone the store has %d of 6 writes", log, count)
			}
			store.Close()
		}
	}
}

func TestALogThatIsRemovedWithItsSyncRecordLeavesNoHole(t *testing.T) {
	t.Parallel()
	folder, logs := unflushedFolder(t, State)
	expectDamage(t, harmedCopy(t, folder, logs[1], alsoItsSyncRecord(os.Remove)), State)
}

// The first cut may leave a log with no end and no sync record, and the next start begins a later one.
func TestAPowerCutWhileAStoreRecoversFromAnotherIsNotDamage(t *testing.T) {
	t.Parallel()
	for writes := range 2 {
		first := newCrashableFS()
		store := open(t, first, "store", State)
		for number := range writes {
			store.await(t, store.start(numbered(number, false)))
		}
		second := &crashableFS{MemFS: first.CrashClone(vfs.CrashCloneCfg{})}
		store.Close()
		var cuts []*vfs.MemFS
		var cutting sync.Mutex
		store = open(t, inject(second, func(operation errorfs.Op) error {
			if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				cutting.Lock()
				defer cutting.Unlock()
				cuts = append(cuts, second.CrashClone(vfs.CrashCloneCfg{}))
			}
			return nil
		}), "store", State)
		store.await(t, store.start(numbered(writes, false)))
		store.Close()
		for number, left := range cuts {
			store, err := tryOpen(left, "store", State)
			if err != nil {
				t.Fatalf("cut %d of %d, after %d writes: %v", number, len(cuts), writes, err)
			}
			if count, whole := survivors(store); count < writes || !whole {
				t.Errorf("cut %d of %d left %d of %d writes; with no hole: %v", number, len(cuts), count, writes, whole)
			}
			store.Close()
		}
	}
}

// Pebble takes a bad record near the end of its newest log for a torn one, and drops the sound ones after it too.
func TestAHarmedNewestLogIsNotTakenForATornOne(t *testing.T) {
	t.Parallel()
	for _, use := range [...]Use{Log, State} {
		folder, logs := unflushedFolder(t, use)
		harms := map[string]func(string) error{}
		for offset := 0; offset < 60; offset += 6 {
			harms[fmt.Sprint("flipped at ", offset)] = flip(offset)
		}
		for what, harm := range harms {
			store, err := tryOpen(nil, harmedCopy(t, folder, logs[2], harm), use)
			if err == nil {
				count, _ := survivors(store)
				t.Errorf("with its newest log %s the store opened with %d of 6 acknowledged writes", what, count)
				store.Close()
			} else if !errors.Is(err, ErrDamaged) {
				t.Errorf("with its newest log %s: %v", what, err)
			}
		}
	}
}

// A copy of a folder that is in use can have a later sync record than its newest log. That is an old disk, and not a damaged one.
func TestANewestLogThatOnlyLacksItsEndHasGoneBack(t *testing.T) {
	t.Parallel()
	for _, use := range [...]Use{Log, State} {
		folder, logs := unflushedFolder(t, use)
		store, err := tryOpen(nil, harmedCopy(t, folder, logs[2], func(path string) error { return os.Truncate(path, 30) }), use)
		if err != nil {
			t.Fatal(err)
		}
		if count, whole := survivors(store); count != 4 || !whole {
			t.Errorf("the store has %d writes, and is whole: %v; want the first 4", count, whole)
		}
		store.Close()
	}
}

// The harm at the end passes for a missing end, and must not excuse the harm before it. The records between the two are sound.
func TestHarmToTheEndOfTheNewestLogHidesNoOther(t *testing.T) {
	t.Parallel()
	live := t.TempDir()
	store := open(t, vfs.Default, live, Log)
	defer store.Close()
	for number := range 6 {
		store.await(t, store.start(numbered(number, false)))
	}
	harmed, err := tryOpen(nil, harmedCopy(t, live, "*.log", func(path string) error {
		content, err := os.ReadFile(path)
		return errors.Join(err, flip(30)(path), flip(bytes.LastIndex(content, []byte("row 005")))(path))
	}), Log)
	if err == nil {
		count, _ := survivors(harmed)
		t.Errorf("with a bit flipped in its first record and in its last, the store opened with %d of 6 acknowledged writes", count)
		harmed.Close()
	} else if !errors.Is(err, ErrDamaged) {
		t.Error(err)
	}
}

// reusedLogFolder is as a kill leaves it. Its newest log is in a file that an earlier log filled with one value, and has six writes of some size.
// Ends says how long that log was after each, and lagging is its sync record as of the first.
func reusedLogFolder(t *testing.T, oldValue []byte, valueBytes int) (folder, log string, ends []int, lagging []byte) {
	live, folder := t.TempDir(), t.TempDir()
	store := open(t, vfs.Default, live, Log)
	defer store.Close()
	for range 3 {
		store.await(t, store.start(put("old", string(oldValue))))
		store.db.Flush()
		store.db.TestOnlyWaitForCleaning()
	}
	logs, _ := filepath.Glob(filepath.Join(live, "*.log"))
	log = slices.Max(logs)
	for number := range 6 {
		batch := numbered(number, false)
		batch.Put([]byte("~filler"), bytes.Repeat([]byte{'x'}, valueBytes))
		store.await(t, store.start(batch))
		saved, err := os.ReadFile(syncRecordFS{FS: vfs.Default}.syncRecordOf(log))
		if err != nil {
			t.Fatal(err)
		}
		if ends = append(ends, int(binary.LittleEndian.Uint64(saved))); number == 0 {
			lagging = saved
		}
	}
	if info, _ := os.Stat(log); int(info.Size()) <= ends[5] {
		t.Fatal("the test needs a log in a reused file")
	}
	if err := os.CopyFS(folder, os.DirFS(live)); err != nil {
		t.Fatal(err)
	}
	return folder, filepath.Base(log), ends, lagging
}

func zero(from, before int) func(path string) error {
	return func(path string) error {
		content, err := os.ReadFile(path)
		clear(content[from:before])
		return errors.Join(err, os.WriteFile(path, content, 0o644))
	}
}

// Pebble looks only at later blocks, and believes them only about as many bytes as were written in parts of blocks.
func TestASoundRecordAfterABadOneIsDamageWhateverTheSyncRecordSays(t *testing.T) {
	t.Parallel()
	for _, valueBytes := range [...]int{100, 40 << 10} {
		folder, log, ends, lagging := reusedLogFolder(t, make([]byte, 512<<10), valueBytes)
		syncRecordOf := syncRecordFS{FS: vfs.Default}.syncRecordOf
		lags := func(path string) error { return os.WriteFile(syncRecordOf(path), lagging, 0o644) }
		for what, example := range map[string]struct {
			harms []func(string) error
			left  int // or zero for damage
		}{
			"a header and the end wiped":      {[]func(string) error{zero(ends[1], ends[1]+40), zero(ends[5]-20, ends[5])}, 0},
			"a bit flipped after a power cut": {[]func(string) error{lags, flip(ends[4] - 1)}, 0},
			"a bit flipped, and no receipt":   {[]func(string) error{flip(ends[4] - 1), func(path string) error { return os.Remove(syncRecordOf(path)) }}, 0},
			"a torn last write":               {[]func(string) error{lags, zero(ends[4], ends[4]+60)}, 5},
			"a copy that missed two writes":   {[]func(string) error{zero(ends[3]+60, ends[5])}, 4},
		} {
			store, err := tryOpen(nil, harmedCopy(t, folder, log, func(path string) (err error) {
				for _, harm := range example.harms {
					err = errors.Join(err, harm(path))
				}
				return err
			}), Log)
			left := 0
			if err == nil {
				left, _ = survivors(store)
				store.Close()
			}
			if left != example.left || errors.Is(err, ErrDamaged) != (example.left == 0) {
				t.Errorf("with %s, in writes of %d bytes, %d were left, and Open gave %v", what, valueBytes, left, err)
			}
		}
	}
}

// Otherwise a client could have every node that is killed set its log aside.
func TestAnOldValueThatLooksLikeRecordsIsNotDamage(t *testing.T) {
	t.Parallel()
	genuine, log, ends, _ := reusedLogFolder(t, make([]byte, 64<<10), 100)
	records, err := os.ReadFile(filepath.Join(genuine, log))
	if err != nil {
		t.Fatal(err)
	}
	folder, sameLog, _, _ := reusedLogFolder(t, bytes.Repeat(records[:ends[5]], 40), 100)
	if sameLog != log {
		t.Fatalf("the test has forged records of %s, and needs those of %s", log, sameLog)
	}
	store, err := tryOpen(nil, folder, Log)
	if err != nil {
		t.Fatal(err)
	}
	store.Close()
}

func TestAFlippedBitAtTheVeryEndOfTheNewestLogIsNotAMissingEnd(t *testing.T) {
	t.Parallel()
	folder, log, ends, _ := reusedLogFolder(t, make([]byte, 64<<10), 100)
	for offset := ends[5] - endBytes; offset < ends[5]; offset += 5 {
		store, err := tryOpen(nil, harmedCopy(t, folder, log, flip(offset)), Log)
		if err == nil {
			count, _ := survivors(store)
			t.Errorf("with a bit flipped %d bytes from the end the store opened with %d of 6 acknowledged writes", ends[5]-offset, count)
			store.Close()
		} else if !errors.Is(err, ErrDamaged) {
			t.Error(err)
		}
	}
}
