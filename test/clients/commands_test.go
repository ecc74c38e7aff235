package clients

import (
	"encoding/hex"
	"fmt"
	"strings"
	"testing"
	"time"
)

// keysOf returns a function that makes names unique to a test.
func keysOf(t *testing.T) func(name string) string {
	return func(name string) string { return t.Name() + ":" + name }
}

// settle repeats a write for as long as it is in doubt, as a user would. After a slow attempt, a failure is.
func (h handle) settle(method string, args ...any) (last result) {
	await(h.t, "the write is settled", func() bool {
		last = h.with(order{Once: last.Once}).call(causal, method, args...)
		return last.Code != "UNKNOWN"
	})
	return last
}

func (c *cluster) values(t *testing.T, d *driver) {
	key := keysOf(t)
	s := c.connect(t, d, "us").session()
	for _, level := range []string{strong, causal, eventual} {
		s.call(level, "get", key(level)).is("null")
		s.call(level, "set", key(level), "é\r\n").is("null")
		s.call(causal, "get", key(level)).is(`"é\r\n"`)
		s.call(level, "incrBy", key(level+"-count"), -2).is("-2")
	}
	s.call(causal, "strLen", key(causal)).is("4")
	s.call(causal, "type", key(causal)).is(`"string"`)
	s.call(causal, "set", key("empty"), "").is("null")
	s.call(causal, "mGet", key("empty"), key("none"), key("causal-count")).is(`["", null, "-2"]`)
	s.call(causal, "exists", key("empty")).is("true")
	s.call(causal, "countKeys", key(strong), key(causal), key("none")).is("2")
	s.call(causal, "delete", key("empty")).is("true")
	s.call(causal, "delete", key("empty")).is("false")
	s.call(causal, "deleteKeys", key(strong), key(causal), key("none")).is("2")
	s.call(causal, "mGet").fails("ERR")
	s.settle("incrBy", key(eventual), 1).fails("ERR")
	s.call(causal, "hLen", key(eventual)).fails("WRONGTYPE")
	s.call(causal, "incrBy", key("long"), object{"big": "9223372036854775807"}).is(`"9223372036854775807"`)

	binaryKey := object{"hex": hex.EncodeToString([]byte(key("\xff\x00")))}
	s.call(causal, "set", binaryKey, object{"hex": "fe000d0a"}).is("null")
	s.with(order{Binary: true}).call(causal, "get", binaryKey).is(`"fe000d0a"`)
	large := strings.Repeat("x", 1<<20)
	s.call(causal, "set", key("large"), large).is("null")
	s.settle("set", key("large"), large+"x").fails("ERR")
	s.call(causal, "get", key("large")).is(jsonOf(large))
}

func (c *cluster) conditions(t *testing.T, d *driver) {
	key := keysOf(t)("key")
	s := c.connect(t, d, "us").session()
	s.call(strong, "setIfPresent", key, "a").is("false")
	s.call(strong, "setIfAbsent", key, "b").is("true")
	s.call(strong, "setIfAbsent", key, "c").is("false")
	s.call(strong, "setIfPresent", key, "d").is("true")
	s.call(strong, "compareAndSet", key, "b", "e").is("false")
	s.call(strong, "compareAndSet", key, "d", "f").is("true")
	s.call(strong, "getAndSet", key, "g").is(`"f"`)
	s.call(strong, "compareAndDelete", key, "f").is("false")
	s.call(strong, "compareAndDelete", key, "g").is("true")
	s.call(strong, "incrWithin", key, 5, 0, 9).is(`{"count": 5, "changed": true}`)
	s.call(strong, "incrWithin", key, 5, 0, 9).is(`{"count": 5, "changed": false}`)
	s.call(strong, "incrWithin", key, -6, 0, 9).is(`{"count": 5, "changed": false}`)
	s.call(strong, "reserve", key, "ann", 3, hours(1)).is(`{"left": 2, "reserved": 3}`)
	s.call(strong, "reserve", key, "bob", 3, hours(1)).is(`{"left": 2, "reserved": 0}`)
	s.call(strong, "reserve", key, "bob", 1, hours(1)).is(`{"left": 1, "reserved": 1}`)
	s.call(strong, "reserved", key).is("4")
	s.call(strong, "confirm", key, "ann").is("true")
	s.call(strong, "release", key, "ann").is("false")
	s.call(strong, "release", key, "bob").is("true")
	s.call(strong, "confirm", key, "bob").is("false")
	s.call(strong, "getAndDelete", key).is(`"2"`)
	s.call(strong, "hSetIfAbsent", key, "field", "a").is("true")
	s.call(strong, "hSetIfAbsent", key, "field", "b").is("false")
}

func hours(count time.Duration) object { return object{"ms": (count * time.Hour).Milliseconds()} }

