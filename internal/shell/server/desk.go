package server

import (
	"sync"
	"sync/atomic"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/sys/stranger"
)

// A stranger's input can take work without ever making a command: empty lines, or TLS messages that carry no data.
// So none of it is worked on in the rounds that all clients share, and all that is more than a login waits for one desk.
// However many strangers there are, their excess takes one thread at most. These count the bytes beneath TLS.
const (
	// loginBytes is what a stranger may send without waiting. A read counts as at least leastReadBytes.
	loginBytes, leastReadBytes = 1 << 10, 128
	// A stranger is disconnected after maxStrangerBytes. That leaves room to send one large command, and be told why it was refused.
	maxStrangerBytes = 2 * command.MaxValueBytes
)

// desk serves one stranger at a time. When as many wait as the lobby holds, the next is disconnected.
type desk struct {
	mutex   sync.Mutex
	waiting atomic.Int64
}

func (d *desk) await(mostWaiting int) (seated bool) {
	defer d.waiting.Add(-1)
	if seated = d.waiting.Add(1) <= int64(mostWaiting); seated {
		d.mutex.Lock()
	}
	return seated
}

// readAsStranger returns on a goroutine of the connection's own. Past loginBytes it also holds the desk, until leaveDesk.
func (c *connection) readAsStranger(buffer []byte, read func([]byte) (int, error)) (int, error) {
	c.leaveDesk()
	if c.strangerBytes >= maxStrangerBytes {
		return 0, stranger.ErrAllowanceSpent
	}
	excess := c.strangerBytes >= loginBytes
	if !excess {
		buffer = buffer[:min(len(buffer), loginBytes-c.strangerBytes)]
	}
	count, err := read(buffer)
	c.strangerBytes += max(count, leastReadBytes)
	if c.pipeline.beneath.StepAside(); excess && count > 0 {
		if c.atDesk = c.server.desk.await(c.server.config.Limits.Strangers); !c.atDesk {
			return 0, stranger.ErrAllowanceSpent
		}
	}
	return count, err
}

// leaveDesk must come before anything that waits for the client or the backend.
func (c *connection) leaveDesk() {
	if c.atDesk {
		c.atDesk = false
		c.server.desk.mutex.Unlock()
	}
}
