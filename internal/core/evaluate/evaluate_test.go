package evaluate_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
	"github.com/quayside/tidemark/internal/storage/table"
)

// A script has one step on each line: "command -> reply". A step runs in us
// unless it starts with "eu:", and "heal" merges the two regions' copies. Step n
// happens at millisecond n. Of an error, only the start is given.
var scripts = map[string]string{
	"values": `
		GET k -> (nil)
		TYPE k -> none
		SET k a -> OK
		GET k -> a
		TYPE k -> string
		EXISTS k -> 1
		DEL k -> 1
		DEL k -> 0
		EXISTS k -> 0`,
	"conditions": `
		SET k a XX -> (nil)
		SET k a IFEQ a -> (nil)
		SET k a NX -> OK
		SET k b NX -> (nil)
		SET k b IFEQ x -> (nil)
		SET k b IFEQ a -> OK
		SET k 1 XX -> OK
		INCR k -> 2
		DELIFEQ k 1 -> 0
		DELIFEQ k 2 -> 1
		GET k -> (nil)`,
	"deadlines": `
		PEXPIRE k 5 -> 0
		SET k a PX 5 -> OK
		PTTL k -> 4
		SET k b KEEPTTL GET -> a
		PTTL k -> 2
		GET k -> b
		GET k -> (nil)
		SETNX k c -> 1
		PTTL k -> -1
		GETEX k EX 2 -> c
		TTL k -> 2
		GETEX k -> c
		PERSIST k -> 1
		PERSIST k -> 0
		PEXPIREAT k 15 -> 1
		PTTL k -> -2
		PSETEX k 9 d -> OK
		SET k e -> OK
		PTTL k -> -1
		GETDEL k -> e
		HSETNX k f 1 -> 1
		HSETNX k f 2 -> 0
		SET k a GET -> (error) WRONGTYPE`,
	"the later of two deadlines wins": `
		HSET k f v -> 1
		heal
		PEXPIRE k 100 -> 1
		eu: PEXPIRE k 50 -> 1
		heal
		PTTL k -> 48
		eu: PEXPIRE k 500 -> 1
		PERSIST k -> 1
		heal
		eu: PTTL k -> -1`,
	"a write that found a key gone destroys nothing that an extension keeps": `
		HSET k old 1 -> 1
		PEXPIRE k 3 -> 1
		heal
		eu: PERSIST k -> 1
		HSET k new 1 -> 1
		HGETALL k -> [new 1]
		heal
		eu: HGETALL k -> [new 1 old 1]`,
	"a removal takes only the additions that it saw, even if the others are older": `
		SADD k seen again -> 2
		heal
		eu: SADD k unseen again -> 1
		SADD k unseen -> 1
		SREM k seen unseen again missing -> 3
		heal
		SMEMBERS k -> [again unseen]
		eu: SADD k late -> 1
		DEL k -> 1
		heal
		eu: SMEMBERS k -> [late]`,
	"a removal takes only the scores that it saw": `
		ZADD k 100 b -> 1
		heal
		eu: ZADD k 1 a -> 1
		eu: ZINCRBY k 0.1 b -> 100.1
		ZADD k 2 a -> 1
		ZREMRANGEBYSCORE k -inf inf -> 2
		heal
		ZRANGE k 0 -1 WITHSCORES -> [b 0.1 a 1]`,
	"the later score wins, and increments add up": `
		ZADD k 1 a -> 1
		eu: ZADD k 20 a -> 1
		ZINCRBY k 300 a -> 301
		eu: ZINCRBY k 4000 a -> 4020
		heal
		ZSCORE k a -> 4320
		ZINCRBY k inf a -> inf
		eu: ZINCRBY k -inf a -> -inf
		heal
		ZINCRBY k inf a -> (error) ERR resulting score is not a number
		ZRANGE k -inf -inf BYSCORE -> [a]`,
	"a sorted set hides a set, until it is empty": `
		ZADD k 1 a -> 1
		eu: SADD k b -> 1
		heal
		eu: SCARD k -> (error) WRONGTYPE
		eu: ZADD k 2 c -> 1
		eu: ZREM k a c -> 2
		heal
		SMEMBERS k -> [b]`,
	"a sorted set expires": `
		ZINCRBY k 5 a -> 5
		PEXPIRE k 2 -> 1
		ZRANGE k 0 -1 -> [a]
		ZRANGEBYSCORE k 0 9 -> []
		ZINCRBY k 1 a -> 1`,
	"overflow": `
		INCRBY k 9223372036854775807 -> 9223372036854775807
		INCR k -> (error) ERR increment or decrement would overflow
		INCREX k BYINT 1 -> (error) ERR increment or decrement would overflow
		INCREX k BYINT 1 UBOUND 5 -> [9223372036854775807 0]
		SET k -9223372036854775807 -> OK
		DECR k -> -9223372036854775808
		DECR k -> (error) ERR increment or decrement would overflow
		INCRBY k 0 -> -9223372036854775808`,
	"not numbers": `
		SET k 01 -> OK
		INCR k -> (error) ERR value is not an integer
		SET k +1 -> OK
		INCREX k BYINT 1 -> (error) ERR value is not an integer
		SET k 9223372036854775808 -> OK
		DECR k -> (error) ERR value is not an integer`,
	"stock": `
		INCREX k BYINT -1 LBOUND 0 -> [0 0]
		EXISTS k -> 0
		INCREX k BYINT 3 UBOUND 3 -> [3 3]
		INCREX k BYINT -4 LBOUND 0 -> [3 0]
		INCREX k BYINT -3 LBOUND 0 -> [0 -3]
		GET k -> 0`,
	"carts": `
		HSET k b 1 a x b 2 -> 2
		HSET k a y c 3 -> 1
		HINCRBY k b 5 -> 7
		HINCRBY k a 1 -> (error) ERR hash value is not an integer
		HGETALL k -> [a y b 7 c 3]
		HMGET k c z -> [3 (nil)]
		HDEL k a a z -> 1
		HGET k a -> (nil)
		HLEN k -> 2
		HDEL k b c -> 2
		TYPE k -> none`,
	"lengths": `
		STRLEN k -> 0
		SET k lamp -> OK
		STRLEN k -> 4
		SET k 7 -> OK
		DECRBY k 107 -> -100
		STRLEN k -> 4
		HKEYS k -> (error) WRONGTYPE
		HVALS k -> (error) WRONGTYPE
		HEXISTS k f -> (error) WRONGTYPE
		DEL k -> 1
		STRLEN k -> 0`,
	"parts of a cart": `
		HKEYS k -> []
		HVALS k -> []
		HEXISTS k a -> 0
		HSET k c 1 a x b y -> 3
		HINCRBY k c 9 -> 10
		HDEL k b -> 1
		HKEYS k -> [a c]
		HVALS k -> [x 10]
		HEXISTS k a -> 1
		HEXISTS k b -> 0
		STRLEN k -> (error) WRONGTYPE`,
	"threads": `
		XADD k * n 1 -> 1-0
		eu: XADD k * n 2 m 3 -> 2-1
		XADD k * n 4 -> 3-0
		heal
		XLEN k -> 3
		XRANGE k - + COUNT 2 -> [[1-0 [n 1]] [2-1 [n 2 m 3]]]
		XRANGE k 2-1 2-1 -> [[2-1 [n 2 m 3]]]
		XREVRANGE k + - COUNT 1 -> [[3-0 [n 4]]]
		XRANGE k 3 1 -> []
		DEL k -> 1
		XRANGE k - + -> []`,
	"wrong types": `
		HSET k f v -> 1
		GET k -> (error) WRONGTYPE
		INCR k -> (error) WRONGTYPE
		XADD k * f v -> (error) WRONGTYPE
		SET k v NX -> (nil)
		SET k v -> OK
		HLEN k -> (error) WRONGTYPE
		DEL k -> 1
		HGETALL k -> []`,
	"a cart hides a value, until it is empty": `
		HSET k f v -> 1
		eu: SET k v -> OK
		heal
		eu: TYPE k -> hash
		HDEL k f -> 1
		heal
		eu: GET k -> v`,
	"a thread hides a cart": `
		XADD k * f v -> 1-0
		eu: HSET k f v -> 1
		heal
		eu: HGET k f -> (error) WRONGTYPE
		eu: DEL k -> 1
		heal
		TYPE k -> none`,
	"DEL removes only the fields that it saw": `
		HSET k a 1 b 1 -> 2
		heal
		eu: HSET k b 2 c 2 -> 1
		DEL k -> 1
		heal
		HGETALL k -> [b 2 c 2]`,
	"DEL of a missing key spares an earlier SET": `
		eu: SET k v -> OK
		DEL k -> 0
		heal
		eu: GET k -> v`,
	"HDEL takes only the value that it saw": `
		HSET k a 1 b 1 -> 2
		heal
		eu: HSET k a 2 c 2 -> 1
		HDEL k a b c -> 2
		heal
		HGETALL k -> [a 2 c 2]`,
}

