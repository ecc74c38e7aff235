package runs

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quayside/tidemark/internal/storage/disk"
)

func numbered(prefix string, number int) []byte {
	return familyOf([]byte(prefix), fmt.Sprintf("%06d", number))
}

// filled has so many keys of a table, with values that do not compress.
func filled(prefix string, keys, valueBytes int) *disk.Batch {
	batch, value := new(disk.Batch), make([]byte, valueBytes)
	for number := range keys {
		for position := range value {
			value[position] = byte(rand.Uint32())
		}
		batch.Put(numbered(prefix, number), value)
	}
	return batch
}

// openRoomy has sizes at which a file's padding does not matter.
func openRoomy(t *testing.T, files vfs.FS) *Store {
	tuned := usualTuning
	tuned.leastPieceBytes, tuned.leastAppendedBytes = 256<<10, 32<<10
	s, err := tryOpen(files, testFolder, tuned, panicAt)
	check(t, err)
	convertAll(t, s)
	t.Cleanup(func() { s.Close() })
	return s
}

func TestSpaceComesBackWhenSmallRowsReplaceLargeOnes(t *testing.T) {
	const keys, valueBytes = 2000, 2000
	for _, each := range []struct {
		deleted       int
		atOnce, later bool
	}{{keys / 20, false, false}, {keys * 2 / 5, false, true}, {keys * 9 / 10, true, true}} {
		s, now := openRoomy(t, vfs.NewMem()), time.Now()
		writeAndWait(s, filled("t0", keys, valueBytes))
		writeAndWait(s, filled("t0", each.deleted, 10))
		_, err := s.surveyOne(now)
		check(t, err)
		freedBy := func(now time.Time) bool {
			mergeAll(t, s, now)
			return s.folder.bytes.Load() < int64(keys-each.deleted/2)*valueBytes
		}
		if atOnce, later := freedBy(now), freedBy(now.Add(usualTuning.patience)); atOnce != each.atOnce || later != each.later {
			t.Errorf("with %d of %d keys deleted, space came back at once: %v, and later: %v", each.deleted, keys, atOnce, later)
		}
	}
}

func TestADeletedTableIsFreedOnceItsViewsAreClosed(t *testing.T) {
	s := openRoomy(t, vfs.NewMem())
	writeAndWait(s, filled("t0", 100, 100))
	view, before := s.Freeze(), contentOf(s)
	batch := new(disk.Batch)
	batch.DeleteSpan(disk.Prefixed([]byte("t")))
	writeAndWait(s, batch)
	check(t, s.removeUnused())
	if contentOf(view) != before || contentOf(s) != "" {
		t.Error("the view or the store has the wrong rows")
	}
	view.Close()
	view.Close()
	expectNoLeak(t, s)
	if s.folder.bytes.Load() != 0 || s.folder.memory.Load() != 0 {
		t.Errorf("%d bytes of disk and %d of memory are left", s.folder.bytes.Load(), s.folder.memory.Load())
	}
}

func TestANarrowViewKeepsOnlyItsOwnTable(t *testing.T) {
	s := openRoomy(t, vfs.NewMem())
	for _, prefix := range []string{"a", "t0", "t1"} {
		writeAndWait(s, filled(prefix, 100, 100))
	}
	span := disk.Span{Start: []byte("a"), End: []byte("t1")}
	view, before := disk.Narrow(s.Freeze(), span), listing(s, span, disk.Ascending, 1000)
	batch := new(disk.Batch)
	batch.DeleteSpan(everything)
	writeAndWait(s, batch)
	check(t, s.removeUnused())
	if listing(view, span, disk.Ascending, 1000) != before || len(s.folder.all()) != 1 {
		t.Errorf("the view has the wrong rows, or keeps too much: %d files", len(s.folder.all()))
	}
	view.Close()
	expectNoLeak(t, s)
}

func TestACopyThatComesInOrderIsNotMerged(t *testing.T) {
	s := openRoomy(t, vfs.NewMem())
	value := make([]byte, 50_000)
	for page := range 30 {
		rand.NewChaCha8([32]byte{byte(page)}).Read(value)
		batch := new(disk.Batch)
		batch.Put(numbered("t0", page), value)
		writeAndWait(s, batch)
		mergeAll(t, s, time.Now().Add(time.Duration(page)*time.Hour))
	}
	if runs := s.current.Load().tables[0].runs; len(runs) != 1 || s.rewrittenBytes.Load() > 0 {
		t.Errorf("there are %d runs, and %d bytes were rewritten", len(runs), s.rewrittenBytes.Load())
	}
}

func TestAMergeOfTheBaseNeedsLittleRoom(t *testing.T) {
	s := openRoomy(t, vfs.NewMem())
	writeAndWait(s, filled("t0", 4000, 2000))
	s.purges.Add(1)
	mergeAll(t, s, time.Now()) // into pieces
	before := s.folder.bytes.Load()
	s.purges.Add(1)
	for found := true; found; check(t, s.removeUnused()) {
		var err error
		found, err = s.mergeOne(time.Now())
		check(t, err)
		if now := s.folder.bytes.Load(); now > before+before/8 {
			t.Fatalf("a table of %d bytes took %d", before, now)
		}
	}
}

func anyFileHas(t *testing.T, files vfs.FS, folder string, text []byte) bool {
	names, err := files.List(folder)
	check(t, err)
	for _, name := range names {
		opened, err := files.Open(files.PathJoin(folder, name))
		if err != nil {
			continue // it has just been removed
		}
		content, err := io.ReadAll(opened)
		opened.Close()
		check(t, err)
		if bytes.Contains(content, text) {
			return true
		}
	}
	return false
}

func TestPurgeErasesADeletedValueAndWaitsForViews(t *testing.T) {
	files, secret := vfs.NewMem(), []byte("a home address")
	s := openRoomy(t, files)
	s.startBackground()
	batch := filled("t0", 1000, 100)
	batch.Put(numbered("t0", 500), secret)
	writeAndWait(s, batch)
	view := s.Freeze()
	batch = new(disk.Batch)
	batch.Delete(numbered("t0", 500))
	writeAndWait(s, batch)

	soon, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	if s.Purge(soon, 0) == nil || !anyFileHas(t, files, s.folder.path, secret) {
		t.Error("the purge did not wait for a view that has the value")
	}
	view.Close()
	check(t, s.Purge(t.Context(), 0))
	if anyFileHas(t, files, s.folder.path, secret) {
		t.Error("the value is still on the disk")
	}
}

func TestACopyKeepsItsRowsWhileTheStoreGoesOn(t *testing.T) {
	path, copied := t.TempDir(), t.TempDir()+"/copy"
	s, err := tryOpen(vfs.Default, path, tiny, panicAt)
	check(t, err)
	defer s.Close()
	writeAndWait(s, filled("t1", 50, 20))
	check(t, s.beginConversion())
	writeAndWait(s, filled("t0", 50, 20))
	wanted := contentOf(s)
	check(t, s.Copy(copied))
	writeAndWait(s, filled("t0", 50, 20))
	convertAll(t, s)
	s.purges.Add(1)
	mergeAll(t, s, time.Now())

	pebble, err := openPebble(vfs.Default, copied, panicAt)
	check(t, err)
	defer pebble.Close()
	opened, err := OpenReadOnly(copied, pebble, testOptions(nil, panicAt))
	check(t, err)
	defer opened.Close()
	if contentOf(opened) != wanted {
		t.Error("the copy has other rows")
	}
}
