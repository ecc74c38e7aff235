package client

import (
	"cmp"
	"context"
	"iter"
)

// ScanOptions picks keys. The zero value picks them all.
type ScanOptions struct {
	Match string // a pattern, as in Redis
	Type  string // as Session.Type gives it
}

// Scan lists the region's keys, some perhaps twice, and ends after any error. It reads the disk, so it is for tools.
// The level is Causal or Eventual.
func (s *Session) Scan(ctx context.Context, level Level, options ScanOptions) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for cursor := ""; cursor != "0"; {
			words := []string{"SCAN", cmp.Or(cursor, "0"), "COUNT", "1000", "MATCH", cmp.Or(options.Match, "*")}
			if options.Type != "" {
				words = append(words, "TYPE", options.Type)
			}
			reply, err := s.read(ctx, level, words...)
			if err != nil {
				yield("", err)
				return
			}
			cursor = element(reply, 0).TakeText()
			for _, key := range element(reply, 1).Elements {
				wanted := yield(key.TakeText(), nil)
				if !wanted {
					return
				}
			}
		}
	}
}
