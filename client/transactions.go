package client

import (
	"context"
	"strconv"

	"github.com/quayside/tidemark/internal/model/resp"
)

// Step is the words of one command in a transaction, such as Step{"INCR", "visits:ann"}.
type Step []string

// Watch is a key as it was at some moment. It is good in any session and region.
type Watch struct{ Key, State string }

// Watch begins to watch a key, for AtomicIfUnchanged. Read the key afterwards, in this session, at Causal or Strong.
func (s *Session) Watch(ctx context.Context, key string) (Watch, error) {
	state, err := asString(s.read(ctx, Strong, "GETWATCH", key))
	return Watch{Key: key, State: state}, err
}

// Atomic runs commands on one key as a strong transaction, and returns their replies, which are as from Do.
// It is retried as any write is, and takes effect once.
//
// A command that fails as it runs has an *Error for its reply, and the others take effect all the same.
func (s *Session) Atomic(ctx context.Context, steps ...Step) ([]any, error) {
	replies, _, err := s.transact(ctx, []string{"ATOMIC"}, steps)
	return replies, err
}

// AtomicIfUnchanged is Atomic, but does nothing and reports false if the key has changed since its Watch. Begin again
// from Watch then, and under a new id if you use Once. After ErrUnknown, repeat this call with the same watch.
func (s *Session) AtomicIfUnchanged(ctx context.Context, watch Watch, steps ...Step) (replies []any, ran bool, err error) {
	return s.transact(ctx, []string{"ATOMIC", "WATCHED", watch.Key, watch.State}, steps)
}

func (s *Session) transact(ctx context.Context, words []string, steps []Step) (replies []any, ran bool, err error) {
	var key string
	for _, step := range steps {
		if named, has := step.key(); has {
			key = named
		}
		words = append(append(words, strconv.Itoa(len(step))), step...)
	}
	reply, err := s.writeRequest(ctx, request{level: Strong, words: words, inShard: key})
	if err != nil || reply.Kind == resp.Nil {
		return nil, false, err
	}
	replies, _ = asAny(reply).([]any)
	return replies, true, nil
}
