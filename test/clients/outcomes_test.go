package clients

import (
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func (c *cluster) outcomes(t *testing.T, d *driver) {
	key := keysOf(t)("key")
	keys := []string{key}
	s := c.connect(t, d, "us").session()

	// An integer is no text, so that 0 is false.
	s.call(strong, "eval", "return 0", keys).is("0")
	s.call(strong, "eval", "return {0, '0', -7}", keys).is(`[0, "0", -7]`)
	s.call(strong, "atomic", []string{"EXISTS", key}).is("[0]")
	s.call(causal, "write", "DEL", key).is("0")
	s.call(strong, "atomic", []string{"INCRBY", key, "9223372036854775807"}, []string{"DEL", key}).is(`["9223372036854775807", 1]`)

	s.call(strong, "eval", "local t = 1 for i = 1, 32 do t = {t} end return t", keys).
		is(strings.Repeat("[", 32) + "1" + strings.Repeat("]", 32))

	for _, name := range []string{"EVAL", "eval"} {
		s.call(strong, "write", name, "redis.call('INCR', KEYS[1]) error('too late')", "1", key).fails("SCRIPT")
	}
	s.call(strong, "write", "EVAL_RO", "return tonumber(redis.call('GET', KEYS[1]))", "1", key).is("2")

	add := []string{"INCR", key}
	watch := valueOf[object](s.call(strong, "watch", key))
	s.with(order{Once: "two steps"}).call(strong, "atomic", add, add).is("[3, 4]")
	s.with(order{Once: "aborted"}).call(strong, "atomicIfUnchanged", watch, add).is("null")
	for _, id := range []string{"aborted", "two steps"} {
		s.with(order{Once: id}).call(strong, "atomic", add).fails("ERR")
		s.with(order{Once: id}).call(strong, "eval", "return redis.call('INCR', KEYS[1])", keys).fails("ERR")
	}
	s.call(strong, "get", key).is(`"4"`)
}

func shedsNoRemovalForOtherWrites(t *testing.T, d *driver) {
	r := startRegion(t, func(q request) string {
		if q.words[0] != "SET" {
			return array(integer(1), bulk("1"))
		}
		time.Sleep(200 * time.Millisecond)
		return refusal("OVERLOADED this node is out of disk space; retry later or at another node")
	})
	s := r.connect(t, d).session()
	var over atomic.Bool
	writers := together(30, func(int) {
		for ; !over.Load(); time.Sleep(10 * time.Millisecond) {
			s.call(causal, "set", "key", "value")
		}
	})
	for range 25 {
		s.call(causal, "delete", "key").is("true")
		s.call(causal, "hDel", "key", "field").is("1")
		time.Sleep(100 * time.Millisecond)
	}
	over.Store(true)
	r.setData(succeed)
	writers.Wait()
}

func doesNotWaitAtTheEndOfAListing(t *testing.T, d *driver) {
	r := startRegion(t, func(q request) string {
		next := map[string]string{"0": "l1", "l1": "f1", "f1": "f1"}[q.words[2]]
		return array(array(bulk(next), integer(0), array()), bulk("1"))
	})
	feed := r.connect(t, d).session().iterate("changes", named(object{"match": "*", "position": ""}))
	defer feed.ask("stop")
	for _, want := range []bool{true, false} {
		if valueOf[struct{ Listing bool }](feed.ask("next")).Listing != want {
			t.Errorf("the page's listing was not %v", want)
		}
	}
	for _, q := range r.requests() {
		if at := slices.Index(q.words, "BLOCK"); at >= 0 && q.words[2] != "f1" {
			if ms, _ := strconv.Atoi(q.words[at+1]); ms > 1 {
				t.Errorf("a page of the listing was asked for with %v", q.words)
			}
		}
	}
}
