package server

import "context"

// stoppedSending reports whether the client has hung up. It may have closed only its sending half, which looks the
// same. So a read with BLOCK is then cut short, and still answered.
func (p *pipeline) stoppedSending() bool { return p.input.Err() != nil }

func (p *pipeline) whenStoppedSending(notify func()) (stop func() bool) {
	return context.AfterFunc(p.input, notify)
}

// setBlocking keeps the count that INFO gives as blocked_clients. The mutex is held.
func (p *pipeline) setBlocking(blocking bool) {
	switch {
	case blocking && !p.blocking:
		p.server.blocked.Add(1)
	case !blocking && p.blocking:
		p.server.blocked.Add(-1)
	}
	p.blocking = blocking
}
