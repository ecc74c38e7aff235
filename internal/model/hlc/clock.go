package hlc

import "time"

// Clock is a node's hybrid logical clock, and its monotonic time. It reads
// neither from the machine: it is told.
type Clock struct {
	elapsed time.Duration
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
}

// Latest is Now without its effect: asking does not keep the clock from going back.
func (c *Clock) Latest() Timestamp { return max(c.latest, c.Physical()) }

// Now returns the later of real time and everything observed. It never goes back.
func (c *Clock) Now() Timestamp {
	c.Observe(c.Physical())
	return c.latest
}
