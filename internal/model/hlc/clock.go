package hlc

import "time"

// Clock is a node's hybrid logical clock, and its monotonic time. It reads
// neither from the machine: it is told.
type Clock struct {
	elapsed time.Duration
	// stalledAt is when the node was last found to have been stalled, or zero.
	stalledAt time.Duration
	// calibration was the reading when elapsed was calibratedAt.
	calibration  Reading
	calibratedAt time.Duration
	latest       Timestamp
}

// Advance sets the monotonic time.
func (c *Clock) Advance(elapsed time.Duration) { c.elapsed = max(c.elapsed, elapsed) }

// Elapsed returns the monotonic time, by which all timers run.
func (c *Clock) Elapsed() time.Duration { return c.elapsed }

// Since returns the time that has passed since an earlier reading of Elapsed.
func (c *Clock) Since(earlier time.Duration) time.Duration { return c.elapsed - earlier }

// NoteStall says that until now the node could not have heard the others, as when its process was paused.
func (c *Clock) NoteStall() { c.stalledAt = c.elapsed }

// listenAfterStall is long enough for a node that wakes to hear from every peer that works, even across an election.
// Longer waits do not start again in full, or a machine that stalls now and then would never get to their end.
const listenAfterStall = 5 * time.Second

// Waited is Since for a wait that ends in going on without another node. Just after a stall of this one, it counts
// only from that. What the other sent meanwhile may be unread or lost, so the time until then says nothing about it.
func (c *Clock) Waited(since time.Duration) time.Duration {
	if c.stalledAt != 0 && c.Since(c.stalledAt) < listenAfterStall {
		since = max(since, c.stalledAt)
	}
	return c.Since(since)
}

// Calibrate says what time it is. The wall clock reaches timestamps only
// this way, so one that jumps does no harm unless it is believed.
func (c *Clock) Calibrate(now Reading) {
	// Whole microseconds, or each calibration would lose a part of one.
	c.calibration, c.calibratedAt = now, c.elapsed.Truncate(time.Microsecond)
}

// Reading returns what is known of the time.
func (c *Clock) Reading() Reading { return c.calibration.Add(c.Since(c.calibratedAt)) }

// Physical returns a time that has come. It may go back a little.
func (c *Clock) Physical() Timestamp { return c.calibration.Earliest.Add(c.Since(c.calibratedAt)) }

// Observe makes Now at least stamp from here on.
func (c *Clock) Observe(stamp Timestamp) { c.latest = max(c.latest, stamp) }

// CatchUp brings the clock up to another of the same machine, but for its calibration.
func (c *Clock) CatchUp(other *Clock) {
	c.Advance(other.elapsed)
	c.Observe(other.latest)
	c.stalledAt = max(c.stalledAt, other.stalledAt)
}

// Latest is Now without its effect: asking does not keep the clock from going back.
func (c *Clock) Latest() Timestamp { return max(c.latest, c.Physical()) }

// Now returns the later of real time and everything observed. It never goes back.
func (c *Clock) Now() Timestamp {
	c.Observe(c.Physical())
	return c.latest
}
