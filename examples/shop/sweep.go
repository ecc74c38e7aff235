package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/quayside/tidemark/client"
)

// lateBy is how long after its deadline a write may still reach Tidemark's log, with room for wrong clocks.
const lateBy = 5 * time.Minute

// sweep finishes the orders whose requests have not. It needs no lock, so every copy of the shop does it.
//
// Such a request may only be slow, and yet save its order or reserve for it, and then crash. So a sweep that has dealt
// with an order goes on watching it, until nothing more can come from its request.
func (c checkout) sweep(ctx context.Context) error {
	overdue := client.ScoreRange{Max: fmt.Sprint(time.Now().Add(-c.patience).UnixMilli()), Count: 1000}
	listOf := map[string]string{}
	for _, list := range []string{"watched", "unfinished"} {
		entries, err := c.store.ZRangeByScore(ctx, client.Causal, list, overdue)
		if err != nil {
			return err
		}
		for _, entry := range entries {
			listOf[entry.Member] = list
		}
	}
	// An order takes many round trips between regions, so they all go at once.
	var orders sync.WaitGroup
	failures := make(chan error, len(listOf))
	for entry, list := range listOf {
		orders.Go(func() {
			if err := c.resume(ctx, list, entry); err != nil && !errors.Is(err, errUnderWay) {
				failures <- err
			}
		})
	}
	orders.Wait()
	close(failures)
	return <-failures
}

func (c checkout) resume(ctx context.Context, list, entry string) error {
	var listed order
	if err := json.Unmarshal([]byte(entry), &listed); err != nil {
		return err
	}
	now := time.Now()
	o, err := c.latest(ctx, listed.Buyer)
	switch {
	case err != nil:
	case o.ID == listed.Follows: // it has not been saved, but still may be
	case o.ID == listed.ID && o.State != closed:
		err = c.finish(ctx, o)
	default: // it has closed or will never begin, and a release leaves what it has confirmed
		err = c.release(ctx, &listed)
	}
	if err != nil {
		return err
	}
	if now.Sub(listed.Begun) < c.slowest+lateBy {
		_, err := c.store.ZAdd(ctx, client.Causal, "watched", client.Scored{Member: entry, Score: float64(now.UnixMilli())})
		if err != nil || list == "watched" {
			return err
		}
	}
	_, err = c.store.ZRem(ctx, client.Causal, list, entry)
	return err
}