func (c *cluster) expiry(t *testing.T, d *driver) {
	key := keysOf(t)("key")
	us := c.connect(t, d, "us")
	before := time.Now().UnixMilli()
	now := valueOf[int64](us.ask("time"))
	if now < before-1 || now > time.Now().UnixMilli()+1 {
		t.Errorf("at %d the time was given as %d", before, now)
	}
	s := us.session()
	s.call(causal, "ttlMs", key).is("null")
	s.call(causal, "expire", key, hours(1)).is("false")
	for _, step := range []struct {
		method    string
		args      []any
		result    string
		hoursLeft time.Duration
	}{
		{"setIfAbsentFor", []any{"a", hours(1)}, "true", 1},
		{"compareAndSetFor", []any{"a", "b", hours(2)}, "true", 2},
		{"setFor", []any{"c", hours(3)}, "null", 3},
		{"setKeepTtl", []any{"d"}, "null", 3},
		{"getAndExpire", []any{hours(4)}, `"d"`, 4},
		{"expire", []any{hours(5)}, "true", 5},
		{"expireAt", []any{object{"at": now + 6*3_600_000}}, "true", 6},
		{"setUntil", []any{"e", object{"at": now + 7*3_600_000}}, "null", 7},
	} {
		s.call(strong, step.method, append([]any{key}, step.args...)...).is(step.result)
		left := milliseconds(valueOf[int](s.call(causal, "ttlMs", key)))
		if left.Round(time.Hour) != step.hoursLeft*time.Hour {
			t.Errorf("after %s the key has %v left", step.method, left)
		}
	}
	s.call(causal, "persist", key).is("true")
	s.call(causal, "ttlMs", key).is("-1")
	s.call(causal, "setFor", key, "brief", object{"ms": 0.1}).is("null")
	await(t, "the key has gone", func() bool { return !valueOf[bool](s.call(causal, "exists", key)) })
}

func (c *cluster) hashes(t *testing.T, d *driver) {
	key := keysOf(t)("key")
	s := c.connect(t, d, "eu").session()
	s.call(causal, "hGetAll", key).is("{}")
	s.call(causal, "hSet", key, object{"__proto__": "1", "lamp": "2"}).is("2")
	s.call(causal, "hIncrBy", key, "lamp", 3).is("5")
	s.call(causal, "hGetAll", key).is(`{"__proto__": "1", "lamp": "5"}`)
	s.call(causal, "hGet", key, "lamp").is(`"5"`)
	s.call(causal, "hMGet", key, "desk", "lamp").is(`[null, "5"]`)
	s.call(causal, "hKeys", key).is(`["__proto__", "lamp"]`)
	s.call(causal, "hVals", key).is(`["1", "5"]`)
	s.call(causal, "hExists", key, "lamp").is("true")
	s.call(causal, "hDel", key, "lamp", "desk").is("1")
	s.call(causal, "hExists", key, "lamp").is("false")
	s.call(causal, "hLen", key).is("1")
}

func (c *cluster) sets(t *testing.T, d *driver) {
	key := keysOf(t)("set")
	s := c.connect(t, d, "ap").session()
	s.call(causal, "sAdd", key, "a", "b", "c").is("3")
	s.call(causal, "sRem", key, "b", "d").is("1")
	s.call(causal, "sIsMember", key, "a").is("true")
	s.call(causal, "sIsMember", key, "b").is("false")
	s.call(causal, "sMembers", key).is(`["a", "c"]`)
	s.call(causal, "sCard", key).is("2")

	key = keysOf(t)("sorted")
	low := object{"member": "low", "score": -1.5}
	middle := object{"member": "middle", "score": 0.1}
	high := object{"member": "high", "score": 1e21}
	s.call(causal, "zAdd", key, high, low).is("2")
	s.call(causal, "zIncrBy", key, "middle", 0.1).is("0.1")
	s.call(causal, "zScore", key, "low").is("-1.5")
	s.call(causal, "zScore", key, "none").is("null")
	s.call(causal, "zRange", key, 0, -1).is(jsonOf([]object{low, middle, high}))
	s.call(causal, "zRevRange", key, 0, 1).is(jsonOf([]object{high, middle}))
	s.call(causal, "zRangeByScore", key, named(object{"min": "(-1.5"})).is(jsonOf([]object{middle, high}))
	backwards := named(object{"max": "5", "reverse": true, "offset": 1, "count": 1})
	s.call(causal, "zRangeByScore", key, backwards).is(jsonOf([]object{low}))
	s.call(causal, "zCount", key, "(-1.5", "inf").is("2")
	s.call(causal, "zRem", key, "high", "none").is("1")
	s.call(causal, "zRemRangeByScore", key, "-inf", "0").is("1")
	s.call(causal, "zCard", key).is("1")
	s.call(causal, "zAdd", key, high, low).is("2")
	s.call(strong, "zPopMax", key, 1).is(jsonOf([]object{high}))
	s.call(strong, "zPopMin", key, 5).is(jsonOf([]object{low, middle}))
}

func (c *cluster) scans(t *testing.T, d *driver) {
	key := keysOf(t)
	s := c.connect(t, d, "eu").session()
	want := map[string]bool{}
	for number := range 20 {
		want[key(fmt.Sprint(number))] = true
		s.call(causal, "set", key(fmt.Sprint(number)), "value").is("null")
	}
	s.call(causal, "hSet", key("hash"), object{"field": "value"}).is("1")
	keys := s.iterate("scan", named(object{"match": key("*"), "type": "string"}))
	got := map[string]bool{}
	for next := valueOf[string](keys.ask("next")); next != ""; next = valueOf[string](keys.ask("next")) {
		got[next] = true
	}
	if jsonOf(got) != jsonOf(want) {
		t.Errorf("the scan gave %v", got)
	}
}
