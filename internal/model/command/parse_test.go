package command

import (
	"bytes"
	"math"
	"reflect"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/model/wire"
)

func split(line string) [][]byte { return bytes.Split([]byte(line), []byte(" ")) }

const largest = "18446744073709551615"

var wellFormed = map[string]Command{
	"get k":                         {Operation: Get},
	"SET k NX":                      {Operation: Set, Arguments: split("NX")},
	"SET k v nx":                    {Operation: SetIfAbsent, Arguments: split("v")},
	"SET k v XX":                    {Operation: SetIfPresent, Arguments: split("v")},
	"SET k v IFEQ XX":               {Operation: SetIfEqual, Arguments: split("v XX")},
	"DELIFEQ k old":                 {Operation: DeleteIfEqual, Arguments: split("old")},
	"DECR k":                        {Operation: Increment, Number: -1},
	"DECRBY k -5":                   {Operation: Increment, Number: 5},
	"INCRBY k -9223372036854775808": {Operation: Increment, Number: math.MinInt64},
	"INCREX k":                      {Operation: IncrementBounded, Number: 1},
	"HSET k a 1 b 2":                {Operation: HashSet, Arguments: split("a 1 b 2")},
	"HINCRBY k a 3":                 {Operation: HashIncrement, Arguments: split("a"), Number: 3},
	"XADD k * a 1":                  {Operation: RedisStreamAdd, Arguments: split("a 1")},

	"INCREX k UBOUND 9 byint -2 LBOUND 3": {Operation: IncrementBounded, Number: -2, Lower: 3, Upper: 9},
	"XRANGE k - +":                        {Operation: RedisStreamRange, Last: lastEntryID, Number: -1},
	"XRANGE k 5 7 COUNT -3":               {Operation: RedisStreamRange, First: EntryID{5, 0}, Last: EntryID{7, math.MaxUint64}},
	"XREVRANGE k (7-2 (5-1 count 20":      {Operation: RedisStreamRevRange, First: EntryID{5, 2}, Last: EntryID{7, 1}, Number: 20},
	"XRANGE k (5-" + largest + " (7-0":    {Operation: RedisStreamRange, First: EntryID{6, 0}, Last: EntryID{6, math.MaxUint64}, Number: -1},
}

func TestParse(t *testing.T) {
	for line, want := range wellFormed {
		want.Key = []byte("k")
		if want.Upper == 0 {
			want.Lower, want.Upper = math.MinInt64, math.MaxInt64
		}
		if got, err := Parse(split(line)); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%s:\n got %+v, %v\nwant %+v", line, got, err, want)
		}
	}
}

