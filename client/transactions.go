package client

import (
	"context"
	"slices"
	"strconv"

	"github.com/quayside/tidemark/internal/model/resp"
)

// errIDTaken stands for a first result that cannot be this transaction's, such as the nil of one that was aborted.
var errIDTaken = ErrInvalid.saying("another write or an aborted transaction has used this ONCE id, so nothing ran; use a new id")

// Step is the words of one command in a transaction, such as Step{"INCR", "visits:ann"}.
type Step []string

// Watch is some keys as they were at one moment. It is good in any session and region.
type Watch struct{ Keys, States []string }

// Watch begins to watch keys of one slot, for AtomicIfUnchanged. Read them afterwards, in this session, at Causal or Strong.
func (s *Session) Watch(ctx context.Context, keys ...string) (Watch, error) {
	reply, err := s.read(ctx, Strong, append([]string{"GETWATCH"}, keys...)...)
	if reply.Kind != resp.Array { // as for a single key
		reply.Elements = []resp.Value{reply}
	}
	states, err := asStrings(reply, err)
	return Watch{Keys: slices.Clone(keys), States: states}, err
}

// MSet writes values of one slot, all at once.
func (s *Session) MSet(ctx context.Context, values map[string]string) error {
	_, err := s.write(ctx, Strong, appendFields([]string{"MSET"}, values)...)
	return err
}

// MSetIfAbsent is MSet, but writes nothing and reports false if any of the keys exists.
func (s *Session) MSetIfAbsent(ctx context.Context, values map[string]string) (bool, error) {
	return asBool(s.write(ctx, Strong, appendFields([]string{"MSETNX"}, values)...))
}

// Atomic runs commands on keys of one slot as a strong transaction, and returns their replies, which are as from Do.
// It is retried as any write is, and takes effect once.
//
// A command that fails as it runs has an *Error for its reply, and the others take effect all the same.
func (s *Session) Atomic(ctx context.Context, steps ...Step) ([]any, error) {
	replies, ran, err := s.transact(ctx, []string{"ATOMIC"}, steps)
	if err == nil && !ran {
		err = errIDTaken
	}
	return replies, err
}

// AtomicIfUnchanged is Atomic, but does nothing and reports false if any key has changed since its Watch. Begin again
// from Watch then, and under a new id if you use Once. After ErrUnknown, repeat this call with the same watch.
func (s *Session) AtomicIfUnchanged(ctx context.Context, watch Watch, steps ...Step) (replies []any, ran bool, err error) {
	if len(watch.Keys) == 0 || len(watch.Keys) != len(watch.States) {
		return nil, false, ErrInvalid.saying("the watch must come from Watch")
	}
	words := []string{"ATOMIC"}
	for index, key := range watch.Keys {
		words = append(words, "WATCHED", key, watch.States[index])
	}
	return s.transact(ctx, words, steps)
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
	if reply.Kind != resp.Array || len(reply.Elements) != len(steps) {
		return nil, false, errIDTaken
	}
	replies, _ = asAny(reply).([]any)
	return replies, true, nil
}
