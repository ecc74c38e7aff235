package main

import (
	"fmt"
	"sort"
	"sync"
	"time"
)

// auditFresh has a writer put 1, 2, 3... in one key, and notes when each was acknowledged.
// Readers in every region send no token, so only their bound keeps them from old values.
func (c *caller) auditFresh(stop chan bool) {
	key := c.prefix + "fresh"
	var mutex sync.Mutex
	var acknowledged []time.Duration
	owedAt := func(then time.Duration) int {
		mutex.Lock()
		defer mutex.Unlock()
		return sort.Search(len(acknowledged), func(i int) bool { return acknowledged[i] >= then })
	}
	var readers sync.WaitGroup
	defer readers.Wait()
	for _, reg := range regions {
		reader := c.caller(reg)
		readers.Go(func() { reader.readFresh(stop, key, owedAt) })
	}
	for n := 1; c.pause(20*time.Millisecond, stop); n++ {
		if _, ok := c.insist(stop, c.region, causal, "SET", key, fmt.Sprint(n)); !ok {
			return
		}
		mutex.Lock()
		acknowledged = append(acknowledged, c.now())
		mutex.Unlock()
	}
}

func (c *caller) readFresh(stop chan bool, key string, owedAt func(time.Duration) int) {
	for c.pause(50*time.Millisecond, stop) {
		level, bound := one(c.rng, []string{causal, eventual}), one(c.rng, []int{0, 20, 150, 1000})
		c.token = "-"
		sentAt := c.now()
		reply, word := c.try(c.region, level, "", "FRESH", fmt.Sprint(bound), "GET", key)
		if word != "" {
			c.count("fresh reads refused", 1)
			continue
		}
		owed := owedAt(sentAt - time.Duration(bound)*time.Millisecond)
		if num(fmt.Sprint(reply)) < owed {
			c.note("fresh", "%.3f %s FRESH %d GET %s in %s gave %v, and was owed %d",
				sentAt.Seconds(), level, bound, key, c.region, reply, owed)
			return
		}
		c.count("fresh reads", 1)
	}
}
