package memento

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"strings"
)

// A shelf keeps the mementos of a local cluster while it is stopped, so that its next start is no loss of power.
//
// It is a folder in the same memory, with a link to an empty file of a random name in the cluster's folder. If that
// file is gone, the cluster has been deleted or has gone back, and whichever cluster starts next removes the shelf.
// Nothing here reports an error, since a cluster can always do without its mementos.
const (
	shelfPrefix  = "tidemark-shelf-"
	linkName     = "owner"
	markerPrefix = "stopped-"
)

// Shelve takes away the mementos of a cluster whose nodes have all ended. Dir is its folder.
func Shelve(cluster, dir string) {
	shelf := filepath.Join(folder, shelfPrefix+cluster)
	err := makeShelf(shelf, dir)
	for _, memento := range glob(path(cluster, "*")) {
		if err == nil {
			_ = os.Link(memento, filepath.Join(shelf, filepath.Base(memento)))
		}
		_ = os.Remove(memento)
	}
}

func makeShelf(shelf, dir string) error {
	marker, err := filepath.Abs(filepath.Join(dir, markerPrefix+rand.Text()))
	if err != nil {
		return err
	}
	err = os.WriteFile(marker, nil, 0o600)
	if err != nil {
		return err
	}
	err = os.Mkdir(shelf, 0o700)
	if err != nil {
		return err
	}
	return os.Symlink(marker, filepath.Join(shelf, linkName))
}

// Unshelve gives a cluster its mementos back, if dir is as Shelve left it. It replaces none that a node has made since.
func Unshelve(cluster, dir string) {
	own := filepath.Join(folder, shelfPrefix+cluster)
	marker, err := os.Readlink(filepath.Join(own, linkName))
	name := filepath.Base(marker)
	if err == nil && strings.HasPrefix(name, markerPrefix) {
		err = os.Remove(filepath.Join(dir, name))
		if err == nil {
			for _, memento := range glob(filepath.Join(own, filepath.Base(path(cluster, "*")))) {
				_ = os.Link(memento, filepath.Join(folder, filepath.Base(memento)))
			}
		}
	}
	for _, shelf := range glob(filepath.Join(folder, shelfPrefix+"*")) {
		if shelf == own || isAbandoned(shelf) {
			_ = os.RemoveAll(shelf)
		}
	}
}

func isAbandoned(shelf string) bool {
	marker, err := os.Readlink(filepath.Join(shelf, linkName))
	if err != nil {
		return false // it is being made, or is another user's
	}
	_, err = os.Stat(marker)
	return errors.Is(err, os.ErrNotExist)
}

func glob(pattern string) []string {
	paths, _ := filepath.Glob(pattern) // which is well formed
	return paths
}
