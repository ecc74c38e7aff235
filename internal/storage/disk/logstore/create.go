package logstore

import (
	"errors"
	"io/fs"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quayside/tidemark/internal/storage/disk"
)

// Beside a store that is being converted are its successor until that is whole, and then itself until it is deleted.
const (
	draftSuffix    = ".new"
	replacedSuffix = ".old"
)

// everything covers all that a log store has: no key begins with two bytes of 0xff.
var everything = disk.Span{End: []byte{0xff, 0xff}}

// create makes a closed store that has the rows of another. Each of its segments is one commit.
func (f folder) create(from disk.Reader) error {
	err := f.files.MkdirAll(f.path, 0o700)
	if err != nil {
		return err
	}
	m := manifest{first: segmentID{salt: rand.Uint32() | 1, number: 1}}
	payload := make([]byte, commitHeaderBytes)
	from.Scan(everything, disk.Ascending, func(key, value []byte) bool {
		payload = appendChange(payload, disk.Change{Action: disk.Put, Key: key, Value: value})
		if len(payload) >= usualLimits.mostSegmentBytes {
			err = f.addFullSegment(&m, payload)
			payload = payload[:commitHeaderBytes]
		}
		return err == nil
	})
	if err == nil && len(payload) > commitHeaderBytes {
		err = f.addFullSegment(&m, payload)
	}
	if err != nil {
		return err
	}
	return errors.Join(f.saveManifest(m), f.parent().sync())
}

func (f folder) addFullSegment(m *manifest, payload []byte) error {
	id := m.id(len(m.sizes))
	byteOrder.PutUint64(payload, m.nextCommit)
	sectors := make([]byte, framedBytes(len(payload)))
	id.frame(sectors, payload, 0)
	m.sizes = append(m.sizes, len(sectors))
	m.nextCommit++
	return f.write(id.name(), sectors)
}

// Draft is the first step in converting a store of another kind: it writes that store's rows beside it.
// If it fails, or the power does, the other store is still the one that counts.
func Draft(files vfs.FS, path string, from disk.Reader) error {
	draft := folder{files, path + draftSuffix}
	err := files.RemoveAll(draft.path)
	if err == nil {
		err = draft.create(from)
	}
	if err != nil {
		return errors.Join(err, files.RemoveAll(draft.path))
	}
	return nil
}

// Replace puts what Draft has just made in the place of the other store, which must be closed and unchanged since.
func Replace(files vfs.FS, path string) error {
	name := files.PathBase(path)
	err := folder{files, path}.parent().rename(name, name+replacedSuffix)
	if err != nil {
		return err
	}
	return Recover(files, path)
}

// Recover finishes a Replace that was interrupted, and removes a draft that got no further.
// It must come before anything looks at the path.
func Recover(files vfs.FS, path string) error {
	parent := folder{files, path}.parent()
	names, err := files.List(parent.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	has := map[string]bool{}
	for _, name := range names {
		has[name] = true
	}
	name := files.PathBase(path)
	switch {
	case !has[name+draftSuffix] && !has[name+replacedSuffix]:
		return nil
	case has[name+draftSuffix] && has[name+replacedSuffix] && !has[name]:
		err = parent.rename(name+draftSuffix, name)
	default:
		err = parent.sync() // the last process may have been killed just after that renaming
	}
	if err != nil {
		return err
	}
	return errors.Join(files.RemoveAll(path+draftSuffix), files.RemoveAll(path+replacedSuffix), parent.sync())
}
