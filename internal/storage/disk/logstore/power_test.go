package logstore

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// reopen returns what a crash holds. It checks that a second loss of power takes none of that back, and that the store goes on.
func reopen(t *testing.T, files *vfs.MemFS) string {
	t.Helper()
	store := openOn(t, files)
	found := digest(store)
	expectAfterPowerLoss(t, files, found)
	commit(store, putting("later", 1))
	expectAfterPowerLoss(t, files, digest(store))
	must(t, store.Close())
	return found
}

func expectAfterPowerLoss(t *testing.T, files *vfs.MemFS, wanted string) {
	t.Helper()
	left, err := OpenReadOnly(files.CrashClone(vfs.CrashCloneCfg{}), here, func(err error) { t.Fatal(err) })
	must(t, err)
	if digest(left) != wanted {
		t.Fatalf("the store showed %s, but a loss of power leaves %s", wanted, digest(left))
	}
}

func TestNoLossOfPowerIsDamageOrLosesAConfirmedCommit(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			work := newWorkload(seed)
			work.repetitive = seed == 3
			files := newCrashingDisk(vfs.NewCrashableMem(), seed)
			history := []string{digest(work.model)}
			store := openOn(t, files)
			for range 150 {
				if work.repetitive {
					store.Compress()
				}
				// Batches that are queued together mostly share a commit.
				durable := make(chan struct{}, 3)
				together := 1 + work.random.IntN(cap(durable))
				for range together {
					batch := work.next()
					history = append(history, digest(work.model))
					files.count(&files.begun)
					store.Write(batch, func() {
						files.count(&files.confirmed)
						durable <- struct{}{}
					})
				}
				for range together {
					<-durable
				}
				switch work.random.IntN(50) {
				case 0, 1:
					must(t, store.Close())
					store = openOn(t, files)
				case 2:
					store.Reclaim()
				}
				for _, crash := range files.takeCrashes() {
					found := slices.Index(history, reopen(t, crash.files))
					if found < crash.confirmed || found > crash.begun {
						t.Fatalf("found the rows of step %d, and not of one from %d to %d", found, crash.confirmed, crash.begun)
					}
				}
			}
			must(t, store.Close())
		})
	}
}

func TestALossOfPowerDuringAConversionLeavesOneWholeStore(t *testing.T) {
	for seed := range uint64(10) {
		work := newWorkload(seed)
		for range 50 {
			work.next()
		}
		memory := vfs.NewCrashableMem()
		old := folder{memory, here}
		must(t, memory.MkdirAll(here, 0o700))
		oldFiles := []string{"a", "b"}
		for _, name := range oldFiles {
			must(t, old.write(name, []byte(name)))
		}
		must(t, old.sync())
		must(t, old.parent().sync())

		files := newCrashingDisk(memory, seed)
		must(t, Draft(files, here, work.model))
		must(t, Replace(files, here))
		expectAfterPowerLoss(t, memory, digest(work.model))
		for _, crash := range files.takeCrashes() {
			must(t, Recover(crash.files, here))
			folders, _ := crash.files.List("/")
			if !slices.Equal(folders, []string{"log"}) {
				t.Fatalf("the folders are %v", folders)
			}
			names, _ := crash.files.List(here)
			slices.Sort(names)
			if !slices.Equal(names, oldFiles) {
				expectAfterPowerLoss(t, crash.files, digest(work.model))
			}
		}
	}
}