func TestParseErrors(t *testing.T) {
	key, value := strings.Repeat("k", MaxKeyBytes), strings.Repeat("v", MaxValueBytes)
	if _, err := Parse(split("HSET " + key + " " + key + " " + value)); err != nil {
		t.Errorf("the largest key, field and value: %v", err)
	}
	for _, c := range [][2]string{
		{"LPUSH k v", "unknown command 'LPUSH'"},
		{"GET", "wrong number of arguments for 'get' command"},
		{"GET a b", "wrong number of arguments"},
		{"MGET a k" + key, "key is too large"},
		{"SET k v EX 0", "invalid expire time in 'set' command"},
		{"SET k v PX 9007199254740993", "invalid expire time"},
		{"SET k v EX 1 PX 1", "syntax error"},
		{"SET k v KEEPTTL EX 1", "syntax error"},
		{"SET k v PERSIST", "syntax error"},
		{"SET k v EX", "syntax error"},
		{"SETEX k -1 v", "invalid expire time in 'setex' command"},
		{"GETEX k KEEPTTL", "syntax error"},
		{"EXPIRE k 1.5", "not an integer"},
		{"EXPIRE k 9223372036854775807", "invalid expire time"},
		{"EXPIRE k 10 NX GT", "not compatible"},
		{"EXPIRE k 10 CH", "Unsupported option CH"},
		{"ZADD k NX INCR 1 a", "not supported"},
		{"ZADD k NX CH", "syntax error"},
		{"ZADD k NX 1 a" + key, "member is too large"},
		{"SET k v NX XX", "syntax error"},
		{"SET k v IFEQ", "syntax error"},
		{"GET k" + key, "key is too large"},
		{"SET k v" + value, "value is too large"},
		{"HSET k a 1 f" + key + " 2", "field name is too large"},
		{"HSET k" + strings.Repeat(" f "+value, 4), "command is too large"},
		{"HSET k a 1 b", "wrong number of arguments"},
		{"HMSET k a 1 b", "wrong number of arguments for 'hmset' command"},
		{"INCRBY k 9223372036854775808", "not an integer or out of range"},
		{"INCRBY k +1", "not an integer"},
		{"HINCRBY k f 01", "not an integer"},
		{"DECRBY k -9223372036854775808", "decrement would overflow"},
		{"INCREX k BYINT", "syntax error"},
		{"INCREX k BYINT 1 BYINT 2", "syntax error"},
		{"INCREX k BYFLOAT 1.5", "not supported"},
		{"INCREX k LBOUND 2 UBOUND 1", "LBOUND can't be greater"},
		{"XADD k 1-1 a 1", "only *"},
		{"XADD k NOMKSTREAM * a 1", "not supported"},
		{"XADD k MAXLEN 5 1-1 a 1", "only *"},
		{"XADD k MAXLEN ~ 5", "wrong number of arguments"},
		{"XADD k MAXLEN ~ 5 LIMIT 1 *", "wrong number of arguments"},
		{"XADD k MAXLEN 5 LIMIT 1 * a 1", "LIMIT cannot be used"},
		{"XADD k * a 1 b", "wrong number of arguments"},
		{"XRANGE k 1- +", "Invalid stream ID"},
		{"XRANGE k (- +", "Invalid stream ID"},
		{"XRANGE k - (0-0", "invalid end ID"},
		{"XRANGE k (" + largest + "-" + largest + " +", "invalid start ID"},
		{"XRANGE k - + COUNT", "syntax error"},
	} {
		if _, err := Parse(split(c[0])); err == nil || err.Class != Invalid || !strings.Contains(err.Message, c[1]) {
			t.Errorf("%.60s: got %v, want %q", c[0], err, c[1])
		}
	}
}

// FuzzParse checks the shapes that the core relies on.
func FuzzParse(f *testing.F) {
	for line := range wellFormed {
		f.Add(line)
	}
	f.Fuzz(func(t *testing.T, line string) {
		c, err := Parse(split(line))
		if err != nil {
			return
		}
		count := len(c.Arguments)
		sound := table[c.Operation].arguments.allows(count)
		switch c.Operation {
		case Set, SetIfAbsent, SetIfPresent, DeleteIfEqual, HashGet, HashExists, HashIncrement:
			sound = count == 1
		case SetIfEqual:
			sound = count == 2
		case Get, Exists, Delete:
			sound = c.Several == (count > 0)
		case HashGetMany, HashDelete:
			sound = count > 0
		case HashSet, RedisStreamAdd:
			sound = count > 0 && count%2 == 0
		}
		isRange := c.Operation == RangeByRank || c.Operation == RangeByScore || c.Operation == RemoveByScore // which may be empty, or end at -1
		if !sound || c.Lower > c.Upper && !isRange || len(c.Key) > MaxKeyBytes {
			t.Errorf("%q gave %+v", line, c)
		}
		// A command that its own decoder refused would stop every replica of its log.
		var logged, again wire.Writer
		var decoded Command
		if c.Encode(&logged); !c.Several {
			r := wire.NewReader(logged.Bytes)
			decoded.Decode(r)
			if decoded.Encode(&again); r.Err() != nil || r.More() || string(again.Bytes) != string(logged.Bytes) {
				t.Errorf("%q was logged as %+v: %v", line, decoded, r.Err())
			}
		}
	})
}
