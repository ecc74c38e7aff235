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

// backlog lists some orders, and fails the read of each once all have been asked for.
type backlog struct {
	store
	entries []client.Scored
	unasked sync.WaitGroup
}

func (b *backlog) ZRangeByScore(context.Context, client.Level, string, client.ScoreRange) ([]client.Scored, error) {
	return b.entries, nil
}

func (b *backlog) Get(context.Context, client.Level, string) (string, bool, error) {
	b.unasked.Done()
	b.unasked.Wait()
	return "", false, client.ErrNoQuorum
}

func TestASweepTakesItsOrdersAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b backlog
		for buyer := range 100 {
			o := order{ID: "id", Buyer: fmt.Sprint(buyer)}
			b.entries = append(b.entries, client.Scored{Member: o.entry()})
			b.unasked.Add(1)
		}
		if err := (checkout{store: &b}).sweep(t.Context()); !errors.Is(err, client.ErrNoQuorum) {
			t.Errorf("the sweep ended with %v", err)
		}
	})
}
