package client

import (
	"context"
	"errors"
	"math"
	"strconv"
	"time"
)

// Forever is what TTL gives for a key that has no deadline.
const Forever = time.Duration(math.MaxInt64)

// milliseconds rounds up, so that no positive lifetime deletes its key at once.
func milliseconds(lifetime time.Duration) string {
	whole := lifetime.Milliseconds()
	if lifetime%time.Millisecond > 0 {
		whole++
	}
	return decimal(whole)
}

// SetFor is Set for a value that expires after a lifetime, which must be positive.
func (s *Session) SetFor(ctx context.Context, level Level, key, value string, lifetime time.Duration) error {
	_, err := s.write(ctx, level, "SET", key, value, "PX", milliseconds(lifetime))
	return err
}

// SetUntil is Set for a value that expires at a deadline, by the cluster's clocks.
func (s *Session) SetUntil(ctx context.Context, level Level, key, value string, deadline time.Time) error {
	_, err := s.write(ctx, level, "SET", key, value, "PXAT", decimal(deadline.UnixMilli()))
	return err
}

// SetKeepTTL is Set, but leaves the key's deadline as it is.
func (s *Session) SetKeepTTL(ctx context.Context, level Level, key, value string) error {
	_, err := s.write(ctx, level, "SET", key, value, "KEEPTTL")
	return err
}

// Time reads some node's clock.
func (c *Client) Time(ctx context.Context) (time.Time, error) {
	reply, err := c.execute(ctx, request{words: []string{"TIME"}})
	if err != nil {
		return time.Time{}, err
	}
	seconds, badSeconds := strconv.ParseInt(string(element(reply, 0).Bytes), 10, 64)
	microseconds, badMicroseconds := strconv.ParseInt(string(element(reply, 1).Bytes), 10, 64)
	return time.Unix(seconds, 1000*microseconds), errors.Join(badSeconds, badMicroseconds)
}

// SetIfAbsentFor is SetIfAbsent with a lifetime, which takes a lock. Count the lifetime from before the call.
func (s *Session) SetIfAbsentFor(ctx context.Context, key, value string, lifetime time.Duration) (bool, error) {
	return asBool(s.write(ctx, Strong, "SET", key, value, "NX", "PX", milliseconds(lifetime)))
}

// CompareAndSetFor is CompareAndSet with a lifetime, which extends a lock.
func (s *Session) CompareAndSetFor(ctx context.Context, key, old, value string, lifetime time.Duration) (bool, error) {
	return asBool(s.write(ctx, Strong, "SET", key, value, "IFEQ", old, "PX", milliseconds(lifetime)))
}

// Expire gives a key of any type a lifetime, and reports whether it exists. One that is not positive deletes it.
func (s *Session) Expire(ctx context.Context, level Level, key string, lifetime time.Duration) (bool, error) {
	return asBool(s.write(ctx, level, "PEXPIRE", key, milliseconds(lifetime)))
}

// ExpireAt is Expire for a deadline, by the cluster's clocks.
func (s *Session) ExpireAt(ctx context.Context, level Level, key string, deadline time.Time) (bool, error) {
	return asBool(s.write(ctx, level, "PEXPIREAT", key, decimal(deadline.UnixMilli())))
}

// Persist removes a key's deadline, and reports whether it had one.
func (s *Session) Persist(ctx context.Context, level Level, key string) (bool, error) {
	return asBool(s.write(ctx, level, "PERSIST", key))
}

// TTL returns how long a key has left. That is Forever if it has no deadline, or one too far off for a Duration.
func (s *Session) TTL(ctx context.Context, level Level, key string) (left time.Duration, found bool, err error) {
	const missing, endless = -2, -1
	reply, err := asInteger(s.read(ctx, level, "PTTL", key))
	switch {
	case err != nil || reply == missing:
		return 0, false, err
	case reply == endless || reply > Forever.Milliseconds():
		return Forever, true, nil
	}
	return time.Duration(reply) * time.Millisecond, true, nil
}

// GetAndExpire reads a value, and gives it a new lifetime, which must be positive.
func (s *Session) GetAndExpire(
	ctx context.Context, level Level, key string, lifetime time.Duration,
) (value string, found bool, err error) {
	return asOptional(s.write(ctx, level, "GETEX", key, "PX", milliseconds(lifetime)))
}

// GetAndSet writes a value, and returns the one that it replaced. It is strong.
func (s *Session) GetAndSet(ctx context.Context, key, value string) (old string, found bool, err error) {
	return asOptional(s.write(ctx, Strong, "SET", key, value, "GET"))
}

// GetAndDelete removes a value and returns it. It is strong, so only one caller gets it.
func (s *Session) GetAndDelete(ctx context.Context, key string) (value string, found bool, err error) {
	return asOptional(s.write(ctx, Strong, "GETDEL", key))
}

// HSetIfAbsent writes a field that a hash lacks, and reports whether it did so. It is strong.
func (s *Session) HSetIfAbsent(ctx context.Context, key, field, value string) (bool, error) {
	return asBool(s.write(ctx, Strong, "HSETNX", key, field, value))
}
