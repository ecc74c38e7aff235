//go:build !linux

package host

import "time"

// timeAsleep is unknown here, so only its peers can tell a node that it has slept.
func timeAsleep() time.Duration { return 0 }

// Uptime is unknown too, as is the boot that it would belong to.
func Uptime() time.Duration { return 0 }
