package runs

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/s2"

	"github.com/quayside/tidemark/internal/storage/disk/direct"
)

// writeKind is how a file is written.
type writeKind struct {
	category vfs.DiskWriteCategory
	// transferBytes is the most that a sync of the log can find ahead of it, from this file.
	transferBytes int
}

// expendable files give up on a full disk. The others wait for room.
const expendable vfs.DiskWriteCategory = "merge"

var (
	forCheckpoint = writeKind{vfs.WriteCategoryUnspecified, 64 << 10}
	// forHurry is for a batch that somebody waits for. With small transfers, the disk's latency would bound its speed.
	forHurry = writeKind{vfs.WriteCategoryUnspecified, mostTransferBytes}
	forMerge = writeKind{expendable, 128 << 10}
)

const mostTransferBytes = 512 << 10

var transferBuffers = sync.Pool{New: func() any { return new(direct.Buffer(mostTransferBytes)) }}

// writer makes one file, of rows that come in order. After an error it does nothing, and finish returns that.
type writer struct {
	summary
	folder     *folder
	family     func(name []byte) int
	blockBytes int
	number     uint64
	handle     vfs.File
	err        error

	lent     *[]byte
	transfer []byte // the end of the file, which is not yet written
	size     int64  // with transfer

	block      []byte // with room for its seal
	overhead   int    // the part of block that is its seal and its first name
	compressed []byte
	// plainAhead is how many blocks will not be tried, since one did not compress.
	plainAhead int

	last       []byte // name
	lastFamily int
	rows       int

	fence, lastFence []byte
	fences           []byte // with room for its seal
	blocks           int
	families         pebble.FilterWriter
	hash             familyHash
}

func (s *Store) newWriter(kind writeKind) *writer {
	w := &writer{
		summary: summary{salt: rand.Uint32()}, folder: s.folder, family: s.layout.Family, blockBytes: s.tuning.blockBytes,
		// A random name is never used twice, even by a folder that has been put back to an earlier day.
		number: rand.Uint64(),
		lent:   transferBuffers.Get().(*[]byte), fences: make([]byte, sealBytes), families: filterPolicy.NewWriter(pebble.TableFilter),
	}
	w.transfer = (*w.lent)[:0:kind.transferBytes]
	w.handle, w.err = w.folder.files.Create(w.folder.pathOf(w.number), kind.category)
	if w.err == nil {
		direct.Bypass(w.handle.Fd())
	}
	return w
}

func (w *writer) add(next row) {
	shared := sharedBytes(w.last, next.name)
	if w.rows > 0 && bytes.Compare(w.last[shared:], next.name[shared:]) >= 0 {
		panic("runs: rows were written out of order")
	}
	family := w.family(next.name)
	startsFamily := w.rows == 0 || shared < family || family != w.lastFamily
	// A family stays in one block if that at most doubles the block's size, so that one read finds it all.
	most := 2 * w.blockBytes
	if startsFamily {
		most = w.blockBytes
		w.hash = hashOf(next.name[:family])
		w.families.AddKey(w.hash[:])
	}
	if len(w.block) > 0 && len(w.block)-w.overhead+len(next.name)-shared+len(next.value) > most {
		w.endBlock()
	}
	if w.rows == 0 {
		w.first = bytes.Clone(next.name)
	}
	w.last = append(w.last[:shared], next.name[shared:]...)
	w.lastFamily = family
	if len(w.block) == 0 {
		w.fence = append(w.fence[:0], next.name[:min(shared+1, len(next.name))]...)
		w.block = append(w.block, make([]byte, sealBytes)...)
		w.overhead = sealBytes + len(next.name)
		shared = 0
	}
	w.block = appendRow(w.block, next, shared)
	w.rows++
}

func (w *writer) endBlock() {
	block, kind := w.compress()
	w.write(place{w.salt, w.size}.seal(block, kind))
	shared := sharedBytes(w.lastFence, w.fence)
	if w.blocks%groupBlocks == 0 {
		shared = 0
	}
	var size [binary.MaxVarintLen64]byte
	w.fences = appendRow(w.fences, row{name: w.fence, value: binary.AppendUvarint(size[:0], uint64(len(block)))}, shared)
	w.fence, w.lastFence = w.lastFence, w.fence
	w.blocks++
	w.block = w.block[:0]
}

// compress returns the block as it should be stored. It must shrink by an eighth to be worth the work of each read.
func (w *writer) compress() (block []byte, kind byte) {
	const untriedAfterFailure = 7
	content := w.block[sealBytes:]
	if w.plainAhead > 0 || len(content) > mostCompressedBytes {
		w.plainAhead = max(0, w.plainAhead-1)
		return w.block, plainBlock
	}
	w.compressed = slices.Grow(w.compressed[:0], sealBytes+s2.MaxEncodedLen(len(content)))
	size := len(s2.Encode(w.compressed[sealBytes:cap(w.compressed)], content))
	if size > len(content)-len(content)/8 {
		w.plainAhead = untriedAfterFailure
		return w.block, plainBlock
	}
	return w.compressed[:sealBytes+size], compressedBlock
}

func (w *writer) write(content []byte) {
	for len(content) > 0 {
		taken := min(len(content), cap(w.transfer)-len(w.transfer))
		w.transfer = append(w.transfer, content[:taken]...)
		w.size += int64(taken)
		content = content[taken:]
		if len(w.transfer) == cap(w.transfer) {
			w.flush()
		}
	}
}

func (w *writer) flush() {
	if w.err == nil && len(w.transfer) > 0 {
		_, w.err = w.handle.WriteAt(w.transfer, w.size-int64(len(w.transfer)))
	}
	w.transfer = w.transfer[:0]
}

// finish makes the file durable, with the caller as its one user. It must have had a row.
func (w *writer) finish() (*file, error) {
	w.endBlock()
	w.end = append(w.last, 0)
	w.rowBytes = w.size
	w.write(place{w.salt, w.size}.seal(w.fences, plainBlock))
	w.indexBytes = int64(len(w.fences))
	families := w.families.Finish(make([]byte, sealBytes))
	w.write(place{w.salt, w.size}.seal(families, plainBlock))
	w.filterBytes = int64(len(families))
	w.write(w.tail())
	index, err := parseIndex(bytes.Clone(w.fences[sealBytes:]), w.rowBytes)
	if err != nil {
		panic("runs: an index that was just written is unreadable")
	}
	made, err := w.makeDurable()
	if err == nil {
		made.keep(index, bytes.Clone(families[sealBytes:]))
	}
	return made, err
}

// makeDurable ends a file of which all has been given to write.
func (w *writer) makeDurable() (*file, error) {
	w.flush()
	if w.err == nil {
		w.err = w.handle.SyncData()
	}
	if w.err == nil {
		w.err = syncFolder(w.folder.files, w.folder.path)
	}
	if w.err != nil {
		return nil, errors.Join(w.err, w.abandon())
	}
	if err := w.close(); err != nil {
		return nil, err
	}
	return w.folder.add(w.number, w.summary), nil
}

func (w *writer) close() error {
	transferBuffers.Put(w.lent)
	if w.handle == nil {
		return nil
	}
	return w.handle.Close()
}

// abandon is instead of finish.
func (w *writer) abandon() error {
	err := w.close()
	if w.handle == nil {
		return err
	}
	return errors.Join(err, w.folder.files.Remove(w.folder.pathOf(w.number)))
}
