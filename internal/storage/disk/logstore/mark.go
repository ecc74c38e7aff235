package logstore

import (
	"errors"
	"io/fs"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quayside/tidemark/internal/storage/disk/patient"
)

// The mark is one block that says how many commits are durable, as the manifest does, but it is overwritten in place
// and so can follow them closely. It is never ahead of them. One that is missing or torn says nothing.
const (
	// markFile sorts before the segments, so that a copy which is made in order has no later mark than commits.
	markFile     = "0.mark"
	markInterval = 20 * time.Millisecond
)

// markID frames the mark as a commit of a segment that no store has.
func (id segmentID) markID() segmentID { return segmentID{id.salt, math.MaxUint32} }

// readMark returns the number of a commit before which all have been durable.
func (f folder) readMark(id segmentID) (nextCommit uint64, err error) {
	content, err := f.readAll(markFile)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if len(content) != blockBytes {
		return 0, err
	}
	if payload := id.markID().wholeCommit(content, 0, nil); len(payload) == commitHeaderBytes {
		nextCommit = byteOrder.Uint64(payload)
	}
	return nextCommit, nil
}

// marker is the goroutine that writes the mark. No commit waits for it.
type marker struct {
	*Store
	file        vfs.File
	synchronous bool
	block       []byte
}

func (m *marker) run() {
	for ; !m.stopKeeper.Load(); <-m.wakeMarker {
		if err := m.write(); err != nil && !errors.Is(err, patient.ErrNoRoom) {
			m.fail(err)
		}
		select {
		case <-time.After(markInterval):
		case <-m.closing:
		}
	}
	if m.file != nil {
		_ = m.file.Close() // all that it wrote is durable
	}
}

func (m *marker) write() error {
	if m.file == nil {
		path := m.folder.pathOf(markFile)
		file, err := m.patient.Create(path, expendable)
		if err != nil {
			return err
		}
		m.file, m.synchronous, m.block = file, bypassCache(file, path, true), aligned(blockBytes)
		if err := m.folder.sync(); err != nil {
			return err
		}
	}
	m.mutex.Lock()
	id, nextCommit := m.nextID.markID(), m.nextCommit
	m.mutex.Unlock()
	id.frame(m.block, byteOrder.AppendUint64(nil, nextCommit), 0)
	if _, err := m.file.WriteAt(m.block, 0); err != nil || m.synchronous {
		return err
	}
	return m.file.Sync()
}
