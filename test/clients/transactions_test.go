package clients

import (
	"fmt"
	"testing"
)

// gives compares the replies of a transaction as text.
func (r result) gives(want string) {
	r.t.Helper()
	if fmt.Sprint(valueOf[[]any](r)) != want {
		r.complain(want)
	}
}

func (c *cluster) transactions(t *testing.T, d *driver) {
	key := keysOf(t)("key")
	us, ap := c.connect(t, d, "us").session(), c.connect(t, d, "ap")
	add := []string{"INCR", key}
	us.call(causal, "set", key, "10").is("null")
	us.call(strong, "atomic", add, []string{"HLEN", key}, []string{"MGET", key}).gives("[11 map[failed:WRONGTYPE] [11]]")
	ap.session(us.token()).call(causal, "get", key).is(`"11"`)
	us.call(strong, "atomic", add, []string{"INCR", "other"}).fails("CROSSSLOT")
	us.call(strong, "atomic", add, []string{"NOSUCH", key}).fails("ERR")

	watch := valueOf[object](us.call(strong, "watch", key))
	first := order{Once: "first"}
	us.with(first).call(strong, "atomicIfUnchanged", watch, add).gives("[12]")
	ap.session().with(first).call(strong, "atomicIfUnchanged", watch, add).gives("[12]")
	us.call(strong, "atomicIfUnchanged", watch, add).is("null")
	us.call(strong, "get", key).is(`"12"`)
}

func (c *cluster) scripts(t *testing.T, d *driver) {
	const add = "return {redis.call('INCRBY', KEYS[1], ARGV[1]), ARGV[2]}"
	keys := []string{keysOf(t)("key")}
	us, ap := c.connect(t, d, "us").session(), c.connect(t, d, "ap")
	us.call(causal, "set", keys[0], "10").is("null")
	first := order{Once: "first"}
	us.with(first).call(strong, "eval", add, keys, "2", "a").gives("[12 a]")
	ap.session().with(first).call(strong, "eval", add, keys, "2", "a").gives("[12 a]")
	us.call(strong, "eval", "return false", []string{}).is("null")
	us.call(strong, "eval", add, []string{"a", "b"}, "2").fails("CROSSSLOT")

	// The script's own error is never retried, and the session's token has the write that came before it.
	us.call(strong, "eval", "redis.call('INCR', KEYS[1]) return {err = 'NOQUORUM so it says'}", keys).fails("SCRIPT")
	ap.session(us.token()).call(causal, "get", keys[0]).is(`"13"`)
}

func (c *cluster) severalKeys(t *testing.T, d *driver) {
	tag := "{" + keysOf(t)("tag") + "}"
	from, to := tag+"from", tag+"to"
	us, ap := c.connect(t, d, "us").session(), c.connect(t, d, "ap").session()
	us.call(strong, "mSet", object{from: "10", to: "0"}).is("null")
	us.call(strong, "mSet", object{from: "1", "other": "1"}).fails("CROSSSLOT")
	us.call(strong, "mSetIfAbsent", object{tag + "new": "1", to: "1"}).is("false")
	us.call(strong, "mSetIfAbsent", object{tag + "new": "1", tag + "newer": "1"}).is("true")

	take, give := []string{"DECR", from}, []string{"INCR", to}
	watch := valueOf[object](us.call(strong, "watch", from, to))
	us.call(strong, "atomicIfUnchanged", watch, take, give).gives("[9 1]")
	watch = valueOf[object](us.call(strong, "watch", from, to))
	ap.call(strong, "atomic", give).gives("[2]")
	us.call(strong, "atomicIfUnchanged", watch, take).is("null")
	ap.call(strong, "mGet", from, to).is(`["9","2"]`)
}
