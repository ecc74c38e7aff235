package runs

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/patient"
)

// Copy makes a new folder that holds all that is durable now. Files are linked, and take room only as the store replaces its own.
func (s *Store) Copy(path string) error {
	// Every file that the copy's catalog names is then still there afterwards. A few more do no harm.
	s.folder.removing.Lock()
	defer s.folder.removing.Unlock()
	if err := s.pebble.Copy(path); err != nil {
		return err
	}
	return link(s.folder.files, s.folder.all(), path)
}

// Loss is rows that the owner gives up, since a table among them is damaged. The other tables are kept.
type Loss struct {
	disk.Span
	// Folder gets a copy of Pebble and of those rows' files, unless it is there already from an earlier try.
	Folder string
}

func (s *Store) giveUp(lost Loss) error {
	files := s.folder.files
	if _, err := files.Stat(lost.Folder); errors.Is(err, fs.ErrNotExist) {
		var theirs []*file
		for _, each := range s.tip.tables {
			if _, overlaps := each.namesIn(lost.Span); overlaps {
				theirs = slices.AppendSeq(theirs, maps.Keys(each.files()))
			}
		}
		if err := s.copyAside(theirs, lost.Folder); err != nil {
			return err
		}
	} else if err != nil {
		return err
	}
	s.commit(func(e *edit) {
		e.batch.DeleteSpan(lost.Span)
		e.deleteSpan(lost.Span)
	})
	return nil
}

// copyAside makes the copy under another name, so that a folder with the final name is whole.
func (s *Store) copyAside(kept []*file, path string) error {
	files, draft := s.folder.files, path+".new"
	if err := files.RemoveAll(draft); err != nil {
		return err
	}
	if err := s.pebble.Copy(draft); err != nil {
		return err
	}
	kept = slices.DeleteFunc(kept, func(f *file) bool {
		_, err := files.Stat(s.folder.pathOf(f.number))
		return errors.Is(err, fs.ErrNotExist)
	})
	if err := link(files, kept, draft); err != nil {
		return err
	}
	if err := files.Rename(draft, path); err != nil {
		return err
	}
	return syncFolder(files, files.PathDir(path))
}

// link gives some files second names, in the runs' folder of another store.
func link(files vfs.FS, linked []*file, store string) error {
	path := files.PathJoin(store, folderName)
	if err := files.MkdirAll(path, 0o700); err != nil {
		return err
	}
	for _, each := range linked {
		if err := vfs.LinkOrCopy(files, each.folder.pathOf(each.number), files.PathJoin(path, nameOf(each.number))); err != nil {
			return err
		}
	}
	if err := syncFolder(files, path); err != nil {
		return err
	}
	return syncFolder(files, store)
}

// ReadOnly is a disk.Reader on a folder that no process is writing. It changes no file there.
type ReadOnly struct {
	disk.Reader
	folder *folder
}

// OpenReadOnly reads a store, with or without runs, given its Pebble. It uses only the options Layout, Fail and FS.
func OpenReadOnly(path string, pebble disk.Store, options Options) (*ReadOnly, error) {
	const openFiles, cacheBytes = 256, 8 << 20
	fail := func(err error) {
		options.Fail(err)
		select {}
	}
	files := newFolder(patient.New(options.FS, expendable, slog.New(slog.DiscardHandler), fail), path, openFiles, cacheBytes)
	only := &version{layout: options.Layout, fail: fail, rest: share(pebble.Freeze())}
	if err := only.load(pebble, files); err != nil {
		return nil, fmt.Errorf("opening %s: %w", files.path, err)
	}
	return &ReadOnly{only, files}, nil
}

// Close ends all reading, and leaves Pebble open.
func (r *ReadOnly) Close() { r.folder.closeAll() }
