//go:build !linux

package reactor

import (
	"net"
	"time"
)

func ageOfNew(net.Conn) time.Duration { return 0 }

func newNativePoller() poller { return nil }
