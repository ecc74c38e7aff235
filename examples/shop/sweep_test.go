package main

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/quayside/tidemark/client"
)

// backlog lists some orders, and fails the first write for each once all have been asked for.
type backlog struct {
	store
	orders  map[string]string
	unasked sync.WaitGroup
}

func (b *backlog) HGetAll(context.Context, client.Level, string) (map[string]string, error) {
	return b.orders, nil
}

func (b *backlog) HDel(context.Context, client.Level, string, ...string) (int64, error) {
	b.unasked.Done()
	b.unasked.Wait()
	return 0, client.ErrNoQuorum
}

func TestASweepTakesItsOrdersAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := backlog{orders: map[string]string{}}
		for buyer := range 100 {
			b.orders[fmt.Sprint(buyer)] = encode(order{Buyer: fmt.Sprint(buyer)})
			b.unasked.Add(1)
		}
		if err := (checkout{store: &b}).sweep(t.Context()); !errors.Is(err, client.ErrNoQuorum) {
			t.Errorf("the sweep ended with %v", err)
		}
	})
}
