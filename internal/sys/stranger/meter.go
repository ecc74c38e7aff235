package stranger

import (
	"errors"
	"net"
	"sync/atomic"
)

// ErrAllowanceSpent is what a Meter's Read returns once its caller has sent too much.
var ErrAllowanceSpent = errors.New("the caller sent too many bytes without completing a handshake or a message")

// Meter goes between a socket and TLS. TLS buffers a whole handshake message, of up to 256 KiB,
// before it checks any of it, and has no setting to take less.
type Meter struct {
	net.Conn
	allowance atomic.Int64
}

// NewMeter returns a meter with a first allowance.
func NewMeter(socket net.Conn, bytes int) *Meter {
	m := &Meter{Conn: socket}
	m.Allow(bytes)
	return m
}

// Allow replaces what is left of the allowance.
func (m *Meter) Allow(bytes int) { m.allowance.Store(int64(bytes)) }

// Read fails if the allowance is spent. The read that spends it may overdraw it, by the size of its buffer.
func (m *Meter) Read(buffer []byte) (int, error) {
	if m.allowance.Load() <= 0 {
		return 0, ErrAllowanceSpent
	}
	count, err := m.Conn.Read(buffer)
	m.allowance.Add(-int64(count))
	return count, err
}

// NetConn returns the socket.
func (m *Meter) NetConn() net.Conn { return m.Conn }
