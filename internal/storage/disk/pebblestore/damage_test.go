package pebblestore

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/quayside/tidemark/internal/storage/disk"
)

// damagedFolder holds two tables and a log, with one file harmed.
func damagedFolder(t *testing.T, pattern string, harm func(path string) error) string {
	folder := t.TempDir()
	store := open(t, nil, folder, State)
	random := rand.New(rand.NewPCG(1, 2))
	for part := range 3 {
		for index := range 40 {
			var value []byte
			for range 200 {
				value = fmt.Append(value, random.Uint32())
			}
			store.await(t, store.start(put(fmt.Sprint("row ", index, part), string(value))))
		}
		if part < 2 {
			store.db.Flush()
		}
	}
	store.Close()
	paths, _ := filepath.Glob(filepath.Join(folder, pattern))
	if err := harm(paths[len(paths)-1]); err != nil {
		t.Fatal(err)
	}
	return folder
}

// openWithADamagedTable works on a copy in memory. A store that has failed cannot be closed,
// and would go on writing to a real folder while that was being removed.
func openWithADamagedTable(t *testing.T) fixture {
	files := vfs.NewMem()
	if _, err := vfs.Clone(vfs.Default, files, damagedFolder(t, "*.sst", scribble), "store"); err != nil {
		t.Fatal(err)
	}
	return open(t, files, "store", State)
}

func scribble(path string) error {
	content, err := os.ReadFile(path)
	copy(content[len(content)/8:], "not what was written here")
	return errors.Join(err, os.WriteFile(path, content, 0o644))
}

func TestDamageIsFoundAtOpen(t *testing.T) {
	for pattern, harm := range map[string]func(string) error{"*.log": scribble, "MANIFEST-*": scribble, "*.sst": os.Remove, "MANIFEST*": os.Remove} {
		if _, err := tryOpen(nil, damagedFolder(t, pattern, harm), State); !errors.Is(err, ErrDamaged) {
			t.Errorf("with %s harmed, Open gave %v", pattern, err)
		}
	}
}

func TestDamageInATableStopsWhatMeetsIt(t *testing.T) {
	for name, use := range map[string]func(fixture){
		"scan": func(store fixture) { list(store, everything, disk.Ascending, 0) },
		"get": func(store fixture) {
			for index := range 40 {
				store.Get(fmt.Append(nil, "row ", index, 1))
			}
		},
	} {
		store := openWithADamagedTable(t)
		go func() {
			use(store)
			t.Errorf("a %s of a damaged table returned", name)
		}()
		if err := store.awaitFailure(t); !errors.Is(err, ErrDamaged) {
			t.Errorf("%s: the failure was %v", name, err)
		}
	}
}

func TestDamageIsFoundByACompaction(t *testing.T) {
	store := openWithADamagedTable(t)
	go store.compact(t.Context(), everything)
	if err := store.awaitFailure(t); !errors.Is(err, ErrDamaged) {
		t.Errorf("the failure was %v", err)
	}
}

func TestTheSystemsErrorsAreNotDamage(t *testing.T) {
	folder := damagedFolder(t, "LOCK", func(string) error { return nil })
	_, err := tryOpen(errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpen {
			return syscall.EMFILE
		}
		return nil
	})), folder, State)
	if err == nil || errors.Is(err, ErrDamaged) {
		t.Errorf("with no descriptors left, Open gave %v", err)
	}
}

// A restart would only meet a bad sector again. After any other failure of the disk the data may well be whole.
func TestOnlyASectorThatAlwaysFailsIsDamage(t *testing.T) {
	reads := func(operation errorfs.Op, name string) bool {
		return (operation.Kind == errorfs.OpFileRead || operation.Kind == errorfs.OpFileReadAt) && strings.Contains(filepath.Base(operation.Path), name)
	}
	for _, file := range [...]string{".sst", "MANIFEST-", ".log"} {
		var failures atomic.Int32
		for fault, example := range map[string]struct {
			fails          func(errorfs.Op) bool
			stops, damaged bool
		}{
			"a bad sector": {func(operation errorfs.Op) bool { return reads(operation, file) }, true, true},
			"a moment":     {func(operation errorfs.Op) bool { return reads(operation, file) && failures.Add(1) <= 2 }, false, false},
			"a dead disk": {func(operation errorfs.Op) bool {
				return reads(operation, file) || strings.HasSuffix(operation.Path, "probe")
			}, true, false},
		} {
			t.Run(fault+" in "+file, func(t *testing.T) {
				t.Parallel()
				// A store that has failed cannot be closed, and would go on writing to a real folder while it was being removed.
				files := vfs.NewMem()
				if _, err := vfs.Clone(vfs.Default, files, damagedFolder(t, "LOCK", os.Remove), "store"); err != nil {
					t.Fatal(err)
				}
				outcome := make(chan error, 2)
				go func() {
					store, err := Open("store", Options{
						Use: State, Family: func(key []byte) int { return min(len(key), len("prefix1")) }, Logger: slog.New(slog.DiscardHandler),
						Fail: func(err error) { outcome <- err },
						FS: inject(files, func(operation errorfs.Op) error {
							if example.fails(operation) {
								return syscall.EIO
							}
							return nil
						}),
					})
					if err == nil {
						list(store, everything, disk.Ascending, 0)
						err = store.Close()
					}
					outcome <- err
				}()
				if err := <-outcome; (err != nil) != example.stops || errors.Is(err, ErrDamaged) != example.damaged {
					t.Errorf("the outcome was %v", err)
				}
			})
		}
	}
}

func TestAnotherFormatIsNotDamage(t *testing.T) {
	folder := t.TempDir()
	other, err := Open(folder, Options{Use: State, Logger: slog.New(slog.DiscardHandler)}) // with no families
	if err != nil {
		t.Fatal(err)
	}
	other.Close()
	if _, err := tryOpen(nil, folder, State); !errors.Is(err, disk.ErrFormat) || errors.Is(err, ErrDamaged) {
		t.Errorf("Open gave %v", err)
	}
}
