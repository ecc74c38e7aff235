package client

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"strconv"
	"time"
)

const (
	maxBlock = time.Minute
	// followBlock bounds how long Follow or Changes waits on a machine that has frozen.
	followBlock = 5 * time.Second
	followCount = 1000
)

// Batch is some entries of a stream, and the cursor from which to go on.
type Batch struct {
	Entries []Entry
	// Cursor is good for this stream in every region and session. Save it once the entries have been dealt with.
	Cursor string
}

// FollowOptions are XFollow's. The zero value asks for all that is new, and does not wait.
type FollowOptions struct {
	Count int // the most entries to return
	// Block is how long to wait for an entry, up to a minute. The client's Timeout counts on top.
	// A call that may wait has a connection to itself.
	Block time.Duration
}

// XFollow reads the entries of a stream that a cursor has not had, late ones too. The empty cursor is the start.
// After an error the batch has the cursor that was given. The level is Causal or Eventual.
func (s *Session) XFollow(ctx context.Context, level Level, key, cursor string, options FollowOptions) (Batch, error) {
	if options.Block < 0 || options.Block > maxBlock {
		return Batch{Cursor: cursor}, ErrInvalid.saying("Block must be from zero to a minute")
	}
	words := []string{"XFOLLOW", key, cmp.Or(cursor, "0")}
	if options.Count != 0 {
		words = append(words, "COUNT", strconv.Itoa(options.Count))
	}
	reply, err := s.do(ctx, request{level: level, words: words, block: options.Block})
	entries, err := asEntries(element(reply, 1), err)
	return Batch{Entries: entries, Cursor: cmp.Or(string(element(reply, 0).Bytes), cursor)}, err
}

// Follow yields each entry of a stream once, from a cursor on, and waits for more. No batch is empty.
//
// It yields errors too. After one that may pass, such as ErrNoQuorum, it goes on from the same place unless the loop
// breaks. Any other is the last, as is the context's. ErrLostPlace is one of those: Follow never starts again by itself,
// since that would yield entries a second time.
func (s *Session) Follow(ctx context.Context, level Level, key, cursor string) iter.Seq2[Batch, error] {
	return func(yield func(Batch, error) bool) {
		batch := Batch{Cursor: cursor}
		for {
			var err error
			batch, err = s.XFollow(ctx, level, key, batch.Cursor, FollowOptions{Count: followCount, Block: followBlock})
			last := err != nil && !mayPass(ctx, err)
			if err == nil && len(batch.Entries) == 0 {
				continue
			}
			wanted := yield(batch, err)
			if !wanted || last {
				return
			}
			if err != nil {
				rest(ctx, jittered(maxPause))
			}
		}
	}
}

func mayPass(ctx context.Context, err error) bool {
	failure, is := errors.AsType[*Error](err)
	return is && failure.Passing() && !errors.Is(err, ErrClosed) && !errors.Is(err, ctx.Err())
}

func rest(ctx context.Context, length time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(length):
	}
}
