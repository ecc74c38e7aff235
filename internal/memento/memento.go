// Package memento owns the memory in which a node leaves word for its next process.
//
// That memory survives a kill but not a loss of power, and no restore of a disk
// reaches it. So it is always either blank or as the last process left it.
package memento

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
)

// folder is Linux's file system in memory. On other systems a node does without.
const folder = "/dev/shm"

func path(cluster, node string) string { return filepath.Join(folder, "tidemark-"+cluster+"-"+node) }

// Map returns a node's memory, which is this process's alone until it ends.
func Map(cluster, node string, size int) (memory []byte, err error) {
	file, err := os.OpenFile(path(cluster, node), os.O_RDWR|os.O_CREATE|syscall.O_NOFOLLOW, 0o600)
	if err == nil {
		memory, err = claim(int(file.Fd()), size)
		file.Close() // the mapping keeps the lock
	}
	if err != nil {
		// Left in place, it would later pass for the word of this process.
		return nil, errors.Join(fmt.Errorf("%s: %w", path(cluster, node), err), Forget(cluster, node))
	}
	return memory, nil
}

// Forget does to a node's memory what a loss of power would.
func Forget(cluster, node string) error {
	if err := os.Remove(path(cluster, node)); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}
