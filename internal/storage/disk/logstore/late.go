package logstore

import "time"

// A commit is late if it takes lateMultiple times as long as the disk's quickest, within these bounds. A write waits for
// about two commits, so the first shows in its tail. The second is far short of what fails a request.
const (
	lateMultiple                  = 8
	leastLateAfter, mostLateAfter = 3 * time.Millisecond, 20 * time.Millisecond
)

// punctuality tells a disk that is crowded from one that is only slow.
type punctuality struct{ quickest time.Duration }

func (p *punctuality) late(took time.Duration) bool {
	if p.quickest == 0 || took < p.quickest {
		p.quickest = took
	}
	return took > min(max(lateMultiple*p.quickest, leastLateAfter), mostLateAfter)
}
