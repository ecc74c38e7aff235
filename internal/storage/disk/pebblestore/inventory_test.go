package pebblestore

import (
	"errors"
	"fmt"
	"io"
	"maps"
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

func TestAnyLogsThatAreRemovedWithTheirSyncRecordsAreMissed(t *testing.T) {
	t.Parallel()
	for _, use := range [...]Use{Log, State} {
		folder, logs := unflushedFolder(t, use)
		for chosen := 1; chosen < 1<<len(logs); chosen++ {
			harmed := folder
			for index, log := range logs {
				if chosen>>index&1 == 1 {
					harmed = harmedCopy(t, harmed, log, alsoItsSyncRecord(os.Remove))
				}
			}
			expectDamage(t, harmed, use)
			if chosen < 1<<(len(logs)-1) { // the newest log's sync record names the others too
				expectDamage(t, harmedCopy(t, harmed, inventoryFile, os.Remove), use)
			}
		}
	}
}

// image is the content of each file in a folder.
type image map[string]string

func imageOf(t *testing.T, files vfs.FS) image {
	names, _ := files.List("store")
	taken := image{}
	for _, name := range names {
		var content strings.Builder
		if err := (syncRecordFS{FS: files}).read("store/"+name, wholeFile, &content); err != nil {
			t.Fatal(err)
		}
		taken[name] = content.String()
	}
	return taken
}

// rows opens an image, and says how many rows it has and whether they are the first ones.
func (i image) rows(t *testing.T, use Use) (count int, whole bool, err error) {
	files := vfs.NewMem()
	files.MkdirAll("store", 0o700)
	for name, content := range i {
		file, _ := files.Create("store/"+name, vfs.WriteCategoryUnspecified)
		file.Write([]byte(content))
		file.Close()
	}
	store, err := tryOpen(files, "store", use)
	if err != nil {
		if !errors.Is(err, ErrDamaged) {
			t.Fatal(err)
		}
		return 0, false, err
	}
	defer store.Close()
	count, whole = len(list(store, disk.Prefixed([]byte("row")), disk.Ascending, 0)), true
	for number := range count {
		_, found := store.Get(fmt.Appendf(nil, "row %03d", number))
		whole = whole && found
	}
	return count, whole, nil
}

// moment is what a kill would leave, and how many writes had been acknowledged by then.
type moment struct {
	image
	acknowledged int
}

// history runs a store through these steps, and returns the moment after each:
//
//	w  a small write
//	W  a large one, which the state store enters in its manifest and in no log
//	O  a large one that overlaps the memtable, which the state store enters in a log of its own
//	f  a flush
//	s  the start of a flush that never ends
//	r  a restart
func history(t *testing.T, use Use, steps string, beforeEachChange func(*crashableFS, int)) (moments []moment) {
	real, released := newCrashableFS(), make(chan struct{})
	values := rand.New(rand.NewPCG(1, 2))
	var stuck atomic.Bool
	var acknowledged atomic.Int32
	files := inject(real, func(operation errorfs.Op) error {
		if stuck.Load() && operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".sst") && !strings.Contains(operation.Path, "incoming") {
			<-released
		}
		if beforeEachChange != nil && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			beforeEachChange(real, int(acknowledged.Load()))
		}
		return nil
	})
	store := open(t, files, "store", use)
	for _, step := range steps {
		switch step {
		case 'f':
			store.db.Flush()
		case 's':
			stuck.Store(true)
			store.db.AsyncFlush()
		case 'r':
			store.Close()
			store = open(t, files, "store", use)
		default:
			// The values differ, since a reused log whose old bytes are within a few bits of the new ones passes for a harmed one.
			batch := put(fmt.Sprintf("row %03d", acknowledged.Load()), fmt.Sprint(values.Uint64()))
			if step == 'O' {
				batch.Put([]byte("first"), nil)
			}
			if step != 'w' {
				batch.Put(fmt.Appendf(nil, "row %03d", acknowledged.Load()), make([]byte, 130<<10))
			}
			store.await(t, store.start(batch))
			acknowledged.Add(1)
		}
		store.db.TestOnlyWaitForCleaning()
		moments = append(moments, moment{imageOf(t, real.CrashClone(killed())), int(acknowledged.Load())})
	}
	close(released)
	store.Close()
	return moments
}

func killed() vfs.CrashCloneCfg {
	return vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 2))}
}

func newestLog(of image) string {
	return slices.Max(slices.DeleteFunc(slices.Collect(maps.Keys(of)), func(name string) bool { return !strings.HasSuffix(name, logSuffix) }))
}

