package node

import "time"

// A node with more than a crowd of requests, which have lately taken longer than
// slowAnswer, is being offered more than it can do. Any more would run out of time,
// and a write that does is in doubt. Refusing it at the door says that it was not applied.
const (
	crowd      = 256
	slowAnswer = 250 * time.Millisecond
	// The writes that a hiccup held up are slow too, but they finish together and the queue
	// is then gone. So a node refuses only once slow ones have been finishing for this long.
	lasting = 500 * time.Millisecond
)

// strain follows how long this node's causal and eventual writes take, which depends on no other region.
type strain struct {
	typical, notedAt time.Duration
	slowFor          time.Duration // wears off at a quarter of the rate at which it builds up
}

func (s *strain) note(began, now time.Duration) {
	const smoothing = 64
	if passed := now - s.notedAt; s.typical > slowAnswer {
		s.slowFor = min(s.slowFor+passed, 2*lasting)
	} else {
		s.slowFor = max(s.slowFor-passed/4, 0)
	}
	s.typical += (min(now-began, 4*slowAnswer) - s.typical) / smoothing
	s.notedAt = now
}

// refuses lapses when no write finishes, or it could keep out the very ones that would end it.
func (s *strain) refuses(inProgress int, now time.Duration) bool {
	return inProgress > crowd && s.typical > slowAnswer && s.slowFor >= lasting && now-s.notedAt < slowAnswer
}
