package pebblestore

import (
	"math"
	"sync"
	"time"
)

const (
	ceilingInterval = 100 * time.Millisecond
	// In each interval the ceiling falls if a commit of the log was late, and otherwise rises if it held anything up.
	ceilingFall, ceilingRise = 0.7, 1.05
	// After this long with no compaction, what the disk could spare is no longer known.
	ceilingLifetime = 5 * time.Second
)

// ceiling bounds the bytes a second that all of a store's compactions read together, to what the node's log leaves.
//
// The pace says only how much they are wanted. A store that has put them off, and is then searched, wants them at the
// disk's full speed just when clients need the disk: in a heal, or after a load.
type ceiling struct {
	// lateCommits is as in Options. If it is nil there is no ceiling.
	lateCommits func() uint64

	mutex sync.Mutex
	// least is the pace of a store that nobody searches. It grows with the sublevels, so that even beside a log that is
	// always late, compactions get the whole disk well before Pebble would stop writes.
	least, rate float64
	lateBefore  uint64
	binds       bool
	adjustedAt  time.Time
	dueAt       time.Time
}

func (c *ceiling) noteSublevels(count int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.least = leastBytesPerSecond * math.Pow(hurryOtherwise, float64(count-manySublevels))
}

// after notes some bytes that were read from start until now, and returns how long their reader must rest.
func (c *ceiling) after(bytes int, start, now time.Time) time.Duration {
	if c.lateCommits == nil {
		return 0
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if passed := now.Sub(c.adjustedAt); passed >= ceilingInterval {
		late := c.lateCommits()
		switch {
		case passed > ceilingLifetime:
			c.rate = 0
		case late != c.lateBefore:
			c.rate *= ceilingFall
		case c.binds:
			c.rate *= ceilingRise
		}
		c.lateBefore, c.binds, c.adjustedAt = late, false, now
	}
	c.rate = max(c.rate, c.least, leastBytesPerSecond)
	if c.dueAt.Before(start) {
		c.dueAt = start
	}
	c.dueAt = c.dueAt.Add(time.Duration(float64(bytes) / c.rate * float64(time.Second)))
	c.binds = c.binds || c.dueAt.After(now)
	return max(0, c.dueAt.Sub(now))
}