func newRecord() *table.Record {
	return table.Open(disk.Space{Reader: memory.New(), Prefix: []byte("t")}, table.NewCache(0, table.Secrets{}, nil)).Record([]byte("k"))
}

func run(t *testing.T, record *table.Record, by cell.Author, text string) string {
	parsed, parseErr := command.Parse(bytes.Fields([]byte(text)))
	if parseErr != nil {
		t.Fatalf("%s: %v", text, parseErr)
	}
	var parts []cell.Part
	var reply []byte
	if parsed.Operation.Writes() {
		var writer evaluate.Writer
		for ; ; by.Stamp++ {
			before, _ := writer.BeforeWrite(record, &parsed, evaluate.Moment{Stamp: by.Stamp, Passed: by.Stamp, Heard: evaluate.CaughtUp})
			if !record.Merge(before, hlc.Vector{}) {
				break
			}
		}
		parts, reply = writer.Write(record, &parsed, by)
	} else {
		record.Merge(evaluate.Mark(record, by.Stamp), hlc.Vector{})
		reply = evaluate.ReadAt(by.Stamp, record, &parsed)
	}
	value, err := resp.NewReader(bytes.NewReader(reply)).Read()
	if changed := record.Merge(parts, hlc.Vector{}); err != nil || changed && value.Kind == resp.Error {
		t.Fatalf("%.40s: the reply is %q, and the key changed: %v", text, reply, changed)
	}
	return value.String()
}

