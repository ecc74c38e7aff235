package logstore

import (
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
