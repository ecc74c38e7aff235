package client

import (
	"strings"
	"sync"
	"time"
)

// ownOnceMark starts the ids that a client makes up. A caller can have one only from an ErrUnknown.
const ownOnceMark = "~once~"

const (
	// doubtLife is as long as a repeat can settle a write.
	doubtLife = 15 * time.Minute
	// mostDoubts bounds a generation of ids. Past it, every id counts as in doubt until that generation is forgotten.
	mostDoubts = 64 << 10
)

// doubts remembers, for at least doubtLife, the ids of callers' own making with which a write has ended in ErrUnknown.
type doubts struct {
	mutex             sync.Mutex
	current, previous map[string]bool
	since             time.Time // when current began
}

func (d *doubts) add(id string, now time.Time) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.age(now); len(d.current) < mostDoubts {
		d.current[id] = true
	}
}

func (d *doubts) include(id string, now time.Time) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.age(now)
	return strings.HasPrefix(id, ownOnceMark) || d.current[id] || d.previous[id] || max(len(d.current), len(d.previous)) == mostDoubts
}

// age needs the mutex to be held.
func (d *doubts) age(now time.Time) {
	if now.Sub(d.since) >= 2*doubtLife {
		d.current = nil
	}
	if now.Sub(d.since) >= doubtLife {
		d.current, d.previous, d.since = map[string]bool{}, d.current, now
	}
}
