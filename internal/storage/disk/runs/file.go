package runs

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/direct"
)

// magic ends every file. Its last byte is the number of the format.
const magic = "tidemark-run\x01"

// summary describes a file, which is its blocks of rows, its index, its filter and its tail, in that order.
type summary struct {
	salt                              uint32
	rowBytes, indexBytes, filterBytes int64
	// The rows' names are from first up to, but not including, end.
	first, end []byte
}

func (s *summary) encode(w *wire.Writer) {
	w.Uint(uint64(s.salt))
	w.Uint(uint64(s.rowBytes))
	w.Uint(uint64(s.indexBytes))
	w.Uint(uint64(s.filterBytes))
	w.Blob(s.first)
	w.Blob(s.end)
}

func decodeSummary(encoded []byte) (summary, error) {
	r := wire.NewReader(bytes.Clone(encoded))
	size := func() int64 {
		const most = 1 << 40
		number := r.Uint()
		if number > most {
			r.Fail()
		}
		return int64(number)
	}
	s := summary{salt: uint32(r.Uint()), rowBytes: size(), indexBytes: size(), filterBytes: size(), first: r.Blob(), end: r.Blob()}
	if r.Err() != nil || r.More() || bytes.Compare(s.first, s.end) >= 0 {
		return summary{}, damaged("a file's summary is malformed")
	}
	return s, nil
}

func (s *summary) tailOffset() int64 { return s.rowBytes + s.indexBytes + s.filterBytes }

// tail lets a file be read without the catalog. It is the sealed summary, zeros up to
// a size that a direct write can end at, and the summary's length and the magic.
func (s *summary) tail() []byte {
	w := wire.Writer{Bytes: make([]byte, sealBytes)}
	s.encode(&w)
	sealed := place{offset: s.tailOffset()}.seal(w.Bytes, plainBlock)
	unpadded := s.tailOffset() + int64(len(sealed)+4+len(magic))
	tail := append(sealed, make([]byte, -unpadded&(direct.Alignment-1))...)
	return append(binary.LittleEndian.AppendUint32(tail, uint32(len(sealed))), magic...)
}

// file is one sorted file. Any goroutine may read it while it has users.
type file struct {
	summary
	number uint64
	size   int64
	folder *folder
	users  atomic.Int32 // the tables that have it, and whoever is making or checking it

	loading sync.Mutex
	index   atomic.Pointer[index]
	filter  atomic.Pointer[filter] // nil once it has been shed

	opening  sync.RWMutex // held for reading through each read
	handle   vfs.File     // nil while it is closed
	bypasses bool         // the handle goes past the kernel's cache, by descriptor
	// descriptor is the handle's.
	descriptor uintptr
	used       atomic.Bool // since the folder last looked for one to close
}

func (f *file) release() {
	if f.users.Add(-1) == 0 {
		f.folder.discard(f)
	}
}

// blame says which file an error is of.
func (f *file) blame(err error) error {
	if err == nil {
		return nil
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w: %w", disk.ErrDamaged, err)
	}
	return fmt.Errorf("%s: %w", f.folder.pathOf(f.number), err)
}

// bufferSlack is how much longer than a read its buffer must be.
const bufferSlack = 2 * direct.Alignment

// read returns some of the file, within a direct.Buffer.
func (f *file) read(buffer []byte, offset int64, size int) (content []byte, err error) {
	return f.readIn(nil, buffer, offset, size)
}

// readIn is read for a task, which may be nil.
func (f *file) readIn(task *direct.Task, buffer []byte, offset int64, size int) (content []byte, err error) {
	if !f.used.Load() {
		f.used.Store(true)
	}
	if !f.opening.TryRLock() { // whoever wants it may be waiting for another task of the same loop
		task.StepAside()
		f.opening.RLock()
	}
	for f.handle == nil {
		f.opening.RUnlock()
		task.StepAside()
		if err := f.folder.open(f); err != nil {
			return nil, err
		}
		f.opening.RLock()
	}
	defer f.opening.RUnlock()
	f.folder.reads.Add(1)
	if !f.bypasses || !direct.Asynchronous() {
		f.folder.threadedReads.Add(1)
	}
	if !f.bypasses {
		task.StepAside()
		count, err := f.handle.ReadAt(buffer[:size], offset)
		if count == size {
			err = nil
		}
		return buffer[:size], err
	}
	defer f.folder.files.BeginRead().End()
	content, err = task.Fill(f.descriptor, buffer, offset, size)
	if err == nil {
		return content, nil
	}
	task.StepAside()
	err = f.folder.files.Reread(f.folder.pathOf(f.number), func() (err error) {
		content, err = direct.Fill(f.descriptor, buffer, offset, size)
		return err
	})
	return content, err
}

// loaded returns the index. The first call reads that and the filter.
func (f *file) loaded() (*index, error) {
	if held := f.index.Load(); held != nil {
		return held, nil
	}
	f.loading.Lock()
	defer f.loading.Unlock()
	if held := f.index.Load(); held != nil {
		return held, nil
	}
	index, filter, err := f.readIndex()
	if err == nil {
		f.keep(index, filter)
	}
	return index, err
}

func (f *file) readIndex() (*index, filter, error) {
	size := int(f.size - f.rowBytes)
	content, err := f.read(direct.Buffer(size+bufferSlack), f.rowBytes, size)
	if err != nil {
		return nil, nil, err
	}
	return f.parseEnd(content)
}

// parseEnd checks all of the file that follows its rows.
func (f *file) parseEnd(content []byte) (*index, filter, error) {
	if !bytes.Equal(content[f.indexBytes+f.filterBytes:], f.tail()) {
		return nil, nil, damaged("the file's end is not as the catalog says")
	}
	fences, err := place{f.salt, f.rowBytes}.unseal(content[:f.indexBytes], new([]byte))
	if err != nil {
		return nil, nil, err
	}
	bits, err := place{f.salt, f.rowBytes + f.indexBytes}.unseal(content[f.indexBytes:][:f.filterBytes], new([]byte))
	if err != nil {
		return nil, nil, err
	}
	if !filter(bits).valid() {
		return nil, nil, damaged("the filter is malformed")
	}
	index, err := parseIndex(bytes.Clone(fences), f.rowBytes)
	return index, bytes.Clone(bits), err
}

func (f *file) keep(index *index, families filter) {
	f.folder.memory.Add(index.memory() + int64(len(families)))
	f.filter.Store(&families)
	f.index.Store(index)
}

func (f *file) shedFilter() {
	if held := f.filter.Swap(nil); held != nil {
		f.folder.memory.Add(-int64(len(*held)))
	}
}

// mayHold is true of any family if there is no filter in memory, and of a nil one.
func (f *file) mayHold(family *familyHash) bool {
	held := f.filter.Load()
	return family == nil || held == nil || held.mayHold(family)
}
