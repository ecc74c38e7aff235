package logstore

import (
	"testing"
	"time"
)

func TestACommitIsLateByTheMeasureOfItsOwnDisk(t *testing.T) {
	const micro, milli = time.Microsecond, time.Millisecond
	for _, disk := range []struct{ quickest, prompt, late time.Duration }{
		{50 * micro, 2 * milli, 4 * milli}, {1 * milli, 7 * milli, 9 * milli}, {10 * milli, 19 * milli, 21 * milli},
	} {
		var p punctuality
		if p.late(disk.quickest) || p.late(disk.prompt) || !p.late(disk.late) {
			t.Errorf("the commits of a disk with %+v were misjudged", disk)
		}
	}
}
