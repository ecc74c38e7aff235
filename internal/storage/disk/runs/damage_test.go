package runs

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"math"
	"runtime"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/patient"
)

func readFile(t testing.TB, files vfs.FS, path string) []byte {
	opened, err := files.Open(path)
	check(t, err)
	defer opened.Close()
	content, err := io.ReadAll(opened)
	check(t, err)
	return content
}

func writeFile(t testing.TB, files vfs.FS, path string, content []byte) {
	made, err := files.Create(path, vfs.WriteCategoryUnspecified)
	check(t, err)
	_, err = made.Write(bytes.Clone(content))
	check(t, errors.Join(err, made.Sync(), made.Close()))
}

// sampleFile returns a store with one file, which has plain and compressed blocks.
func sampleFile(t testing.TB) (*Store, *file, []byte) {
	files := vfs.NewMem()
	s := openConverted(t, files)
	t.Cleanup(func() { s.Close() })
	batch := filled("t0", 80, 20)
	batch.Put(numbered("t0", 0), make([]byte, 300))
	batch.Delete(numbered("t0", 9))
	writeAndWait(s, batch)
	only := s.folder.all()[0]
	return s, only, readFile(t, files, s.folder.pathOf(only.number))
}

// alone returns a file with some content, of which nothing is in memory.
func alone(t testing.TB, described summary, content []byte) *file {
	files := vfs.NewMem()
	d := newFolder(patient.New(files, expendable, slog.New(slog.DiscardHandler), panicAt), testFolder, 1, 0)
	check(t, files.MkdirAll(d.path, 0o700))
	writeFile(t, files, d.pathOf(1), content)
	added := d.add(1, described)
	added.users.Add(1) // for its table
	return added
}

func rowsOf(f *file, asked query) (rows []byte, err error) {
	walk := newCursor([]piece{wholePiece(f)}, asked)
	defer walk.close()
	for walk.next() {
		rows = appendRow(rows, *walk.row, 0)
	}
	return rows, walk.err
}

func ignorePassed(int) error { return nil }

func TestEveryByteOfAFileIsChecked(t *testing.T) {
	_, sound, content := sampleFile(t)
	check(t, alone(t, sound.summary, content).verify(ignorePassed))
	wanted, err := rowsOf(sound, query{})
	check(t, err)
	for position := 0; position < len(content); position += thinning {
		harmed := bytes.Clone(content)
		harmed[position] ^= 1 << (position % 8)
		f := alone(t, sound.summary, harmed)
		got, err := rowsOf(f, query{})
		if !errors.Is(err, disk.ErrDamaged) || !bytes.HasPrefix(wanted, got) {
			t.Fatalf("with byte %d harmed, a scan gave %d bytes of rows and %v", position, len(got), err)
		}
		if err := f.verify(ignorePassed); !errors.Is(err, disk.ErrDamaged) {
			t.Fatalf("with byte %d harmed, the scrub gave %v", position, err)
		}
	}
}

func TestASoundBlockFailsInTheWrongPlace(t *testing.T) {
	block := place{salt: 7, offset: 4096}.seal([]byte("     rows"), plainBlock)
	for _, wrong := range []place{{8, 4096}, {7, 0}, {7, 4096 + 1<<32}} {
		if _, err := wrong.unseal(block, new([]byte)); !errors.Is(err, disk.ErrDamaged) {
			t.Errorf("at %v it gave %v", wrong, err)
		}
	}
}

func expectDamageOf(t *testing.T, table string, err error) {
	t.Helper()
	if blamed, named := errors.AsType[TableError](err); !named || string(blamed.Table) != table || !errors.Is(err, disk.ErrDamaged) {
		t.Errorf("got %v, and wanted damage of %s", err, table)
	}
}

// twoTables returns a closed store, and the path of the file that has the second.
func twoTables(t *testing.T) (files *vfs.MemFS, path string) {
	files = vfs.NewMem()
	s := openConverted(t, files)
	writeAndWait(s, filled("t0", 20, 20))
	writeAndWait(s, filled("t1", 20, 20))
	path = s.folder.pathOf(s.current.Load().tables[1].runs[0].pieces[0].file.number)
	check(t, s.Close())
	return files, path
}

func TestAFileThatIsMissingOrShortNamesItsTable(t *testing.T) {
	files, path := twoTables(t)
	writeFile(t, files, path, readFile(t, files, path)[1:])
	_, err := tryOpen(files, testFolder, tiny, panicAt)
	expectDamageOf(t, "t1", err)
	check(t, files.Remove(path))
	_, err = tryOpen(files, testFolder, tiny, panicAt)
	expectDamageOf(t, "t1", err)
}

func TestAStoreThatHasLostMostOfItsFilesIsDamagedAsAWhole(t *testing.T) {
	files, path := twoTables(t)
	folder := files.PathDir(path)
	names, err := files.List(folder)
	check(t, err)
	for _, name := range names {
		check(t, files.Remove(files.PathJoin(folder, name)))
	}
	_, err = tryOpen(files, testFolder, tiny, panicAt)
	if _, ofOne := errors.AsType[TableError](err); ofOne || !errors.Is(err, disk.ErrDamaged) {
		t.Errorf("got %v", err)
	}
}

