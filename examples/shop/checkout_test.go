package main

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/quayside/tidemark/client"
	"github.com/quayside/tidemark/internal/harness/dev"
	"github.com/quayside/tidemark/internal/harness/dev/devtest"
)

// A scenario is a checkout of two cups and a teapot.
type scenario struct {
	conditions
	name          string
	outage        bool  // the crash outlasts the reservations, and then a rival wants the teapot
	cups, teapots int64 // what it buys if nothing crashes
}

func TestCheckout(t *testing.T) {
	nodes, err := devtest.Start(t, dev.Options{NodesPerRegion: 1}).Nodes()
	check(t, err)
	var regions []*client.Client
	for _, node := range nodes {
		region, err := client.Dial(t.Context(), client.Options{Addresses: []string{node.Addr}, Timeout: time.Minute})
		check(t, err)
		defer region.Close()
		regions = append(regions, region)
	}

	// With stock to spare, taking it twice would succeed and show.
	plenty := map[string]int64{"cup": 9, "teapot": 3}
	var scenarios sync.WaitGroup // they mostly wait for round trips, so more run at once than t.Parallel would allow
	for _, s := range []scenario{
		{name: "in stock", conditions: conditions{stock: plenty}, cups: 2, teapots: 1},
		{name: "sold out", conditions: conditions{stock: map[string]int64{"cup": 9, "teapot": 0}}},
		{name: "declined", conditions: conditions{stock: plenty, declined: true}},
		{name: "one lapses", conditions: conditions{stock: plenty, lapsing: "stock:teapot"}, cups: 2},
		{
			name: "long outage", conditions: conditions{stock: map[string]int64{"cup": 9, "teapot": 1}},
			outage: true, cups: 2, teapots: 1,
		},
	} {
		scenarios.Go(func() {
			t.Run(s.name, func(t *testing.T) { s.crashAtEveryStep(t, regions) })
		})
	}
	scenarios.Wait()

	t.Run("a crowd clicks in every region at once", func(t *testing.T) {
		w := newWorld(t, regions, conditions{stock: map[string]int64{"cup": 99, "teapot": 3}, patience: time.Hour})
		for buyer := range 10 {
			w.add(fmt.Sprint(buyer), "cup", "teapot")
		}
		var clicks sync.WaitGroup
		for click := range 30 {
			clicks.Go(func() { w.run(click, never, fmt.Sprint(click/3)) })
		}
		clicks.Wait()
		w.expect(3, 3)
	})

	t.Run("a cut after the decision", func(t *testing.T) {
		aDecidedOrderIsNotReportedAsRefused(t, newWorld(t, regions, conditions{stock: plenty}))
	})

	const firstConfirm = 7 // of an order with one product
	t.Run("what is added meanwhile stays in the cart", func(t *testing.T) {
		w := newWorld(t, regions, conditions{stock: plenty})
		w.add("ann", "cup")
		w.run(0, firstConfirm, "ann")
		w.add("ann", "cup")
		w.wakeAll()
		w.expect(1, 0)
	})

	t.Run("a slow request reserves for an order that was called off, and crashes", func(t *testing.T) {
		const firstReserve = 4
		w := newWorld(t, regions, conditions{stock: plenty})
		w.add("ann", "cup")
		w.run(0, firstReserve, "ann")
		w.run(1, never, "")
		calledOff, err := w.direct().latest(t.Context(), "ann")
		check(t, err)
		w.run(1, never, "ann")
		_, _, err = w.direct().store.Reserve(t.Context(), "stock:cup", calledOff.ID, 1, reserveFor)
		check(t, err)
		w.run(2, never, "")
		w.expect(1, 0)
		w.expectSweepsToEnd()
	})

	t.Run("after a day it asks for a recount", func(t *testing.T) {
		w := newWorld(t, regions, conditions{stock: plenty, lapsing: "stock:cup"})
		w.add("ann", "cup")
		w.run(0, firstConfirm, "ann")
		o, err := w.direct().latest(t.Context(), "ann")
		check(t, err)
		o.Begun = o.Begun.Add(-24 * time.Hour)
		check(t, w.direct().advance(t.Context(), o, o.State))
		w.run(1, never, "")
		w.expect(0, 0)
		orders := w.orders("ann")
		if len(orders) != 1 || !slices.Equal(orders[0].Recount, []string{"cup"}) {
			t.Errorf("the orders are %+v", orders)
		}
	})
}

// crashAtEveryStep learns the steps from a run with no crash, so a new step is tested without being listed.
func (s scenario) crashAtEveryStep(t *testing.T, regions []*client.Client) {
	w := newWorld(t, regions, s.conditions)
	w.add("ann", "cup", "cup", "teapot")
	steps := w.run(0, never, "ann")
	w.expect(s.cups, s.teapots)

	var cases sync.WaitGroup
	for index, name := range steps {
		cases.Go(func() {
			t.Run(fmt.Sprintf("before %d %s", index, name), func(t *testing.T) {
				s.crash(newWorld(t, regions, s.conditions), steps, index)
			})
		})
	}
	cases.Wait()
}

func (s scenario) crash(w *world, steps []string, stopAt int) {
	w.add("ann", "cup", "cup", "teapot")
	if w.run(0, stopAt, "ann") != nil {
		w.t.Fatal("the checkout ended before its crash")
	}
	var cups, teapots int64
	firstConfirm := slices.Index(steps, "Confirm")
	if stopAt >= firstConfirm {
		cups = s.cups
		teapots = s.teapots
	}
	if s.outage {
		w.release("ann")
		w.add("rival", "teapot")
		w.run(2, never, "rival")
		teapots = 1 // one of the two has it
		if stopAt == firstConfirm {
			cups = 0
		}
	}

	// The sweeps crash too, each a step later than the last and in the next region, until one gets through.
	for stop := 1; w.run(stop, stop, "") == nil; {
		stop++
	}
	w.expect(cups, teapots)
	if w.release("ann") {
		w.t.Error("the order has left stock reserved")
	}
	last, err := w.direct().latest(w.t.Context(), "ann")
	check(w.t, err)
	if last.State != closed || w.listed("unfinished") > 0 {
		w.t.Errorf("the order is %s, and %d are listed as unfinished", last.State, w.listed("unfinished"))
	}

	// She never had an answer, so she tries again elsewhere.
	w.run(1, never, "ann")
	if !s.outage {
		cups = s.cups
		teapots = s.teapots
	}
	w.expect(cups, teapots)

	// All the processes that were taken for dead go on from where they were.
	w.wakeAll()
	w.expect(cups, teapots)
	w.expectSweepsToEnd()
	w.expect(cups, teapots)
}
