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

	const firstAfterPlacing = 3
	t.Run("what is added meanwhile stays in the cart", func(t *testing.T) {
		w := newWorld(t, regions, conditions{stock: plenty})
		w.add("ann", "cup")
		w.run(0, firstAfterPlacing, "ann")
		w.add("ann", "cup")
		w.run(1, never, "ann") // which finds the line that has been bought
		w.wakeAll()
		w.expect(1, 0)
	})

	t.Run("the largest order", func(t *testing.T) {
		w := newWorld(t, regions, conditions{stock: map[string]int64{"cup": 999}})
		w.add("ann", slices.Repeat([]string{"cup"}, mostLines)...)
		w.run(0, never, "ann")
		w.expect(mostLines, 0)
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
	if stopAt > slices.Index(steps, "Eval") {
		cups = s.cups
		teapots = s.teapots
	}
	// The stock agrees with the orders even before anything has been swept.
	sold := map[string]int64{"cup": cups, "teapot": teapots}
	if wrong := w.miscounted(sold); wrong != "" || len(w.orders("ann")) != int(teapots) {
		w.t.Errorf("there are %d orders. %s", len(w.orders("ann")), wrong)
	}

	// The sweeps crash too, each a step later than the last and in the next region, until one gets through.
	for stop := 1; w.run(stop, stop, "") == nil; {
		stop++
	}
	w.expect(cups, teapots)

	// She never had an answer, so she tries again elsewhere.
	w.run(1, never, "ann")
	w.expect(s.cups, s.teapots)

	// All the processes that were taken for dead go on from where they were.
	w.wakeAll()
	w.expect(s.cups, s.teapots)
}
