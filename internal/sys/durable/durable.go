// Package durable owns the few operations on small files and folders that
// must survive a power loss, and the locks that give a folder one user, and a file one editor.
package durable

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"
)

// WriteFile replaces a file, which only its owner may read. After a crash the
// file is the old one or the new one, whole.
func WriteFile(path string, content []byte) error {
	draft, err := Create(path + ".new")
	if err != nil {
		return err
	}
	_, err = draft.Write(content)
	if err := errors.Join(err, draft.Sync(), draft.Close()); err != nil {
		return err
	}
	return Rename(draft.Name(), path)
}

// Create makes a new, empty file that only its owner may read, in place of any other of that name.
// It never reuses one, which another user could have planted, kept open or linked elsewhere.
func Create(path string) (*os.File, error) {
	if err := os.Remove(path); err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
}

// Rename moves a file or folder within its file system.
func Rename(from, to string) error {
	if err := os.Rename(from, to); err != nil {
		return err
	}
	if err := syncFolder(filepath.Dir(to)); err != nil || filepath.Dir(from) == filepath.Dir(to) {
		return err
	}
	return syncFolder(filepath.Dir(from))
}

// Remove deletes a file.
func Remove(path string) error {
	if err := os.Remove(path); err != nil {
		return err
	}
	return syncFolder(filepath.Dir(path))
}

// MakeFolder creates a folder, and its parents, unless it exists.
func MakeFolder(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(filepath.Clean(path))
	if err := MakeFolder(parent); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o755); err != nil && !errors.Is(err, os.ErrExist) {
		return err
	}
	return syncFolder(parent)
}

// MakePrivateFolder is MakeFolder for one that only its owner may enter. It closes one that exists to others.
func MakePrivateFolder(path string) error {
	if err := MakeFolder(path); err != nil {
		return err
	}
	return os.Chmod(path, 0o700)
}

func syncFolder(path string) error {
	folder, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}

// LockFolder creates a folder if need be, and claims it until the returned
// file is closed or the process ends. It writes nothing inside.
func LockFolder(path string) (*os.File, error) {
	if err := MakeFolder(path); err != nil {
		return nil, err
	}
	folder, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(folder.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		folder.Close()
		return nil, fmt.Errorf("%s is in use by another tidemark process (%w); stop that one or choose another folder", path, err)
	}
	return folder, nil
}

// Edit runs edit, which reads and replaces what is at path, while no other process is doing the same. It waits its turn
// for up to lockPatience. The lock is a file beside path, since a node may hold that of the folder for as long as it runs.
func Edit(path string, edit func() error) error {
	const lockPatience, retryEvery = 30 * time.Second, 10 * time.Millisecond
	name := path + ".lock"
	for deadline := time.Now().Add(lockPatience); time.Now().Before(deadline); time.Sleep(retryEvery) {
		lock, err := tryLock(name)
		if err != nil {
			return fmt.Errorf("cannot lock %s, so it was not changed: %w", path, err)
		} else if lock != nil {
			defer lock.Close()
			defer os.Remove(name) // while it is still held; one that a crash leaves behind locks nothing
			return edit()
		}
	}
	return fmt.Errorf("another process has held %s for %v, so nothing was changed; run this again when it has ended", name, lockPatience)
}

// tryLock returns nil if another process has the lock, or has just removed the file that this one opened.
func tryLock(name string) (*os.File, error) {
	lock, err := os.OpenFile(name, os.O_RDWR|os.O_CREATE|syscall.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	if err = syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err == nil {
		var held, named os.FileInfo
		if held, err = lock.Stat(); err == nil {
			if named, err = os.Lstat(name); err == nil && os.SameFile(held, named) {
				return lock, nil
			}
		}
	}
	lock.Close()
	if errors.Is(err, syscall.EWOULDBLOCK) || errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	return nil, err
}
