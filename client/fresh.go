package client

import "time"

// Fresh returns the same session, but with reads that include every write to their keys that was acknowledged, in any
// region, more than bound before they were sent. The bound is rounded down to milliseconds, and may be zero.
//
// Such a read must be Causal or Eventual. It may take a round trip to the farthest region, and fails with ErrBehind
// once any region has been out of reach for the bound. The session's writes are as usual.
func (s *Session) Fresh(bound time.Duration) *Session {
	fresh := *s
	fresh.fresh = decimal(bound.Milliseconds())
	return &fresh
}
