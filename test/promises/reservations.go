package main

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	briefReservation = 300 * time.Millisecond
	// No scenario's clocks are wrong by so much.
	lastingReservation = 90 * 365 * 24 * time.Hour
	// releaseLimit is the two seconds that are promised, and as much again for a busy machine.
	releaseLimit = briefReservation + 4*second
)

// auditReservations holds one sale after another, of fewer than its buyers want. Each must end with exactly
// what was not confirmed back in stock. See "Reserving stock" in docs/commands.md.
func (c *caller) auditReservations(stop chan bool) {
	const stock, buyersInRegion = 8, 3
	for round := 0; c.pause(200*time.Millisecond, stop); round++ {
		key := c.keyNames(round, 1)[0]
		if _, ok := c.insist(stop, c.region, strong, "SET", key, fmt.Sprint(stock)); !ok {
			return
		}
		var sold atomic.Int64
		var unfinished atomic.Bool
		var buyers sync.WaitGroup
		for _, reg := range slices.Repeat(regions, buyersInRegion) {
			buyer := c.caller(reg)
			buyers.Go(func() {
				bought, ok := buyer.buy(stop, key)
				sold.Add(int64(bought))
				unfinished.CompareAndSwap(false, !ok)
			})
		}
		buyers.Wait()
		if sold.Load() > stock {
			c.note("reserve", "%.3f %d of %s were confirmed, of %d", c.now().Seconds(), sold.Load(), key, stock)
		}
		if unfinished.Load() || !c.awaitRelease(stop, key, stock-int(sold.Load())) {
			return
		}
		c.count("sales by reservation", 1)
	}
}

// buy reserves, and then confirms, releases or walks away, often just as its time runs out.
func (c *caller) buy(stop chan bool, key string) (bought int, finished bool) {
	finished = true
	ask := func(words ...string) any {
		reply, ok := c.insist(stop, c.region, strong, words...)
		finished = finished && ok
		return reply
	}
	id := c.prefix
	wanted := 1 + c.rng.Intn(2)
	plan := one(c.rng, []string{"CONFIRM", "RELEASE", "walk away"})
	within := briefReservation
	if plan != "walk away" && c.rng.Intn(3) == 0 {
		within = lastingReservation
	}
	reserve := []string{"RESERVE", key, id, fmt.Sprint(wanted), "PX", fmt.Sprint(within.Milliseconds())}
	got := numbers(ask(reserve...))
	taken := len(got) == 2 && got[0] >= 0 && got[1] == wanted
	tooFew := len(got) == 2 && got[0] >= 0 && got[0] < wanted && got[1] == 0
	if finished && !taken && !tooFew {
		c.note("reserve", "%.3f %v gave %v", c.now().Seconds(), reserve, got)
	}
	if !finished || plan == "walk away" {
		return 0, finished
	}
	c.pause(time.Duration(c.rng.Int63n(int64(briefReservation))), stop)
	done := ask(plan, key, id) == int64(1)
	confirmed := done && plan == "CONFIRM"
	lateRelease := ask("RELEASE", key, id) == int64(1)
	lateConfirm := ask("CONFIRM", key, id) == int64(1)
	lost := taken && !done && within == lastingReservation
	if finished && (lost || (done && !taken) || lateRelease || lateConfirm != confirmed) {
		c.note("reserve", "%.3f %v gave %v; then %s gave %v, RELEASE %v and CONFIRM %v",
			c.now().Seconds(), reserve, got, plan, done, lateRelease, lateConfirm)
	}
	if confirmed {
		return wanted, finished
	}
	return 0, finished
}

// awaitRelease allows releaseLimit for the stock to come back, counting only while strong writes to it are prompt.
func (c *caller) awaitRelease(stop chan bool, key string, want int) bool {
	for workingSince := c.now(); c.pause(100*time.Millisecond, stop); {
		askedAt := c.now()
		reply, word := c.try(c.region, strong, "", "INCRBY", key, "0")
		left, _ := reply.(int64)
		switch {
		case word == "" && int(left) == want:
			return true
		case word == "" && (int(left) > want || askedAt > workingSince+releaseLimit):
			c.note("reserve", "%.3f %s has %d left, and %d were not confirmed", c.now().Seconds(), key, left, want)
			return false
		case word != "" || c.now() > askedAt+timeout:
			workingSince = c.now()
		}
	}
	return false
}
