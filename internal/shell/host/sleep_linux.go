package host

import (
	"time"

	"golang.org/x/sys/unix"
)

// timeAsleep reads the clocks in such an order that a delay between them can only make the answer less.
func timeAsleep() time.Duration {
	var sinceBoot, awake unix.Timespec
	if unix.ClockGettime(unix.CLOCK_BOOTTIME, &sinceBoot) != nil || unix.ClockGettime(unix.CLOCK_MONOTONIC, &awake) != nil {
		return 0
	}
	return time.Duration(sinceBoot.Nano() - awake.Nano())
}
