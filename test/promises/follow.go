package main

import (
	"fmt"
	"sync"
	"time"
)

// auditFollow has three regions add to one thread, while followers go from region to region. Each entry has its
// writer's next number, and the last entry that it had seen. See "Following a stream" in docs/commands.md.
func (c *caller) auditFollow(stop chan bool) {
	key := c.prefix + "inbox"
	var wg sync.WaitGroup
	defer wg.Wait()
	for _, reg := range regions {
		writer, follower := c.caller(reg), c.caller(reg)
		wg.Go(func() { writer.addNumbered(stop, key) })
		wg.Go(func() { follower.follow(stop, key) })
	}
}

// addNumbered also leaves drafts, with no number, and deletes them.
func (c *caller) addNumbered(stop chan bool, key string) {
	for number := 1; c.pause(300*time.Millisecond, stop); number++ {
		seen := []any{c.region, "0"}
		reply, _ := c.try(c.region, causal, "", "XREVRANGE", key, "+", "-", "COUNT", "1")
		if entries, _ := reply.([]any); len(entries) > 0 {
			seen = fieldsOf(entries[0])
		}
		level := one(c.rng, []string{causal, causal, causal, causal, causal, causal, causal, strong})
		_, ok := c.insist(stop, c.region, level, "XADD", key, "*",
			c.region, fmt.Sprint(number), fmt.Sprint(seen[0]), fmt.Sprint(seen[1]))
		if !ok {
			return
		}
		if number%5 != 0 {
			continue
		}
		draft, word := c.try(c.region, eventual, "", "XADD", key, "*", "draft", "0")
		if word != "" {
			continue
		}
		if deleted, ok := c.insist(stop, c.region, level, "XDEL", key, fmt.Sprint(draft)); ok && deleted != int64(1) {
			c.note("follow", "%.3f XDEL %s %v gave %v to the entry's writer", c.now().Seconds(), key, draft, deleted)
		}
	}
}

func fieldsOf(entry any) []any { return entry.([]any)[1].([]any) }

func (c *caller) follow(stop chan bool, key string) {
	had := map[any]int{} // the last number of each writer
	lacks := func(writer, number any) bool { return had[writer] < num(fmt.Sprint(number)) }
	for cursor := "0"; c.pause(20*time.Millisecond, stop); {
		c.token = "-"
		reg := one(c.rng, regions)
		latest, _ := c.try(reg, eventual, "", "XREVRANGE", key, "+", "-", "COUNT", "10")
		level, count := one(c.rng, []string{causal, eventual}), 1<<c.rng.Intn(6)
		reply, word := c.try(reg, level, "", "XFOLLOW", key, cursor, "COUNT", fmt.Sprint(count), "BLOCK", "200")
		if word == "LOSTPLACE" {
			c.note("follow", "%.3f XFOLLOW %s in %s refused the cursor %s, though no write was lost", c.now().Seconds(), key, reg, cursor)
			cursor = "0"
			clear(had)
		}
		if word != "" {
			continue
		}
		cursor = fmt.Sprint(reply.([]any)[0])
		entries := reply.([]any)[1].([]any)
		for _, entry := range entries {
			fields := fieldsOf(entry)
			if fields[0] == "draft" {
				continue
			}
			if num(fmt.Sprint(fields[1])) != had[fields[0]]+1 || lacks(fields[2], fields[3]) {
				c.note("follow", "%.3f XFOLLOW %s in %s gave %v after %v", c.now().Seconds(), key, reg, entry, had)
				return
			}
			had[fields[0]]++
			c.count("entries followed", 1)
		}
		named, _ := latest.([]any)
		for _, entry := range named {
			if fields := fieldsOf(entry); level == causal && len(entries) < count && lacks(fields[0], fields[1]) {
				c.note("follow", "%.3f XFOLLOW %s in %s left out %v, which its token names", c.now().Seconds(), key, reg, entry)
				return
			}
		}
	}
}
