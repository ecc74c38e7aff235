package pebblestore

import (
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quayside/tidemark/internal/storage/disk"
)

// ReadOnly is a disk.Store on a folder from Copy. It changes no file there, and panics if it is written.
type ReadOnly struct {
	reader
	db *pebble.DB
}

// OpenReadOnly uses only the options Use, Fail, Logger and Family. No process may be writing the store.
func OpenReadOnly(folder string, options Options) (*ReadOnly, error) {
	s := &Store{options: options, files: locklessFS{vfs.Default}}
	settings := s.pebbleOptions()
	settings.ReadOnly = true
	db, err := pebble.Open(folder, settings)
	if err != nil {
		return nil, fmt.Errorf("opening %s: %w", folder, classifyOpen(err))
	}
	return &ReadOnly{reader{db, s.fail, options.Family}, db}, nil
}

// Write implements disk.Store.
func (r *ReadOnly) Write(*disk.Batch, func()) { panic("pebblestore: a read-only store was written") }

// ReadLater implements disk.Store, for a caller that has no other events.
func (r *ReadOnly) ReadLater(read, done func()) {
	read()
	done()
}

// Freeze implements disk.Store.
func (r *ReadOnly) Freeze() disk.View { return unchanging{r.reader} }

// Close ends all reading.
func (r *ReadOnly) Close() error { return r.db.Close() }

type unchanging struct{ reader }

func (unchanging) Close() {}

// locklessFS takes no lock, since Pebble would make a file for that even to read.
type locklessFS struct{ vfs.FS }

func (locklessFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }
