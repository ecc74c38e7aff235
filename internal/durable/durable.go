// Package durable owns the few operations on small files and folders that
// must survive a power loss, and the lock that gives a folder one user.
package durable

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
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
