package main

import (
	"fmt"

	"github.com/redis/go-redis/v9"
)

// takeTurn reads a signedHash and writes it back, so anything that came between would show as a turn taken twice.
var takeTurn = redis.NewScript(takeTurnSource)

const takeTurnSource = `local held = redis.call('HMGET', KEYS[1], 'debit', 'turn', 'credit')
local amount = math.random(9)
redis.call('HSET', KEYS[1], 'debit', (held[1] or 0) - amount, 'turn', (held[2] or 0) + 1)
redis.call('HSET', KEYS[1], 'credit', (held[3] or 0) + amount, 'author', ARGV[1])
return redis.call('HGETALL', KEYS[1])`

// addByScripts takes a turn as a stock client would, by EVALSHA at any node, and then another under an id.
// See docs/scripts.md.
func (c *caller) addByScripts(stop chan bool, l *signedHash, name string) {
	c.hush.RLock()
	least := l.floor() + 1
	reply, err := takeTurn.Run(c.ctx, c.clients[one(c.rng, c.in(c.region))], []string{l.key}, name).Result()
	c.hush.RUnlock()
	if err == nil {
		c.see(l, reply, least, true)
		c.count("scripts", 1)
	}
	c.noteRefusal(l, name, err)
	if err != nil {
		return
	}
	least = l.floor() + 1
	if reply, ok := c.insist(stop, c.region, strong, "EVAL", takeTurnSource, "1", l.key, fmt.Sprint(name, "o")); ok {
		c.see(l, reply, least, true)
		c.count("scripts", 1)
	}
}
