// Package memento owns the memory in which a node leaves word for its next process.
//
// That memory survives a kill but not a loss of power, and no restore of a disk
// reaches it. So it is always either blank or as the last process left it.
package memento

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"sync"
	"syscall"
	"time"
)

// folder is Linux's file system in memory. On other systems a node does without.
const folder = "/dev/shm"

func path(cluster, node string) string { return filepath.Join(folder, "tidemark-"+cluster+"-"+node) }

// ErrInUse means that another process of the same name holds the memory. Only one of the two could be the node.
var ErrInUse = errors.New("a node of the same name is running on this machine")

// A Memento is a node's memory, which is this process's alone until it ends. It is safe for concurrent use.
//
// Anyone with the right can cut the file short or delete it. So the node works on a copy, and this keeps another to make the file again from.
type Memento struct {
	path   string
	mutex  sync.Mutex
	saved  []byte
	shared []byte // nil while there is no file
	file   os.FileInfo
}

// Open returns a node's memory, with what its last process left there. After any error but ErrInUse the node can do without.
func Open(cluster, node string, size int) (m *Memento, left []byte, err error) {
	m = &Memento{path: path(cluster, node), saved: make([]byte, size)}
	// The kernel may take a moment to let go of a process that has just ended.
	const patience = 2 * time.Second
	err = m.claim()
	for began := time.Now(); errors.Is(err, ErrInUse) && time.Since(began) < patience; err = m.claim() {
		time.Sleep(patience / 100)
	}
	if err != nil {
		return nil, nil, err
	}
	m.touch(func() { copy(m.saved, m.shared) })
	return m, bytes.Clone(m.saved), nil
}

func (m *Memento) claim() error {
	file, err := os.OpenFile(m.path, os.O_RDWR|os.O_CREATE|syscall.O_NOFOLLOW, 0o600)
	if err == nil {
		if m.file, err = file.Stat(); err == nil {
			m.shared, err = claim(int(file.Fd()), len(m.saved))
		}
		file.Close() // the mapping keeps the lock
	}
	if err == nil {
		return nil
	}
	if err = fmt.Errorf("%s: %w", m.path, err); errors.Is(err, ErrInUse) {
		return err
	}
	// Left in place, it would later pass for the word of this process.
	return errors.Join(err, remove(m.path))
}

// touch uses the shared memory, and reports whether it was there. What is past the end of a file cannot be touched.
func (m *Memento) touch(use func()) (whole bool) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() { whole = recover() == nil }()
	use()
	return true
}

// Save leaves word for the next process. If that part of the file has been cut off, it leaves none.
func (m *Memento) Save(offset int, word []byte) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if copy(m.saved[offset:], word); m.shared != nil && !m.touch(func() { copy(m.shared[offset:], word) }) {
		m.release()
	}
}

// release blanks the file before it lets go, since it will no longer be kept up to date.
func (m *Memento) release() {
	m.touch(func() {
		for index := range m.shared {
			m.shared[index] = 0
		}
	})
	_ = syscall.Munmap(m.shared)
	m.shared = nil
}

// Mend makes the file again if it has been deleted, replaced or changed, and reports whether it had to.
func (m *Memento) Mend() (harmed bool, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.shared != nil {
		now, err := os.Lstat(m.path)
		same := err == nil && os.SameFile(now, m.file) && now.Size() >= int64(len(m.saved))
		if m.touch(func() { same = same && bytes.Equal(m.shared, m.saved) }) && same {
			return false, nil
		}
		m.release()
	}
	if err := m.claim(); err != nil {
		return true, err
	}
	if !m.touch(func() { copy(m.shared, m.saved) }) {
		m.release()
	}
	return true, nil
}

// Forget does to a node's memory what a loss of power would.
func Forget(cluster, node string) error { return remove(path(cluster, node)) }

func remove(path string) error {
	if err := os.Remove(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}
