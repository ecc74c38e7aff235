package main

import (
	"fmt"
	"slices"
	"time"
)

// See "Expiry" in docs/consistency.md. These are audited as they are answered, each on keys of its own.
const (
	lifetime = 600 * time.Millisecond
	// earlyBy is what the documents allow after a failover. lateBy adds the slack of any late reply to their 100 ms.
	earlyBy = 200 * time.Millisecond
	lateBy  = 1600 * time.Millisecond
)

func init() {
	watch(map[string]scenario{"expiry": {play: (*run).cuts, dur: 40 * second}})
}

func (r *run) skewed() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.ContainsFunc(r.h.Faults, func(f *Fault) bool { return f.Kind == "skew" })
}

// auditExpiry lets a cart expire. It must go on time and stay gone, and a later write must start from nothing and stay.
func (c *caller) auditExpiry(stop chan bool) {
	var renewed []string
	expect := func(reg, key, want, why string) {
		reply, word := c.try(reg, one(c.rng, []string{causal, strong}), "", "HKEYS", key)
		if word == "" && fmt.Sprint(reply) != want {
			c.note("expiry", "%.3f %s has %v in %s, and not %s, %s", c.now().Seconds(), key, reply, reg, want, why)
		}
	}
	for round := 0; c.pause(20*time.Millisecond, stop); round++ {
		key := c.keyNames(round, 1)[0]
		level := one(c.rng, []string{causal, causal, causal, strong})
		if _, ok := c.insist(stop, c.region, level, "HSET", key, "old", "1"); !ok || !c.awaitExpiry(stop, level, key) {
			return
		}
		token := c.token
		expect(one(c.rng, regions), key, "[]", "after its reader had found it gone")
		c.token = token // one from abroad would stop the audit in a cut
		if _, ok := c.insist(stop, c.region, level, "HSET", key, "new", "1"); !ok {
			return
		}
		renewed = append(renewed, key)
		expect(c.region, key, "[new]", "after it had expired and was written again")
		expect(c.region, one(c.rng, renewed), "[new]", "long after it had expired and was written again")
		c.count("expiries", 1)
	}
}

// awaitExpiry gives a key a deadline, and reads it until it is gone.
func (c *caller) awaitExpiry(stop chan bool, level, key string) (gone bool) {
	earliest := c.now() + lifetime - earlyBy
	if _, ok := c.insist(stop, c.region, level, "PEXPIRE", key, fmt.Sprint(lifetime.Milliseconds())); !ok {
		return false
	}
	latest := c.now() + lifetime + lateBy
	// Expiry is a write, so it is owed on time only where every region can always write.
	owed := c.h.Scenario == "expiry"
	for c.pause(50*time.Millisecond, stop) {
		sent := c.now()
		reply, word := c.try(c.region, causal, "", "EXISTS", key)
		switch {
		case word != "":
		case reply == int64(0):
			if c.now() < earliest && !c.skewed() {
				c.note("expiry", "%.3f %s is gone, %v before it may be", c.now().Seconds(), key, earliest-c.now())
			}
			return true
		case sent > latest && owed:
			c.note("expiry", "%.3f %s is still in %s, long after its deadline", sent.Seconds(), key, c.region)
			return false
		}
	}
	return false
}

// auditLock extends a lock at about the moment when it expires. Whatever the extension was told must stay true.
func (c *caller) auditLock(stop chan bool) {
	var keys []string
	held := map[string]any{}
	for round := 0; ; round++ {
		key := c.keyNames(round, 1)[0]
		_, ok := c.insist(stop, c.region, strong, "SET", key, "me", "NX", "PX", "300")
		if !ok || !c.pause(time.Duration(c.rng.Intn(350))*time.Millisecond, stop) {
			return
		}
		held[key], ok = c.insist(stop, c.region, strong, "EXPIRE", key, "100000000")
		if !ok {
			return
		}
		c.count(fmt.Sprint("extensions that got ", held[key]), 1)
		keys = append(keys, key)
		for _, key := range []string{key, one(c.rng, keys)} {
			c.token = "-"
			reply, word := c.try(one(c.rng, regions), strong, "", "EXISTS", key)
			if word == "" && reply != held[key] {
				c.note("expiry", "%.3f EXISTS %s gave %v, and its extension %v", c.now().Seconds(), key, reply, held[key])
			}
		}
		c.token = "-"
	}
}
