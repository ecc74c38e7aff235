package main

import (
	"fmt"
	"math/rand"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"
)

// bareAudit covers the shapes of bare reads that the history cannot hold: several keys, and long pipelines on
// connections that stay open. Each key has one writer, who stores 1, 2, 3... in it.
type bareAudit struct {
	*run
	keys []string
	// floors has, for each region and key, the greatest number that was acknowledged or shown there.
	floors map[string][]atomic.Int64
}

func (r *run) auditBare(stop chan bool) {
	a := &bareAudit{run: r, keys: r.caller("").keyNames(0, 9), floors: map[string][]atomic.Int64{}}
	for _, reg := range regions {
		a.floors[reg] = make([]atomic.Int64, len(a.keys))
	}
	var wg sync.WaitGroup
	for i := range a.keys {
		wg.Go(func() { a.write(i, regions[i%3], []string{causal, eventual, strong}[i/3], stop) })
	}
	for _, name := range r.names {
		wg.Go(func() { a.read(name, stop) })
	}
	wg.Wait()
}

func raise(floor *atomic.Int64, to int64) {
	for {
		was := floor.Load()
		if was >= to || floor.CompareAndSwap(was, to) {
			return
		}
	}
}

// write follows each write with a read of its own, since a lagging copy would show within a millisecond or not at all.
func (a *bareAudit) write(key int, reg, level string, stop chan bool) {
	c := a.caller(reg)
	for n := int64(1); c.pause(100*time.Millisecond, stop); n++ {
		_, ok := c.insist(stop, reg, level, "SET", a.keys[key], fmt.Sprint(n))
		if !ok {
			return
		}
		raise(&a.floors[reg][key], n)
		a.look(one(c.rng, a.in(reg)), "GET", []int{key})
	}
}

func (a *bareAudit) read(node string, stop chan bool) {
	for a.pause(100*time.Millisecond, stop) {
		keys := rand.Perm(len(a.keys))[:1+rand.Intn(len(a.keys))]
		a.look(node, []string{"GET", "MGET", "EVENTUAL"}[rand.Intn(3)], keys)
	}
}

// look reads keys in one write to a node's socket. EVENTUAL owes nothing, and only raises the floors.
func (a *bareAudit) look(node, shape string, keys []int) {
	a.hush.RLock()
	defer a.hush.RUnlock()
	floors := a.floors[region(node)]
	var names []string
	var owed []int64
	for _, key := range keys {
		names = append(names, a.keys[key])
		owed = append(owed, floors[key].Load())
	}
	sent := a.now()
	for i, got := range a.fetch(node, shape, names) {
		if got == unanswered {
			continue
		}
		raise(&floors[keys[i]], got)
		if shape == eventual {
			continue
		}
		a.count("keys read by bare "+shape, 1)
		if got < owed[i] {
			a.note("bare", "%.3f..%.3f %s %s at %s gave %d, after its region had %d",
				sent.Seconds(), a.now().Seconds(), shape, names[i], node, got, owed[i])
		}
	}
}

const unanswered = -1

// fetch returns each key's number, or unanswered. It leaves its connection with no token.
func (a *bareAudit) fetch(node, shape string, keys []string) []int64 {
	pipeline := a.clients[node].Pipeline()
	var commands []*redis.Cmd
	switch shape {
	case "MGET":
		commands = append(commands, pipeline.Do(a.ctx, anys(append([]string{"MGET"}, keys...))...))
	case eventual:
		commands = append(commands, pipeline.Do(a.ctx, anys(append([]string{eventual, "-", "MGET"}, keys...))...))
	default:
		for _, key := range keys {
			commands = append(commands, pipeline.Do(a.ctx, "GET", key))
		}
	}
	pipeline.Do(a.ctx, "SESSION", "REPLACE", "-")
	pipeline.Exec(a.ctx) // each command has its own error

	got := slices.Repeat([]int64{unanswered}, len(keys))
	for i, command := range commands {
		reply, err := command.Result()
		switch {
		case err == redis.Nil:
			got[i] = 0
		case err != nil || reply == nil:
		case shape == "GET":
			got[i] = int64(num(fmt.Sprint(reply)))
		default:
			if shape == eventual {
				reply = reply.([]any)[0]
			}
			for j, n := range numbers(reply) {
				got[j] = int64(n)
			}
		}
	}
	return got
}
