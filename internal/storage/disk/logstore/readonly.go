package logstore

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quayside/tidemark/internal/storage/disk"
)

// ReadOnly is a disk.Store on a folder that no process is writing. It changes no file, and panics if it is written.
type ReadOnly struct{ reader }

// OpenReadOnly opens a store. Fail is told if a file proves unreadable later, and the read then never returns.
func OpenReadOnly(files vfs.FS, path string, fail func(error)) (*ReadOnly, error) {
	f := folder{files, path}
	var found contents
	m, _, err := f.loadManifest()
	if err == nil {
		found, err = f.replay(m)
	}
	if err != nil {
		return nil, fmt.Errorf("opening %s: %w", path, err)
	}
	return &ReadOnly{reader{f, found.index, func(err error) {
		fail(err)
		select {}
	}}}, nil
}

// Write implements disk.Store.
func (r *ReadOnly) Write(*disk.Batch, func()) { panic("logstore: a read-only store was written") }

// ReadLater implements disk.Store, for a caller that has no other events.
func (r *ReadOnly) ReadLater(read, done func()) {
	read()
	done()
}

// Freeze implements disk.Store.
func (r *ReadOnly) Freeze() disk.View { return unchanging{r.reader} }

// Close has nothing to release, since no file is open between reads.
func (r *ReadOnly) Close() error { return nil }

type unchanging struct{ reader }

func (unchanging) Close() {}
