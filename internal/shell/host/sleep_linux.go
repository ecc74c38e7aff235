package host

import (
	"time"

	"golang.org/x/sys/unix"
)

// timeAsleep takes the best of a few readings. A delay between the two clocks can only make one less, and is
// likely just after waking.
func timeAsleep() time.Duration {
	return max(readTimeAsleep(), readTimeAsleep(), readTimeAsleep())
}

// Uptime returns the time since the computer booted.
func Uptime() time.Duration {
	var sinceBoot unix.Timespec
	if unix.ClockGettime(unix.CLOCK_BOOTTIME, &sinceBoot) != nil {
		return 0
	}
	return time.Duration(sinceBoot.Nano())
}

func readTimeAsleep() time.Duration {
	var sinceBoot, awake unix.Timespec
	if unix.ClockGettime(unix.CLOCK_BOOTTIME, &sinceBoot) != nil || unix.ClockGettime(unix.CLOCK_MONOTONIC, &awake) != nil {
		return 0
	}
	return time.Duration(sinceBoot.Nano() - awake.Nano())
}