func TestReplies(t *testing.T) {
	for name, script := range scripts {
		t.Run(name, func(t *testing.T) {
			copies := [...]*table.Record{newRecord(), newRecord()}
			for index, line := range strings.Split(strings.TrimSpace(script), "\n") {
				step, want, _ := strings.Cut(strings.TrimSpace(line), " -> ")
				if step == "heal" {
					copies[0].Merge(copies[1].Beyond(copies[0]), hlc.Vector{})
					copies[1].Merge(copies[0].Beyond(copies[1]), hlc.Vector{})
					continue
				}
				by := cell.Author{Stamp: hlc.Timestamp(1000 * (index + 1))}
				if strings.HasPrefix(step, "eu:") {
					by.Origin = 1
				}
				got := run(t, copies[by.Origin], by, strings.TrimPrefix(step, "eu:"))
				if got != want && !(strings.HasPrefix(want, "(error)") && strings.HasPrefix(got, want)) {
					t.Fatalf("step %d, %s: got %s, want %s", index+1, step, got, want)
				}
			}
		})
	}
}

func TestAFullHashRefusesToGrowUntilItShrinks(t *testing.T) {
	record, by := newRecord(), cell.Author{}
	do := func(text string) string { by.Stamp++; return run(t, record, by, text) }
	large, reply := strings.Repeat("x", command.MaxValueBytes), "1"
	for field := 0; reply == "1" && field < 100; field++ {
		reply = do(fmt.Sprint("HSET k ", field, " ", large))
	}
	if !strings.HasPrefix(reply, "(error) ERR") || record.LiveBytes() > command.MaxCollectionBytes {
		t.Errorf("at %d bytes the reply is %s", record.LiveBytes(), reply)
	}
	if reply = do("HMGET k" + strings.Repeat(" 0", 100)); !strings.HasPrefix(reply, "(error) ERR") {
		t.Errorf("a read was answered with %d bytes", len(reply))
	}
	if do("HDEL k 0") != "1" || do("HSET k other "+large) != "1" {
		t.Error("removing a field made no room")
	}
}

// Otherwise a flood of them would pass the rations.
func TestAReadWithASmallReplyPaysForTheLargeFieldsThatItPasses(t *testing.T) {
	record := newRecord()
	run(t, record, cell.Author{Stamp: 1}, "HSET k f "+strings.Repeat("x", command.MaxValueBytes))
	for _, line := range []string{"HEXISTS k f", "HKEYS k"} {
		read, _ := command.Parse(bytes.Fields([]byte(line)))
		estimate := evaluate.ReadCost(record, &read)
		spent := evaluate.ReplyCost(record, &read, evaluate.Read(nil, record, &read))
		if min(estimate, spent) < evaluate.Negligible {
			t.Errorf("%s is estimated at %v, and charged %v", line, estimate, spent)
		}
	}
}

