package logstore

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// No test can cut a real disk's power, so this one asks the kernel.
func TestAnAppenderThatNeverSyncsHasSynchronousWrites(t *testing.T) {
	actual := folder{vfs.Default, t.TempDir()}
	id := segmentID{salt: 1, number: 1}
	must(t, actual.writeBlank(id, blockBytes))
	opened, err := actual.openAppender(id)
	must(t, err)
	defer opened.file.Close()
	flags, err := unix.FcntlInt(opened.file.Fd(), unix.F_GETFL, 0)
	must(t, err)
	if opened.synchronous != (flags&unix.O_DSYNC != 0) {
		t.Fatalf("synchronous is %v, but the flags are %#o", opened.synchronous, flags)
	}
}

// Only root can make a disk with large sectors. A write that is smaller than any sector meets the same refusal.
func TestAVolumeWhoseSectorsAreTooLargeIsRefused(t *testing.T) {
	parent := t.TempDir()
	path := filepath.Join(parent, "not", "yet", "made")
	must(t, CheckVolume(path))
	refusal := checkVolume(path, sectorBytes/2)
	if left, _ := os.ReadDir(parent); len(left) > 0 {
		t.Errorf("the check left %v behind", left)
	}

	file, err := os.OpenFile(filepath.Join(parent, "direct"), os.O_CREATE|os.O_WRONLY|unix.O_DIRECT, 0o600)
	if err == nil {
		defer file.Close()
		_, err = file.Write(aligned(sectorBytes / 2))
	}
	if fails := file != nil && errors.Is(err, unix.EINVAL); fails != (refusal != nil) {
		t.Errorf("such a write gives %v, but the check gives %v", err, refusal)
	}
}