func TestABadBlockNamesItsTableAndIsNeverReturned(t *testing.T) {
	files, path := twoTables(t)
	content := readFile(t, files, path)
	content[10]++
	writeFile(t, files, path, content)
	for name, read := range map[string]func(*Store){
		"get": func(s *Store) { s.Get(numbered("t1", 0)) },
		"fetch": func(s *Store) {
			s.ScanFamily(disk.Prefixed(numbered("t1", 0)), math.MaxInt, func(_, _ []byte) bool { return true })
		},
		"scan":  func(s *Store) { contentOf(s) },
		"scrub": func(s *Store) { s.survive(s.eachFile(func(f *file) error { return f.verify(ignorePassed) })) },
	} {
		ended := make(chan error, 1)
		s, err := tryOpen(files, testFolder, tiny, func(err error) {
			ended <- err
			runtime.Goexit()
		})
		check(t, err)
		go func() {
			read(s)
			ended <- errors.New(name + " returned")
		}()
		expectDamageOf(t, "t1", <-ended)
		s.Close()
	}
}

func TestGivingUpADamagedTableKeepsTheOthers(t *testing.T) {
	files, path := twoTables(t)
	harmed := readFile(t, files, path)[1:]
	writeFile(t, files, path, harmed)
	options := testOptions(files, panicAt)
	options.Loss = &Loss{disk.Prefixed([]byte("t1")), "aside"}
	for range 2 { // as after a crash before the owner had noted that it was done
		pebble, err := openPebble(files, testFolder, panicAt)
		check(t, err)
		s, err := open(testFolder, pebble, options, tiny)
		check(t, err)
		if all := contentOf(s); strings.Count(all, "\n") != 20 || all != listing(s, disk.Prefixed([]byte("t0")), disk.Ascending, 20) {
			t.Errorf("the store has\n%s", all)
		}
		expectNoLeak(t, s)
		check(t, s.Close())
		if !bytes.Equal(readFile(t, files, strings.Replace(path, testFolder, "aside", 1)), harmed) {
			t.Error("the damaged file was not kept")
		}
	}
}

func TestRunsWithoutACatalogAreLeftAlone(t *testing.T) {
	files, path := twoTables(t)
	names, err := files.List(testFolder)
	check(t, err)
	for _, name := range names {
		if name != folderName {
			check(t, files.Remove(files.PathJoin(testFolder, name)))
		}
	}
	if _, err := tryOpen(files, testFolder, tiny, panicAt); !errors.Is(err, disk.ErrDamaged) {
		t.Errorf("opening gave %v", err)
	}
	readFile(t, files, path)
}

// The fuzzed parts get true checksums, so that they reach the code behind those.
func FuzzFile(f *testing.F) {
	_, sound, content := sampleFile(f)
	index, families, err := sound.readIndex()
	check(f, err)
	f.Add(content[:sound.rowBytes], index.fences, []byte(families), []byte("\x06000007"))
	f.Fuzz(func(t *testing.T, rows, fences, families, name []byte) {
		described := summary{rowBytes: int64(len(rows)), first: nil, end: []byte{0xff}}
		content := bytes.Clone(rows)
		if index, err := parseIndex(fences, described.rowBytes); err == nil {
			offsets := index.appendOffsets(nil, 0, index.blocks, new(rowReader))
			for number, start := range offsets[:index.blocks] {
				place{offset: start}.seal(content[start:offsets[number+1]], content[start+4])
			}
		}
		appendSealed := func(part []byte) int64 {
			sealed := place{offset: int64(len(content))}.seal(append(make([]byte, sealBytes), part...), plainBlock)
			content = append(content, sealed...)
			return int64(len(sealed))
		}
		described.indexBytes = appendSealed(fences)
		described.filterBytes = appendSealed(families)
		fuzzed, family := alone(t, described, append(content, described.tail()...)), hashOf(name)
		expectDamageAtWorst := func(_ any, err error) {
			if err != nil && !errors.Is(err, disk.ErrDamaged) {
				t.Fatal(err)
			}
		}
		for _, asked := range []query{{}, {order: disk.Descending}, {names: only(name), family: &family}, {names: names{from: name}, access: sweeping}} {
			expectDamageAtWorst(rowsOf(fuzzed, asked))
		}
		expectDamageAtWorst(fuzzed.sample(0.5))
		expectDamageAtWorst(nil, fuzzed.verify(ignorePassed))
	})
}

func FuzzCatalog(f *testing.F) {
	_, sound, _ := sampleFile(f)
	known := &file{summary: sound.summary, number: 1}
	whole := run{pieces: []piece{wholePiece(known)}}
	var described, runs wire.Writer
	known.encode(&described)
	encodeRuns(&runs, []run{{tier: baseTier, inputs: 1}, whole.without(only([]byte("\x06000007")))})
	f.Add(described.Bytes)
	f.Add(runs.Bytes)
	f.Fuzz(func(t *testing.T, row []byte) {
		if decoded, err := decodeSummary(row); err == nil && (decoded.tailOffset()+int64(len(decoded.tail())))%4096 != 0 {
			t.Error("the file would not end at a page")
		}
		decoded, err := decodeRuns(row, map[uint64]*file{1: known})
		if err != nil {
			return
		}
		var once, twice wire.Writer
		encodeRuns(&once, decoded)
		decoded, err = decodeRuns(once.Bytes, map[uint64]*file{1: known})
		check(t, err)
		if encodeRuns(&twice, decoded); !bytes.Equal(once.Bytes, twice.Bytes) {
			t.Error("the runs changed as they were saved")
		}
	})
}
