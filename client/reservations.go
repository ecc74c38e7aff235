package client

import (
	"context"
	"time"
)

// Reserve takes n from a count, which gets it back unless Confirm comes within the time given. It returns what is still
// for sale, and how many the id has: none if there were too few. An id that is reserved or confirmed takes no more.
func (s *Session) Reserve(ctx context.Context, key, id string, n int64, within time.Duration) (left, reserved int64,
	err error) {
	milliseconds := within.Milliseconds()
	if within%time.Millisecond > 0 {
		milliseconds++
	}
	reply, err := s.write(ctx, Strong, "RESERVE", key, id, decimal(n), "PX", decimal(milliseconds))
	return element(reply, 0).Integer, element(reply, 1).Integer, err
}

// Confirm keeps what an id has reserved, and reports false if that is nothing, as after its time has run out.
// It cannot be undone. It is safe to repeat for a day, after which it reports false for a confirmed id too.
func (s *Session) Confirm(ctx context.Context, key, id string) (bool, error) {
	return asBool(s.write(ctx, Strong, "CONFIRM", key, id))
}

// Release gives back what an id has reserved and not confirmed, and reports whether there was any.
func (s *Session) Release(ctx context.Context, key, id string) (bool, error) {
	return asBool(s.write(ctx, Strong, "RELEASE", key, id))
}

// Reserved returns how much of a count has been reserved, and neither confirmed nor released.
func (s *Session) Reserved(ctx context.Context, key string) (int64, error) {
	return asInteger(s.read(ctx, Strong, "RESERVED", key))
}
