package backup

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/ops/admin"
)

// A chain is one client's writes to several keys, each with the last one's token.
// A store is causally consistent only if it holds the first so many of them, and no other.
type chain struct {
	name   string
	levels []string // used in turn
	nodes  []string // addresses, likewise

	sent, acknowledged atomic.Int64
}

// write returns the chain's nth command, with its key's short name.
func write(n int64) []string {
	round, number := n/6, fmt.Sprint(n)
	return [][]string{
		{"SET", "value", number},
		{"SET", "flag", number},
		{"INCR", "count"},
		{"HSET", "cart", fmt.Sprint("field", round%3), number},
		{"XADD", "thread", "*", "n", number},
		{"DEL", "flag"},
	}[n%6]
}

// run repeats each write until it is acknowledged, in one region so that ONCE holds.
func (c *chain) run(ctx context.Context) {
	token := "-"
	for n := int64(0); ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
		words := write(n)
		words[1] = c.name + ":" + words[1]
		prefix := []string{c.levels[n%int64(len(c.levels))], token, "ONCE", fmt.Sprint(n)}
		c.sent.Store(n + 1)
		if reply, err := admin.Call(ctx, c.nodes[n%int64(len(c.nodes))], append(prefix, words...)...); err == nil {
			token, n = reply.Elements[1].String(), n+1
			c.acknowledged.Store(n)
		}
	}
}

// model is a chain's keys after some of its writes.
type model struct {
	plain, cart map[string]string
	count       int
	thread      []string
}

func (m *model) apply(words []string) {
	switch words[0] {
	case "SET":
		m.plain[words[1]] = words[2]
	case "DEL":
		delete(m.plain, words[1])
	case "INCR":
		m.count++
		m.plain[words[1]] = fmt.Sprint(m.count)
	case "HSET":
		m.cart[words[2]] = words[3]
	case "XADD":
		m.thread = append(m.thread, words[4])
	}
}

func (m *model) equals(other *model) bool {
	return maps.Equal(m.plain, other.plain) && maps.Equal(m.cart, other.cart) && slices.Equal(m.thread, other.thread)
}

func newModel() *model { return &model{plain: map[string]string{}, cart: map[string]string{}} }

// read gets the chain's keys from a node, with no token.
func (c *chain) read(t *testing.T, address string) *model {
	found := newModel()
	for _, key := range []string{"value", "count", "flag"} {
		if value := ask(t, address, "GET", c.name+":"+key); value.Bytes != nil {
			found.plain[key] = value.String()
		}
	}
	for pair := range slices.Chunk(ask(t, address, "HGETALL", c.name+":cart").Elements, 2) {
		found.cart[pair[0].String()] = pair[1].String()
	}
	for _, entry := range ask(t, address, "XRANGE", c.name+":thread", "-", "+").Elements {
		found.thread = append(found.thread, entry.Elements[1].Elements[1].String())
	}
	return found
}

// check fails unless a node holds a start of the chain that has at least so many writes.
func (c *chain) check(t *testing.T, address string, least int64) {
	found, expected := c.read(t, address), newModel()
	for n := range c.sent.Load() + 1 {
		if expected.equals(found) {
			if n < least {
				t.Errorf("chain %s has %d writes, and %d were acknowledged before the backup", c.name, n, least)
			}
			return
		}
		expected.apply(write(n))
	}
	t.Errorf("chain %s has a write without an earlier one: %v, %v, and a thread that ends %s",
		c.name, found.plain, found.cart, strings.Join(found.thread[max(0, len(found.thread)-2):], " "))
}