// onFields returns a command that names a range of numbered fields, each followed by suffix.
func onFields(start string, first, end int, suffix string) string {
	text := []byte(start)
	for field := first; field < end; field++ {
		text = fmt.Append(text, " ", field, suffix)
	}
	return string(text)
}

func TestAWriteIsJudgedByWhatTheKeyWouldThenHold(t *testing.T) {
	const most, half = evaluate.MaxCollectionElements, evaluate.MaxCollectionElements / 2
	large := strings.Repeat("x", command.MaxValueBytes)
	for name, steps := range map[string][][2]string{
		"elements": {
			{onFields("HSET k", 0, half, " 1"), "32768"},
			{onFields("HSET k", half, most, " 1"), "32768"},
			{onFields("HSET k", 0, 30000, " 2"), "0"},
			{"HINCRBY k 0 1", "3"},
			{"HSET k 0 1 new 1", "(error) ERR"},
			{"HDEL k 0", "1"},
			{"HSET k new 1 new 2 1 1", "1"},
		},
		"bytes": {
			{onFields("HSET k", 0, 3, " "+large), "3"},
			{onFields("HSET k", 3, 6, " "+large), "3"},
			{onFields("HSET k", 6, 9, " "+large), "3"},
			{onFields("HSET k", 9, 12, " "+large), "3"},
			{onFields("HSET k", 12, 15, " "+large), "3"},
			{onFields("HSET k", 0, 3, " "+large), "0"},
			{"HSET k new " + large, "(error) ERR"},
			{"HSET k 0 small new " + large, "1"},
		},
		"tombstones": {
			{"HSET k live 1", "1"},
			{onFields("HDEL k", 1, most, ""), "0"},
			{onFields("HDEL k", most, 2*most, ""), "0"},
			{"HSET k new 1", "(error) OVERLOADED"},
			{"HINCRBY k new 1", "(error) OVERLOADED"},
			{"HSET k live 2 7 1", "1"},
			{"HINCRBY k 8 1", "1"},
			{"DEL k", "1"},
			{"XADD k * f v", "(error) OVERLOADED"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			record := newRecord()
			for index, step := range steps {
				if got := run(t, record, cell.Author{Stamp: hlc.Timestamp(index + 1)}, step[0]); !strings.HasPrefix(got, step[1]) {
					t.Fatalf("step %d, %.40s: got %s, want %s", index+1, step[0], got, step[1])
				}
			}
		})
	}
}

func TestDeletingMissingFieldsLeavesOnlySoManyTombstones(t *testing.T) {
	record := newRecord()
	for round := range 4 {
		var text strings.Builder
		for field := range 50000 {
			fmt.Fprintf(&text, " %d:%d", round, field)
		}
		if reply := run(t, record, cell.Author{Stamp: 1}, "HDEL k"+text.String()); reply != "0" {
			t.Fatalf("HDEL got %s", reply)
		}
	}
	if record.Elements() > 2*evaluate.MaxCollectionElements {
		t.Errorf("the key has %d tombstones", record.Elements())
	}
}

func TestAKeyThatRegionsHaveFilledPastItsLimitRefusesOnlyToGrow(t *testing.T) {
	const half = evaluate.MaxCollectionElements / 2
	here, there := newRecord(), newRecord()
	run(t, here, cell.Author{Stamp: 1}, onFields("HSET k", 0, half, " 1"))
	run(t, here, cell.Author{Stamp: 2}, onFields("HSET k", half, 2*half, " 1"))
	run(t, there, cell.Author{Origin: 1, Stamp: 2}, "HSET k theirs 1")
	here.Merge(there.Beyond(here), hlc.Vector{})
	for index, step := range [][2]string{{"HINCRBY k 0 1", "2"}, {"HSET k theirs 2", "0"}, {"HSET k new 1", "(error) ERR"}} {
		if got := run(t, here, cell.Author{Stamp: hlc.Timestamp(3 + index)}, step[0]); !strings.HasPrefix(got, step[1]) {
			t.Errorf("%s: got %s, want %s", step[0], got, step[1])
		}
	}
}

func TestARemovalOfMembersWritesWhetherOrNotItFindsThem(t *testing.T) {
	for _, line := range []string{"SREM k guess", "ZREM k guess"} {
		removal, _ := command.Parse(bytes.Fields([]byte(line)))
		if parts, _ := new(evaluate.Writer).Write(newRecord(), &removal, cell.Author{Stamp: 1}); len(parts) != 1 {
			t.Errorf("%s wrote %d cells, so its token tells what it found", line, len(parts))
		}
	}
}
