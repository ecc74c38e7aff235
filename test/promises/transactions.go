package main

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"
)

// signedHash is one in which each transaction takes the next turn, signs it, and moves an amount from one field to
// another. So every reply says where it stands, and whether it shows a whole transaction.
type signedHash struct {
	key string

	sync.Mutex
	authors map[int]string  // by turn
	turns   map[string]int  // by author
	failed  map[string]bool // the transactions that were aborted or refused
	// latest is the greatest turn that a strong request has been shown.
	latest int
}

// auditTransactions races all regions for one hash. Each also has a key of its own, to which it makes weaker writes
// between WATCH and EXEC. See docs/transactions.md.
func (c *caller) auditTransactions(stop chan bool) {
	l := &signedHash{key: c.prefix + "ledger", authors: map[int]string{}, turns: map[string]int{}, failed: map[string]bool{}}
	var tellers sync.WaitGroup
	defer tellers.Wait()
	for _, reg := range regions {
		teller := c.caller(reg)
		tellers.Go(func() {
			for round := 0; teller.pause(100*time.Millisecond, stop); round++ {
				name := fmt.Sprint(teller.prefix, round)
				teller.checkAndSet(l, name+"w")
				teller.addOnce(stop, l, name+"a")
				teller.addByScripts(stop, l, name+"s")
				teller.readSigned(l, one(teller.rng, []string{eventual, causal, strong}))
				teller.disturbWatch(name)
			}
		})
	}
}

func (l *signedHash) floor() int {
	l.Lock()
	defer l.Unlock()
	return l.latest
}

// see judges a reply to HGETALL, which must show at least some turn.
func (c *caller) see(l *signedHash, reply any, least int, isStrong bool) (turn int) {
	fields := map[string]string{}
	switch reply := reply.(type) {
	case map[string]string:
		fields = reply
	case map[any]any:
		for field, value := range reply {
			fields[fmt.Sprint(field)] = fmt.Sprint(value)
		}
	case []any:
		for pair := range slices.Chunk(reply, 2) {
			fields[fmt.Sprint(pair[0])] = fmt.Sprint(pair[1])
		}
	}
	turn, author := num(fields["turn"]), fields["author"]
	l.Lock()
	defer l.Unlock()
	rival, taken := l.authors[turn]
	earlier, seen := l.turns[author]
	var fault string
	switch {
	case num(fields["debit"])+num(fields["credit"]) != 0 || (turn == 0) != (author == ""):
		fault = "a part of a transaction"
	case taken && rival != author:
		fault = "a turn that " + rival + " took too"
	case seen && earlier != turn:
		fault = fmt.Sprint("a transaction that also took turn ", earlier)
	case l.failed[author]:
		fault = "a transaction that was aborted or refused"
	case turn < least:
		fault = fmt.Sprint("less than turn ", least)
	}
	if fault != "" {
		c.note("transaction", "%.3f %s in %s shows %s: %v", c.now().Seconds(), l.key, c.region, fault, fields)
	}
	l.authors[turn], l.turns[author] = author, turn
	if isStrong {
		l.latest = max(l.latest, turn)
	}
	return turn
}

func (c *caller) readSigned(l *signedHash, level string) {
	least := 0
	if level == strong {
		least = l.floor()
	}
	if reply, word := c.try(c.region, level, "", "HGETALL", l.key); word == "" {
		c.see(l, reply, least, level == strong)
	}
}

// addOnce repeats a transaction under its id until it is answered.
func (c *caller) addOnce(stop chan bool, l *signedHash, name string) {
	least := l.floor() + 1
	reply, ok := c.insist(stop, c.region, strong, "ATOMIC", "4", "HINCRBY", l.key, "debit", "-3", "4", "HINCRBY", l.key, "turn", "1",
		"4", "HSET", l.key, "author", name, "4", "HINCRBY", l.key, "credit", "3", "2", "HGETALL", l.key)
	if replies, _ := reply.([]any); ok && len(replies) == 5 {
		c.see(l, replies[4], least, true)
		c.count("transactions", 1)
	} else if ok {
		c.note("transaction", "%.3f %s gave %v", c.now().Seconds(), name, reply)
	}
}

// checkAndSet writes what it has worked out itself, so a write that its watch misses shows as a turn taken twice.
func (c *caller) checkAndSet(l *signedHash, name string) {
	c.hush.RLock()
	defer c.hush.RUnlock()
	least := l.floor()
	var after *redis.MapStringStringCmd
	err := c.clients[one(c.rng, c.in(c.region))].Watch(c.ctx, func(tx *redis.Tx) error {
		before, err := tx.HGetAll(c.ctx, l.key).Result()
		if err != nil {
			return err
		}
		turn := c.see(l, before, least, false)
		_, err = tx.TxPipelined(c.ctx, func(steps redis.Pipeliner) error {
			steps.HSet(c.ctx, l.key, "debit", num(before["debit"])-5, "turn", turn+1)
			steps.HSet(c.ctx, l.key, "credit", num(before["credit"])+5, "author", name)
			after = steps.HGetAll(c.ctx, l.key)
			return nil
		})
		return err
	}, l.key)
	if err == nil {
		c.see(l, after.Val(), least+1, true)
		c.count("watched transactions", 1)
	}
	c.noteRefusal(l, name, err)
}

// noteRefusal holds a transaction to an error which says that it did nothing.
func (c *caller) noteRefusal(l *signedHash, name string, err error) {
	if _, isServer := err.(redis.Error); isServer && before(err.Error(), " ") != "UNKNOWN" {
		l.Lock()
		defer l.Unlock()
		l.failed[name] = true
		if turn, seen := l.turns[name]; seen {
			c.note("transaction", "%.3f %s took turn %d, and gave %v", c.now().Seconds(), name, turn, err)
		}
	}
}

// disturbWatch has another connection write a watched key and perhaps delete it again, which must abort the transaction.
func (c *caller) disturbWatch(key string) {
	c.hush.RLock()
	defer c.hush.RUnlock()
	err := c.clients[one(c.rng, c.in(c.region))].Watch(c.ctx, func(tx *redis.Tx) error {
		other := c.clients[one(c.rng, c.in(c.region))]
		if err := other.Set(c.ctx, key, "theirs", 0).Err(); err != nil {
			return err
		}
		if c.rng.Intn(2) == 0 {
			other.Del(c.ctx, key)
		}
		_, err := tx.TxPipelined(c.ctx, func(steps redis.Pipeliner) error { return steps.Set(c.ctx, key, "ours", 0).Err() })
		return err
	}, key)
	if err == nil {
		c.note("watch", "%.3f EXEC ran in %s, although %s had been written since its WATCH", c.now().Seconds(), c.region, key)
	} else if errors.Is(err, redis.TxFailedErr) {
		c.count("transactions aborted by a weaker write", 1)
	}
}
