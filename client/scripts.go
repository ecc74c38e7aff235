package client

import (
	"context"
	"slices"
	"strconv"
	"strings"
)

// Eval runs a Lua script on some keys as one strong operation, and returns its reply, which is as from Do.
// It is retried as any write is, and runs once.
//
// A script that fails gives ErrScript, whose Message is the script's own error. Its earlier writes stay.
func (s *Session) Eval(ctx context.Context, script string, keys []string, arguments ...string) (any, error) {
	return s.runScript(ctx, slices.Concat([]string{"EVAL", script, strconv.Itoa(len(keys))}, keys, arguments))
}

// runScript sends a script as a step. Its error then comes inside a reply, and so cannot be taken for a node's.
func (s *Session) runScript(ctx context.Context, step Step) (any, error) {
	replies, err := s.Atomic(ctx, step)
	if err != nil {
		return nil, err
	}
	if failure, failed := replies[0].(*Error); failed {
		return nil, ErrScript.saying(strings.TrimSpace(failure.Class + " " + failure.Message))
	}
	return replies[0], nil
}

// key returns the first that a step names, by which its transaction is routed.
func (s Step) key() (key string, has bool) {
	place := 1
	if len(s) > 2 && strings.HasPrefix(strings.ToUpper(s[0]), "EVAL") {
		if s[2] == "0" {
			return "", false
		}
		place = 3
	}
	if len(s) <= place {
		return "", false
	}
	return s[place], true
}
