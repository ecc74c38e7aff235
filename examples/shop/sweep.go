package main

import (
	"context"
	"encoding/json"
	"sync"
	"time"

	"github.com/quayside/tidemark/client"
)

// sweep finishes the orders whose requests have not. It needs no lock, so every copy of the shop does it.
//
// An order was placed with its buyer's token. So a session that has read it has her cart's lines too, and can remove them.
func (c checkout) sweep(ctx context.Context) error {
	listed, err := c.store.HGetAll(ctx, client.Causal, unfinished)
	if err != nil {
		return err
	}
	// An order takes round trips between regions, so they all go at once.
	var orders sync.WaitGroup
	failures := make(chan error, len(listed))
	for _, stored := range listed {
		orders.Go(func() {
			var o order
			err := json.Unmarshal([]byte(stored), &o)
			if err == nil && time.Since(o.Begun) >= c.patience {
				err = c.finish(ctx, o)
			}
			if err != nil {
				failures <- err
			}
		})
	}
	orders.Wait()
	close(failures)
	return <-failures
}
