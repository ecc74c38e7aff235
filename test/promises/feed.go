package main

import (
	"fmt"
	"maps"
	"strings"
	"sync"
	"time"
)

func init() {
	watch(map[string]scenario{
		"feed-cut":   {play: withFeed((*run).cuts), dur: 40 * second},
		"feed-crash": {play: withFeed((*run).crashes), dur: 35 * second},
	})
}

// withFeed plays a script while each region keeps a copy of some keys through CHANGES. See docs/changes.md.
func withFeed(script func(*run)) func(*run) {
	return func(r *run) {
		r.operate("feed add", "*")
		var audits sync.WaitGroup
		stop := make(chan bool)
		for _, reg := range regions {
			reader := r.caller(reg)
			audits.Go(func() { reader.auditFeed(stop) })
		}
		script(r)
		close(stop)
		audits.Wait()
	}
}

// auditFeed changes keys in any region, on one token, and follows the feed to its end in its own. Its copy must then
// be just what it wrote.
func (c *caller) auditFeed(stop chan bool) {
	var shards []*feedCopy
	for shard := range c.keyPerShard() {
		shards = append(shards, &feedCopy{shard: shard, cursor: "0", values: map[string]any{}})
	}
	written := map[string]any{}
	for round := 0; c.pause(20*time.Millisecond, stop) && c.changeKeys(stop, round, written); round++ {
		copied := map[string]any{}
		for _, shard := range shards {
			if !c.followFeed(stop, shard) {
				return
			}
			maps.Copy(copied, shard.values)
		}
		if !maps.Equal(copied, written) {
			c.note("feed", "%.3f the copy in %s is %v, and not %v", c.now().Seconds(), c.region, copied, written)
			return
		}
		c.count("copies kept by the feed", 1)
	}
}

func (c *caller) changeKeys(stop chan bool, round int, written map[string]any) (finished bool) {
	reg := one(c.rng, []string{c.region, c.region, one(c.rng, regions)})
	for range 4 {
		key := one(c.rng, c.keyNames(0, 100))
		words := []string{"SET", key, fmt.Sprint(round)}
		written[key] = words[2]
		if c.rng.Intn(3) == 0 {
			words = []string{"DEL", key}
			delete(written, key)
		}
		if _, ok := c.insist(stop, reg, one(c.rng, []string{causal, causal, causal, strong}), words...); !ok {
			return false
		}
	}
	return true
}

type feedCopy struct {
	shard  int
	cursor string
	values map[string]any
}

func (c *caller) followFeed(stop chan bool, f *feedCopy) (finished bool) {
	for {
		reply, ok := c.insist(stop, c.region, causal, "CHANGES", fmt.Sprint(f.shard), f.cursor, "MATCH", c.prefix+"*")
		if !ok {
			return false
		}
		page := reply.([]any)
		if page[1] == int64(1) {
			c.count("feeds restarted", 1)
			clear(f.values)
		}
		for _, key := range page[2].([]any) {
			f.values[key.(string)], ok = c.insist(stop, c.region, causal, "GET", key.(string))
			if !ok {
				return false
			}
		}
		maps.DeleteFunc(f.values, func(_ string, value any) bool { return value == nil })
		f.cursor = page[0].(string)
		if strings.HasPrefix(f.cursor, "f") {
			return true
		}
	}
}
