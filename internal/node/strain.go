package node

import "time"

// A node with more than a crowd of requests, which have lately taken longer than
// slowAnswer, is being offered more than it can do. Any more would run out of time,
// and a write that does is in doubt. Refusing it at the door says that it was not applied.
const (
	crowd      = 256
	slowAnswer = 250 * time.Millisecond
)

// strain follows how long this node's causal and eventual writes take, which depends on no other region.
type strain struct{ typical, notedAt time.Duration }

func (s *strain) note(began, now time.Duration) {
	const smoothing = 64
	s.typical += (min(now-began, 4*slowAnswer) - s.typical) / smoothing
	s.notedAt = now
}

// refuses lapses when no write finishes, or it could keep out the very ones that would end it.
func (s *strain) refuses(inProgress int, now time.Duration) bool {
	return inProgress > crowd && s.typical > slowAnswer && now-s.notedAt < slowAnswer
}
