//go:build !linux

package wake

import "sync"

// Cond leaves waking to the scheduler on this system.
type Cond = sync.Cond
