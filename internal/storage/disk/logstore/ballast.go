package logstore

import (
	"crypto/rand"
	"errors"
	"io/fs"

	"github.com/quayside/tidemark/internal/storage/disk/patient"
)

// A segment may be deleted only once a new manifest omits it, and a disk with no free block has no room for that.
// So the store keeps a ballast: a file that is never read, and whose room it gives to such a manifest.
const (
	ballastFile  = "ballast"
	ballastBytes = 64 << 10
)

// keepBallast makes the file if it is not known to be there.
func (k *keeper) keepBallast() error {
	if k.hasBallast {
		return nil
	}
	content := make([]byte, ballastBytes)
	rand.Read(content) // a file system that compresses would give zeros no room
	err := k.folder.write(ballastFile, content)
	k.hasBallast = err == nil
	if errors.Is(err, patient.ErrNoRoom) {
		return nil // the next step tries again
	}
	return err
}

// saveManifest spends the ballast only on a manifest that frees more.
func (k *keeper) saveManifest(m manifest) error {
	err := k.folder.saveManifest(m)
	if !errors.Is(err, patient.ErrNoRoom) || len(k.retired) == 0 {
		return err
	}
	k.hasBallast = false
	err = k.patient.Remove(k.folder.pathOf(ballastFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return k.folder.saveManifest(m)
}
