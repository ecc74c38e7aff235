package pebblestore

import (
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/quayside/tidemark/internal/storage/disk/direct"
	"github.com/quayside/tidemark/internal/storage/disk/patient"
)

const (
	blockBytes = direct.Alignment
	// transferBytes is the most that a sync of the log can find ahead of it, from one table.
	transferBytes = 64 << 10
	// hurriedTransferBytes is for work that is behind. With the smaller size, the disk's latency would bound its speed.
	hurriedTransferBytes = 1 << 20
	// flushCategory is what Pebble calls the tables that it writes from memtables.
	flushCategory = "pebble-memtable-flush"
	// compactionCategory is what it calls those that its compactions write. Only a compaction survives a full disk.
	compactionCategory = "pebble-compaction"
)

// directFS writes tables, and reads those that are being compacted, past the
// kernel's cache. Otherwise every byte takes fresh memory, which is slow to get on
// a virtual machine, and reaches the disk in bursts that hold up the log.
type directFS struct {
	vfs.FS
	pace      *pace
	patient   *patient.FS
	searching *searching
	freshLogs *atomic.Bool
}

// windowPool keeps buffers of one size, each aligned to a block.
type windowPool struct {
	size  int
	spare sync.Pool
}

var usualWindows, hurriedWindows = &windowPool{size: transferBytes}, &windowPool{size: hurriedTransferBytes}

func (p *windowPool) get() []byte {
	spare, found := p.spare.Get().(*[]byte)
	if found {
		return (*spare)[:0]
	}
	return direct.Buffer(p.size)[:0]
}

func (d *directFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, ".sst") || !direct.Bypass(file.Fd()) {
		return file, err
	}
	return &directWriter{newDirectFile(file, d.pace), category == flushCategory}, nil
}

func (d *directFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(name, options...)
	switch {
	case err != nil || !strings.HasSuffix(name, ".sst"):
		return file, err
	case !slices.Contains(options, vfs.SequentialReadsOption):
		return &searchedFile{File: file, name: name, patient: d.patient, searching: d.searching}, nil
	case !direct.Bypass(file.Fd()):
		return file, nil
	}
	return &directReader{newDirectFile(file, d.pace), name, d.patient}, nil
}

func (d *directFS) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if !d.freshLogs.Load() {
		return d.FS.ReuseForWrite(old, name, category)
	}
	if err := d.Remove(old); err != nil {
		return nil, err
	}
	return d.Create(name, category)
}

func (d *directFS) Unwrap() vfs.FS { return d.FS }

// directFile has a window on a file, which starts at a block.
type directFile struct {
	vfs.File
	window []byte
	start  int64
	pace   *pace
	pool   *windowPool
}

func newDirectFile(file vfs.File, pace *pace) directFile {
	pool := usualWindows
	if pace.hurried() {
		pool = hurriedWindows
	}
	return directFile{File: file, pace: pace, pool: pool, window: pool.get()}
}

func (f *directFile) Close() error {
	if f.window != nil {
		f.pool.spare.Put(new(f.window))
		f.window = nil
	}
	return f.File.Close()
}

// directWriter appends. What it has not synced when it is closed is lost, as Pebble expects.
type directWriter struct {
	directFile
	flushing bool
}

func (w *directWriter) Write(content []byte) (int, error) {
	for rest := content; len(rest) > 0; {
		taken := min(len(rest), cap(w.window)-len(w.window))
		if w.window, rest = append(w.window, rest[:taken]...), rest[taken:]; len(w.window) < cap(w.window) {
			break
		}
		began := time.Now()
		if _, err := w.WriteAt(w.window, w.start); err != nil {
			return 0, err
		}
		if w.flushing {
			w.pace.keep(w.pace.flush.Load(), cap(w.window), began)
		}
		w.window, w.start = w.window[:0], w.start+int64(cap(w.window))
	}
	return len(content), nil
}

func (w *directWriter) SyncTo(int64) (whole bool, err error) { return false, nil }
func (w *directWriter) SyncData() error                      { return w.Sync() }

func (w *directWriter) Sync() error {
	padded := w.window[:(len(w.window)+blockBytes-1)/blockBytes*blockBytes]
	if _, err := w.WriteAt(padded, w.start); err != nil {
		return err
	}
	if err := unix.Ftruncate(int(w.Fd()), w.start+int64(len(w.window))); err != nil {
		return err
	}
	return w.File.Sync()
}

// directReader is for one compaction, which mostly reads forwards.
type directReader struct {
	directFile
	name    string
	patient *patient.FS
}

func (r *directReader) ReadAt(into []byte, offset int64) (count int, err error) {
	for count < len(into) {
		if offset < r.start || offset >= r.start+int64(len(r.window)) {
			r.start, r.window = offset/blockBytes*blockBytes, r.window[:0]
			began := time.Now()
			var filled int
			err := r.patient.Reread(r.name, func() (err error) {
				filled, err = unix.Pread(int(r.Fd()), r.window[:cap(r.window)], r.start)
				return err
			})
			if err == unix.EINTR {
				continue
			} else if err != nil {
				return count, err
			}
			if r.window = r.window[:filled]; offset >= r.start+int64(filled) {
				return count, io.EOF
			}
			r.pace.keepCompaction(len(r.window), began)
		}
		copied := copy(into[count:], r.window[offset-r.start:])
		count, offset = count+copied, offset+int64(copied)
	}
	return count, nil
}
