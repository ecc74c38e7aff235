// Package ceiling has a store's merges give way to the node's log.
package ceiling

import (
	"math"
	"sync"
	"time"
)

const (
	interval = 100 * time.Millisecond
	// In each interval the ceiling falls if a commit of the log was late, and otherwise rises if it held anything up.
	fall, rise = 0.7, 1.05
	// After this long with no merge, what the disk could spare is no longer known.
	lifetime = 5 * time.Second
)

// Ceiling bounds the bytes a second that all of a store's merges read together, to what the node's log leaves.
//
// A store's pace says only how much they are wanted. One that has put them off wants them at the
// disk's full speed just when clients need the disk: in a heal, or after a load.
type Ceiling struct {
	// LateCommits counts those of the log that the disk has kept waiting. If it is nil there is no ceiling.
	LateCommits func() uint64

	mutex       sync.Mutex
	least, rate float64
	lateBefore  uint64
	binds       bool
	adjustedAt  time.Time
	dueAt       time.Time
}

// Yielded returns a least rate for merges that no reader is waiting for, of a store that is so many runs or sublevels behind.
// It starts at a trickle, which the log does not notice, and within a few runs finds the pace that the writes need.
func Yielded(behind int) (bytesPerSecond float64) {
	const trickle, growth = 1 << 20, 1.5
	return trickle * math.Pow(growth, float64(max(behind, 0)))
}

// SetLeast gives the bytes a second below which the ceiling does not fall. There is none until this has been called.
// They must grow with the store's debt, so that even beside a log that is always late, merges get the whole disk before writes stop.
func (c *Ceiling) SetLeast(bytesPerSecond float64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.least = bytesPerSecond
}

// After notes some bytes that were read from start until now, and returns how long their reader must rest.
func (c *Ceiling) After(bytes int, start, now time.Time) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.LateCommits == nil || c.least == 0 {
		return 0
	}
	if passed := now.Sub(c.adjustedAt); passed >= interval {
		late := c.LateCommits()
		switch {
		case passed > lifetime:
			c.rate = 0
		case late != c.lateBefore:
			c.rate *= fall
		case c.binds:
			c.rate *= math.Pow(rise, float64(passed/interval)) // a slow merge rests for several
		}
		c.lateBefore, c.binds, c.adjustedAt = late, false, now
	}
	c.rate = max(c.rate, c.least)
	if c.dueAt.Before(start) {
		c.dueAt = start
	}
	c.dueAt = c.dueAt.Add(time.Duration(float64(bytes) / c.rate * float64(time.Second)))
	c.binds = c.binds || c.dueAt.After(now)
	return max(0, c.dueAt.Sub(now))
}
