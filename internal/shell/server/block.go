package server

import "context"

// stoppedSending reports whether the client has hung up. It may have closed only its sending half, which looks the
// same. So a read with BLOCK is then cut short, and still answered.
func (p *pipeline) stoppedSending() bool { return p.input.Err() != nil }

func (p *pipeline) whenStoppedSending(notify func()) (stop func() bool) {
	return context.AfterFunc(p.input, notify)
}
