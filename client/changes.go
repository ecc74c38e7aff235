package client

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/quayside/tidemark/internal/model/slot"
)

const (
	changesPerBatch = "1000"
	// changesGather lets changes gather once a shard has given all that it has. A busy key is then read less often.
	changesGather = 5 * time.Millisecond
	// changesRetry is the rest after a call that has failed.
	changesRetry = 500 * time.Millisecond
)

// Changes is some keys of one shard that have changed, or that a listing has found.
type Changes struct {
	// Keys are to be read at Causal, in the session that gave them. One may be missing by now, or come twice.
	Keys []string
	// Restarted means that the shard's changes can no longer be told, and that Keys begins a new listing of it. Keys
	// that were deleted meanwhile will not be given. So first forget, or read again, every key for which InShard is true.
	Restarted bool
	// Listing means that the shard's listing goes on after these keys.
	Listing bool
	// Position is where to go on from, in all shards. Save it once the keys have been dealt with. It lasts for a day.
	Position string

	firstSlot, lastSlot int
}

// InShard reports whether a key belongs to the shard that these are of.
func (c Changes) InShard(key string) bool {
	at := slot.Of([]byte(key))
	return c.firstSlot <= at && at <= c.lastSlot
}

// Changes gives the keys that match a pattern, and then each one again after it changes, for as long as the loop goes
// on. It needs `tidemark feed add`. Position is empty at first, and otherwise from a loop with the same pattern.
//
// After an error that may pass, such as ErrNoQuorum, the loop can go on and misses nothing. Any other is the last.
func (s *Session) Changes(ctx context.Context, pattern, position string) iter.Seq2[Changes, error] {
	return func(yield func(Changes, error) bool) {
		reading, stop := context.WithCancel(ctx)
		var readers sync.WaitGroup
		defer readers.Wait()
		defer stop()
		pages := make(chan changesPage)
		var cursors []string
		for _, reader := range s.shardReaders(cmp.Or(pattern, "*"), position) {
			cursors = append(cursors, reader.cursor)
			readers.Go(func() { reader.run(reading, pages) })
		}
		yieldPages(ctx, pages, cursors, yield)
	}
}

func yieldPages(ctx context.Context, pages <-chan changesPage, cursors []string, yield func(Changes, error) bool) {
	for going := true; going; {
		select {
		case <-ctx.Done():
			yield(Changes{Position: strings.Join(cursors, ",")}, ctx.Err())
			return
		case page := <-pages:
			cursors[page.shard] = page.cursor
			page.Position = strings.Join(cursors, ",")
			going = yield(page.Changes, page.err) && (page.err == nil || mayPass(ctx, page.err))
		}
	}
}

// foreignCursor stands in a position for a shard whose next page must say that it has restarted.
const foreignCursor = "-"

// shardReader follows one shard, one page ahead of the loop.
type shardReader struct {
	session                    *Session
	shard, firstSlot, lastSlot int
	pattern, cursor            string
}

type changesPage struct {
	Changes
	shard  int
	cursor string
	err    error
}

func (s *Session) shardReaders(pattern, position string) (readers []*shardReader) {
	shards := s.client.routes.Load().shards
	cursors := strings.Split(position, ",")
	if position == "" {
		cursors = slices.Repeat([]string{"0"}, len(shards))
	} else if len(cursors) != len(shards) { // it is of another cluster
		cursors = slices.Repeat([]string{foreignCursor}, len(shards))
	}
	firstSlot := 0
	for number, shard := range shards {
		readers = append(readers, &shardReader{s, number, firstSlot, shard.lastSlot, pattern, cursors[number]})
		firstSlot = shard.lastSlot + 1
	}
	return readers
}

func (r *shardReader) run(ctx context.Context, pages chan<- changesPage) {
	for ctx.Err() == nil {
		page := r.nextPage(ctx)
		if page.err != nil || page.cursor != r.cursor {
			select {
			case pages <- page:
			case <-ctx.Done():
			}
		}
		r.cursor = page.cursor
		rest(ctx, page.pause())
	}
}

func (p *changesPage) pause() time.Duration {
	switch {
	case p.err != nil:
		return changesRetry
	case strings.HasPrefix(p.cursor, "f"):
		return changesGather
	}
	return 0
}

// nextPage leaves the cursor as it was if it fails.
func (r *shardReader) nextPage(ctx context.Context) changesPage {
	page := changesPage{Changes: Changes{firstSlot: r.firstSlot, lastSlot: r.lastSlot}, shard: r.shard, cursor: r.cursor}
	from := r.cursor
	if from == foreignCursor {
		from = "0"
	}
	block := followBlock
	if from == "0" || strings.HasPrefix(from, "l") { // so that the loop learns of a listing's end, though it has no keys
		block = time.Millisecond // which keeps a long page off the connections that other calls share
	}
	reply, err := r.session.do(ctx, request{
		level: Causal, inShard: string(slot.Key(r.lastSlot)), block: block,
		words: []string{"CHANGES", strconv.Itoa(r.shard), from, "MATCH", r.pattern, "COUNT", changesPerBatch},
	})
	if err != nil {
		page.err = err
		return page
	}
	page.cursor = element(reply, 0).TakeText()
	page.Restarted = element(reply, 1).Integer == 1 || r.cursor == foreignCursor
	page.Listing = strings.HasPrefix(page.cursor, "l")
	for _, key := range element(reply, 2).Elements {
		page.Keys = append(page.Keys, key.TakeText())
	}
	return page
}
