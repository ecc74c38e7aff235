package main

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// auditSets has a writer in each region work on one set and one sorted set. With all their tokens, every region must
// then show what any order of their writes leaves. See "Sets and sorted sets" in docs/consistency.md.
func (c *caller) auditSets(stop chan bool) {
	for round := 0; c.pause(200*time.Millisecond, stop); round++ {
		keys := c.keyNames(round, 2)
		tokens := make([]string, len(regions))
		var unfinished atomic.Bool
		var writers sync.WaitGroup
		for index, reg := range regions {
			writer := c.caller(reg)
			writers.Go(func() {
				unfinished.CompareAndSwap(false, !writer.writeSets(stop, keys[0], keys[1], index))
				tokens[index] = writer.token
			})
		}
		writers.Wait()
		if unfinished.Load() {
			return
		}
		c.token = strings.Join(tokens, ",")
		members := fmt.Sprint(slices.Sorted(slices.Values(regions)))
		scores := fmt.Sprintf("[%s 0 %s 1 %s 2 shared 112.5]", regions[0], regions[1], regions[2])
		for _, reg := range regions {
			c.expectOfSet(stop, reg, members, "SMEMBERS", keys[0])
			c.expectOfSet(stop, reg, scores, "ZRANGE", keys[1], "0", "-1", "WITHSCORES")
		}
		c.count("rounds of sets", 1)
	}
}

// writeSets removes the member "brief" after adding it, so each addition of that is seen by some removal.
func (c *caller) writeSets(stop chan bool, set, sorted string, index int) bool {
	for _, words := range [][]string{
		{"SADD", set, c.region, "brief"},
		{"ZINCRBY", sorted, []string{"1", "10", "100"}[index], "shared"},
		{"ZADD", sorted, "50", c.region, "-5", "brief"},
		{"ZINCRBY", sorted, "-0.1", "brief"},
		{"ZADD", sorted, fmt.Sprint(index), c.region},
		{"SREM", set, "brief"},
		{"ZREMRANGEBYSCORE", sorted, "-inf", "(0"},
		{"ZINCRBY", sorted, "0.5", "shared"},
	} {
		_, ok := c.insist(stop, c.region, one(c.rng, []string{causal, causal, causal, strong}), words...)
		if !ok {
			return false
		}
	}
	return true
}

// expectOfSet ignores brackets, since RESP3 nests each member with its score.
func (c *caller) expectOfSet(stop chan bool, reg, want string, words ...string) {
	flatten := strings.NewReplacer("[", "", "]", "").Replace
	reply, ok := c.insist(stop, reg, one(c.rng, []string{causal, strong}), words...)
	if ok && flatten(fmt.Sprint(reply)) != flatten(want) {
		c.note("sets", "%.3f %v in %s gave %v, and not %s", c.now().Seconds(), words, reg, reply, want)
	}
}