// A store that opens has every write. Only if its newest log is put back may it lack the last ones, as any disk that has gone back does.
func TestNoTwoFilesThatAreRemovedOrPutBackLeaveAHole(t *testing.T) {
	t.Parallel()
	for name, example := range map[string]struct {
		use   Use
		steps string
	}{
		"logs":            {Log, "wfwrwfwwswwsww"},
		"tables":          {State, "wrwWwfwWwWw"},
		"a table last":    {State, "wfwwW"},
		"a table in logs": {State, "wfwswOw"},
		"just restarted":  {State, "wWrWrrw"},
	} {
		t.Run(name, func(t *testing.T) {
			if testing.Short() && len(example.steps) > 5 {
				t.Skip("opens about a thousand stores")
			}
			t.Parallel()
			moments := history(t, example.use, example.steps, nil)
			last := moments[len(moments)-1]
			type harm struct {
				file, what string
				content    string
			}
			var harms []harm
			for file := range last.image {
				harms = append(harms, harm{file: file, what: "removed"})
			}
			seen := map[[2]string]bool{}
			for step, earlier := range moments {
				for file, content := range earlier.image {
					if now, has := last.image[file]; (!has || now != content) && !seen[[2]string{file, content}] {
						seen[[2]string{file, content}] = true
						harms = append(harms, harm{file, fmt.Sprint("as after step ", step), content})
					}
				}
			}
			opened := 0
			for index, first := range harms {
				for _, second := range harms[index:] {
					harmed, mayGoBack := maps.Clone(last.image), false
					for _, harm := range [...]harm{first, second} {
						if harmed[harm.file] = harm.content; harm.what == "removed" {
							delete(harmed, harm.file)
						} else if harm.file == newestLog(last.image) {
							mayGoBack = true
						}
					}
					if count, whole, err := harmed.rows(t, example.use); err == nil {
						if opened++; !whole || count < last.acknowledged && !mayGoBack {
							t.Errorf("with %s %s and %s %s the store opened with %d of %d writes; with no hole: %v",
								first.file, first.what, second.file, second.what, count, last.acknowledged, whole)
						}
					}
				}
			}
			t.Logf("%d of %d folders opened", opened, len(harms)*(len(harms)+1)/2)
		})
	}
}

// A copier takes each file at a moment of its own. It may miss those that were made after it listed the folder, or removed before it came to them.
func TestAFolderThatIsCopiedWhileInUseHasNoHole(t *testing.T) {
	t.Parallel()
	for _, use := range [...]Use{Log, State} {
		const steps = "wwwWwwfwwWwfwwwOfww" // O starts a flush, which must not end during a small write
		moments, random := history(t, use, steps, nil), rand.New(rand.NewPCG(1, 2))
		for range 300 {
			from := random.IntN(len(moments))
			span := 1 + random.IntN(min(len(moments)-from, 5))
			copied := image{}
			for _, file := range slices.Sorted(maps.Keys(moments[from].image)) {
				if content, has := moments[from+random.IntN(span)].image[file]; has {
					copied[file] = content
				}
			}
			during := steps[from+1 : from+span]
			if count, whole, err := copied.rows(t, use); err != nil && strings.Trim(during, "w") == "" {
				t.Errorf("a copy that met only the small writes after step %d: %v", from, err)
			} else if err == nil && (!whole || count < moments[from].acknowledged) {
				t.Errorf("a copy that met %q after step %d has %d of %d writes; with no hole: %v", during, from, count, moments[from].acknowledged, whole)
			}
		}
	}
}

func TestNoCrashLeavesAnInventoryThatIsNotMet(t *testing.T) {
	t.Parallel()
	for name, use := range map[string]Use{"log": Log, "state": State} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var cuts []moment
			var cutting sync.Mutex
			random := rand.New(rand.NewPCG(1, 2))
			history(t, use, "wWwfwfwOwrrWwswOw", func(files *crashableFS, acknowledged int) {
				cutting.Lock()
				defer cutting.Unlock()
				for _, lucky := range [...]int{0, 50, 100} {
					cuts = append(cuts, moment{imageOf(t, files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: lucky, RNG: random})), acknowledged})
				}
			})
			for number, cut := range cuts {
				if count, whole, err := cut.rows(t, use); err != nil || !whole || count < cut.acknowledged {
					t.Fatalf("cut %d of %d left %d of %d writes; with no hole: %v; Open gave %v", number, len(cuts), count, cut.acknowledged, whole, err)
				}
			}
		})
	}
}

// The log's sync record is not synced, and so does not name the manifest on which its record builds.
func TestAManifestThatIsPutBackAfterAPowerCutIsMissed(t *testing.T) {
	t.Parallel()
	files := newCrashableFS()
	store := open(t, files, "store", State)
	defer store.Close()
	before := imageOf(t, files)
	store.await(t, store.start(put("row 000", string(make([]byte, 130<<10)))))
	store.await(t, store.start(put("row 001", "")))
	left := imageOf(t, files.CrashClone(vfs.CrashCloneCfg{}))
	for file, content := range before {
		if strings.Contains(file, manifestPrefix) || file == inventoryFile {
			left[file] = content
		}
	}
	if count, whole, err := left.rows(t, State); err == nil {
		t.Errorf("the store opened with %d of 2 writes; with no hole: %v", count, whole)
	}
}

// unlockedFS lets a store be opened beside one that stands for a killed process.
type unlockedFS struct{ vfs.FS }

func (unlockedFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// The next process reads what the killed one had yet to sync, and removes the log that this says has been flushed.
func TestAPowerCutAfterAKillDuringAFlushIsNotDamageAndLosesNothing(t *testing.T) {
	t.Parallel()
	files, dead := newCrashableFS(), make(chan struct{})
	var dying atomic.Bool
	first := open(t, inject(unlockedFS{files}, func(operation errorfs.Op) error {
		syncs := operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData
		if dying.Load() && syncs && strings.HasPrefix(filepath.Base(operation.Path), manifestPrefix) {
			close(dead)
			select {}
		}
		return nil
	}), "store", Log)
	first.await(t, first.start(put("row 000", "")))
	dying.Store(true)
	first.db.AsyncFlush()
	<-dead
	second := open(t, unlockedFS{files}, "store", Log)
	defer second.Close()
	second.db.TestOnlyWaitForCleaning()
	second.syncRecords.syncFolder("store/")
	if count, _, err := imageOf(t, files.CrashClone(vfs.CrashCloneCfg{})).rows(t, Log); count != 1 {
		t.Errorf("the write was lost, and Open gave %v", err)
	}
}
