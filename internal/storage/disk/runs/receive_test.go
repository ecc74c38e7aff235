package runs

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quayside/tidemark/internal/storage/disk"
)

// These tests copy the space "p" of one store to the space "q" of another.
var sourceSpace, targetSpace = []byte("p"), []byte("q")

func openWithSpaces(t *testing.T, files vfs.FS) *Store {
	options := testOptions(files, panicAt)
	options.Layout.Table = func(key []byte) int {
		if len(key) >= 2+disk.FileIDBytes && key[1] == disk.HeldFiles {
			return 2 + disk.FileIDBytes
		} else if len(key) >= 3 && key[1] == 't' {
			return 3
		}
		return 0
	}
	pebble, err := openPebble(files, testFolder, panicAt)
	check(t, err)
	s, err := open(testFolder, pebble, options, tiny)
	check(t, err)
	if !s.Converted() {
		convertAll(t, s)
	}
	return s
}

// fillSource leaves deleted spans, files of several parts, and perhaps a merge that is half done.
func fillSource(t *testing.T, s *Store, r *traffic, batches int) {
	for range batches {
		changes := r.changes(10)
		if r.IntN(10) == 0 {
			large := make([]byte, r.IntN(3*partBytes))
			for at := range large {
				large[at] = byte(r.Uint32())
			}
			changes = append(changes, disk.Change{Key: familyOf([]byte("t0"), "large"), Value: large})
		}
		for at, change := range changes {
			changes[at].Key = slices.Concat(sourceSpace, change.Key)
			if change.Action == disk.DeleteSpan {
				changes[at].Value = slices.Concat(sourceSpace, change.Value)
			}
		}
		writeAndWait(s, batchOf(changes))
		_, err := s.mergeOne(time.Now())
		check(t, err)
	}
}

// copyFiles goes by pages of a few rows, skips the files that the target holds, and stops after so many rows. It returns the files skipped.
func copyFiles(view disk.View, target *Store, r *traffic, mostRows int, alter func(disk.FileRow, []byte) []byte) (skipped int) {
	files, _ := disk.InFiles(view)
	copy := r.Uint64()
	for from := []byte{disk.FileForm}; from != nil && mostRows > 0; {
		batch, left, start := new(disk.Batch), 1+r.IntN(6), from
		from = nil
		files.ScanFiles(sourceSpace, disk.Prefixed(sourceSpace), start, func(name, value []byte) bool {
			row := disk.FileRow(name)
			if left == 0 {
				from = bytes.Clone(name)
				return false
			}
			left--
			mostRows--
			id, offset, isPart := row.Part()
			_, held := findTable(target.current.Load().tables, binary.BigEndian.AppendUint64([]byte("qf"), id))
			if loose, isLoose := row.Loose(); isLoose {
				batch.PutUnder(targetSpace, loose, value)
			} else if !isPart || !held {
				batch.PutFileRow(copy, targetSpace, row, alter(row, value))
			} else if offset == 0 {
				skipped++
			}
			return true
		})
		writeAndWait(target, batch)
	}
	return skipped
}

func unaltered(_ disk.FileRow, value []byte) []byte { return value }

func contentIn(reader disk.Reader, space []byte) string {
	return strings.ReplaceAll("\n"+listing(reader, disk.Prefixed(space), disk.Ascending, 1<<30), "\n\""+string(space), "\n")
}

func TestACopyOfFilesIsExactAndOutlastsACrash(t *testing.T) {
	skipped := 0
	for seed := range uint64(20 / thinning) {
		r, files := newTraffic(seed), newCrashableFS()
		source, target := openWithSpaces(t, vfs.NewMem()), openWithSpaces(t, files)
		fillSource(t, source, r, 30)
		view := source.Freeze()
		copyFiles(view, target, r, r.IntN(20), unaltered)
		view.Close()
		survivor := files.crash(r.IntN(101))
		check(t, target.Close())

		target = openWithSpaces(t, survivor)
		mergeAll(t, target, time.Now().Add(2*time.Hour))
		rows := new(disk.Batch)
		rows.DeleteSpan(disk.Span{Start: targetSpace, End: []byte("qf")})
		rows.DeleteSpan(disk.Span{Start: []byte("qg"), End: []byte("r")})
		writeAndWait(target, rows)
		fillSource(t, source, r, 2)
		view = source.Freeze()
		want := contentIn(view, sourceSpace)
		fillSource(t, source, r, 5)
		skipped += copyFiles(view, target, r, 1<<30, unaltered)
		view.Close()

		for range 2 {
			if contentIn(target, targetSpace) != want {
				t.Fatalf("seed %d: the copy differs", seed)
			}
			mergeAll(t, target, time.Now())
			expectNoLeak(t, target)
			check(t, target.Close())
			target = openWithSpaces(t, survivor)
		}
		check(t, target.Close())
		check(t, source.Close())
	}
	if skipped == 0 {
		t.Error("no file was kept through a crash")
	}
}

type notedAge struct{ age time.Duration }

func (n *notedAge) GarbageAge() time.Duration        { return n.age }
func (n *notedAge) InheritGarbage(age time.Duration) { n.age = age }

func TestACopyOfFilesBringsTheAgeOfTheirGarbage(t *testing.T) {
	r := newTraffic(1)
	source, target := openWithSpaces(t, vfs.NewMem()), openWithSpaces(t, vfs.NewMem())
	source.options.Garbage, target.options.Garbage = &notedAge{time.Hour}, new(notedAge)
	fillSource(t, source, r, 5)
	view := disk.Narrow(source.Freeze(), disk.Prefixed(sourceSpace))
	copyFiles(view, target, r, 1<<30, unaltered)
	view.Close()
	if age := target.options.Garbage.GarbageAge(); age != time.Hour {
		t.Errorf("the target's garbage is %v old", age)
	}
	check(t, target.Close())
	check(t, source.Close())
}

func TestACopyWithAnUnsoundFileOrThatIsGivenUpLeavesNothing(t *testing.T) {
	r := newTraffic(1)
	source, target := openWithSpaces(t, vfs.NewMem()), openWithSpaces(t, vfs.NewMem())
	fillSource(t, source, r, 30)
	view := source.Freeze()
	expectEmpty := func(after string) {
		target.dropping.Wait()
		if contentIn(target, targetSpace) != "\n" {
			t.Errorf("rows stay after %s", after)
		}
		expectNoLeak(t, target)
	}
	for name, harm := range map[string]func([]byte) []byte{
		"a short part": func(part []byte) []byte { return part[1:] },
		"a bad end":    func(part []byte) []byte { return append(bytes.Clone(part[:len(part)-1]), 0xee) },
	} {
		copyFiles(view, target, r, 1<<30, func(row disk.FileRow, value []byte) []byte {
			if _, offset, isPart := row.Part(); isPart && offset == 0 && len(value) < partBytes && r.IntN(2) == 0 {
				return harm(value)
			}
			return value
		})
		expectEmpty(name)
	}
	for rows := range 12 {
		copyFiles(view, target, r, rows, unaltered)
		all := new(disk.Batch)
		all.DeleteSpan(disk.Prefixed(targetSpace))
		writeAndWait(target, all)
		expectEmpty("a copy that was given up")
	}
	view.Close()
	check(t, target.Close())
	check(t, source.Close())
}
