package hostid

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"

	"github.com/quayside/tidemark/internal/sys/durable"
)

const sealFile = "seal"

// A Seal gives a folder's contents an identity that no copy of its files has, even one that is put back in the same folder.
//
// It is a file that holds that identity, beside the inode and birth time of itself and its folder. A restore that makes the file
// anew changes those. One that writes over it brings an earlier file's, since Renew replaces the file. Either way the seal is
// broken. Unlike a time of change, this outlasts a new owner or mode, which containers' volumes are often given.
type Seal struct {
	folder string
	id     uint64
}

// OpenSeal reads a folder's seal, and renews it. One that is missing or broken gets a new ID.
// One that is whole keeps its ID even if it cannot be renewed, as on a full disk.
func OpenSeal(folder string) (*Seal, error) {
	s, path := &Seal{folder: folder}, filepath.Join(folder, sealFile)
	stored, _ := os.ReadFile(path)
	fmt.Sscan(string(stored), &s.id)
	wanted, err := s.contentFor(path)
	whole := err == nil && wanted == string(stored)
	if !whole {
		s.id = rand.Uint64()
	}
	if err := s.Renew(); err != nil && !whole {
		return nil, err
	}
	return s, nil
}

// ID outlasts a reboot, and a change of the folder's name.
func (s *Seal) ID() uint64 { return s.id }

// Renew outdates every copy that has been made so far. A loss of power meanwhile leaves one whole seal or the other.
func (s *Seal) Renew() error {
	path := filepath.Join(s.folder, sealFile)
	draft, err := durable.Create(path + ".new")
	if err != nil {
		return err
	}
	content, err := s.contentFor(draft.Name())
	if err == nil {
		_, err = draft.WriteString(content)
	}
	if err := errors.Join(err, draft.Sync(), draft.Close()); err != nil {
		return err
	}
	return durable.Rename(draft.Name(), path)
}

func (s *Seal) contentFor(path string) (string, error) {
	file, fileErr := ofFile(path)
	folder, folderErr := ofFile(s.folder)
	return fmt.Sprintln(s.id, folder, file), errors.Join(fileErr, folderErr)
}
