package agreed

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/keytype"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
	"github.com/quayside/tidemark/internal/storage/table"
)

// timedLog is a machine whose entries have a time.
type timedLog struct {
	*Machine
	t     *testing.T
	store *memory.Store
	now   hlc.Timestamp
}

func newTimedLog(t *testing.T) *timedLog {
	l := &timedLog{Machine: New(table.NewCache(64<<20, table.Secrets{}, nil), time.Minute), t: t, store: memory.New(), now: 1e15}
	if err := l.Restore(disk.Space{Reader: l.store}, nil); err != nil {
		t.Fatal(err)
	}
	return l
}

// save makes the state durable, and returns what reopen needs.
func (l *timedLog) save() (header []byte) {
	var batch disk.Batch
	var w wire.Writer
	l.store.Write(&batch, l.Checkpoint(&batch, &w))
	l.store.Sync(l.store.Unsynced())
	return w.Bytes
}

// reopen returns another replica of a saved log, which has nothing cached.
func (l *timedLog) reopen(header []byte, cacheBytes int) *timedLog {
	twin := &timedLog{Machine: New(table.NewCache(cacheBytes, table.Secrets{}, nil), time.Minute), t: l.t, store: l.store.Image(0), now: l.now}
	if err := twin.Restore(disk.Space{Reader: twin.store}, header); err != nil {
		l.t.Fatal(err)
	}
	return twin
}

func (l *timedLog) parse(words []string) *command.Request {
	request := &command.Request{Level: command.Strong}
	var parsed [][]byte
	for _, word := range words {
		parsed = append(parsed, []byte(word))
	}
	if err := request.Parse(parsed); err != nil {
		l.t.Fatalf("%.100s: %v", strings.Join(words, " "), err)
	}
	return request
}

const entryGap = 20 * time.Millisecond

// apply runs a request in an entry of its own, which comes when earlier scripts have been paid for.
func (l *timedLog) apply(request *command.Request, offered ...cell.Part) []byte {
	l.now = l.now.Add(entryGap)
	var w wire.Writer
	Preamble(&w, l.now, time.Duration(l.scriptDebt), hlc.Reading{Earliest: l.now, Latest: l.now, Sure: true})
	l.Begin(0, w.Bytes)
	l.Apply(Execute(request, Offer{Delta: cell.Delta{Key: request.Key, Parts: offered}, Heard: evaluate.CaughtUp}, 0, Barrier{Epoch: 1}, l.version))
	if request.Operation.Writes() {
		return l.Outcome().Reply
	}
	return l.Read(l.now, &request.Command, RegionView{})
}

func (l *timedLog) send(words ...string) string { return string(l.apply(l.parse(words))) }

func (l *timedLog) say(line string) string { return l.send(strings.Fields(line)...) }

// fill adds so many elements to the key k, whose names begin with a prefix.
func (l *timedLog) fill(collection keytype.Type, prefix string, count int) {
	words := []string{map[keytype.Type]string{keytype.Hash: "HSET", keytype.Set: "SADD", keytype.SortedSet: "ZADD"}[collection], "k"}
	for index := range count {
		switch name := prefix + strconv.Itoa(index); collection {
		case keytype.Hash:
			words = append(words, name, "1")
		case keytype.Set:
			words = append(words, name)
		case keytype.SortedSet:
			words = append(words, strconv.Itoa(index), name)
		default:
			l.send("XADD", "k", "*", name, "1")
		}
	}
	if collection != keytype.RedisStream {
		l.send(words...)
	}
}

// expire has the key k pass a deadline, and be marked.
func (l *timedLog) expire() {
	l.say("PEXPIRE k 1")
	l.say("PERSIST k")
}

// part leaves the key k with an element from a region that knew only of an earlier TTL, and not of the DEL after that.
func (l *timedLog) part(collection keytype.Type) {
	l.fill(collection, "first", 1)
	l.say("EXPIRE k 3600")
	prefix, _ := table.Names(collection)
	name, by := prefix+"stray", cell.Author{Origin: 1, Stamp: l.now.Add(time.Millisecond)}
	if collection == keytype.RedisStream {
		name = table.NameAt(uint64(by.Stamp)*table.Origins + 1)
	}
	written := map[keytype.Type]cell.Cell{keytype.Set: cell.Cell{}.Add(by, 0), keytype.SortedSet: cell.Cell{}.SetScore(by, 1),
		keytype.Hash: cell.Cell{}.Set(by, []byte("1")), keytype.RedisStream: cell.Cell{}.Set(by, []byte{0})}[collection]
	record := l.Record([]byte("k"))
	lease := new(record.Cell("")).Adding(by, record.Found())
	l.say("DEL k")
	l.fill(collection, "first", 1)
	l.say("EXPIRE k 7200")
	l.apply(l.parse([]string{"EXISTS", "k"}), cell.Part{Cell: lease}, cell.Part{Name: name, Cell: written})
}

// manyRows is too many to be cached whole.
const manyRows = 1100

var keyStates = map[string]func(l *timedLog, collection keytype.Type){
	"large": func(l *timedLog, c keytype.Type) { l.fill(c, "m", manyRows) },
	"full of tombstones": func(l *timedLog, c keytype.Type) {
		l.fill(c, "m", 5)
		l.fill(c, "old", manyRows)
		l.say("DEL k")
		l.fill(c, "m", 5)
	},
	"expired": func(l *timedLog, c keytype.Type) {
		l.fill(c, "old", manyRows)
		l.expire()
	},
	"expired and refilled": func(l *timedLog, c keytype.Type) {
		l.fill(c, "old", manyRows)
		l.expire()
		l.fill(c, "m", 5)
	},
	"in parts": func(l *timedLog, c keytype.Type) {
		l.part(c)
		l.fill(c, "m", manyRows)
	},
}

// samples has every command that a transaction or a script may hold, by the collection that it is for.
var samples = map[keytype.Type][]string{
	keytype.None: {"EXISTS k k", "TYPE k", "DEL k", "UNLINK k k", "EXPIRE k 100", "EXPIRE k 200 GT", "PEXPIRE k 0", "EXPIREAT k 9999999999 NX",
		"PEXPIREAT k 9999999999000", "PERSIST k", "TTL k", "PTTL k", "GET k", "MGET k k", "STRLEN k", "GETRANGE k 0 1", "SET k 1", "SET k 1 KEEPTTL",
		"SETEX k 100 1", "PSETEX k 100000 1", "SETNX k 1", "MSET k 1", "MSETNX k 1", "GETEX k EX 50", "GETDEL k", "DELIFEQ k 1", "INCR k", "DECR k",
		"INCRBY k 2", "DECRBY k 2", "INCREX k", "RESERVE k id 1 PX 1000", "CONFIRM k id", "RELEASE k id", "RESERVED k"},
	keytype.Hash: {"HSET k a 1", "HDEL k a", "HGET k m1", "HMGET k m1 old1", "HGETALL k", "HEXISTS k m1", "HKEYS k", "HVALS k", "HLEN k",
		"HMSET k old1 1", "HSETNX k a 1", "HINCRBY k old2 1"},
	keytype.Set: {"SADD k a", "SREM k a", "SADD k old1", "SISMEMBER k m1", "SMEMBERS k", "SCARD k"},
	keytype.SortedSet: {"ZADD k 1 a", "ZREM k a", "ZADD k GT 2 old1", "ZPOPMIN k", "ZPOPMAX k 2", "ZINCRBY k 1 old2", "ZREMRANGEBYSCORE k -9 -1",
		"ZREMRANGEBYSCORE k 0 3", "ZSCORE k m1", "ZCARD k", "ZRANGE k 0 -1", "ZRANGE k 2 3", "ZREVRANGE k -2 -1", "ZRANGEBYSCORE k 0 inf LIMIT 2 2",
		"ZREVRANGEBYSCORE k 9 0", "ZCOUNT k 1 inf"},
	keytype.RedisStream: {"XADD k * a 1", "XTRIM k MAXLEN 0", "XADD k MAXLEN 3 * a 1", "XADD k MAXLEN 5000 * a 1", "XTRIM k MINID 5", "XRANGE k - +",
		"XRANGE k - + COUNT 1", "XREVRANGE k + -", "XLEN k", "XDEL k 1-1"},
}

func TestThereIsASampleOfEveryCommand(t *testing.T) {
	sampled := map[string]bool{}
	for _, lines := range samples {
		for _, line := range lines {
			sampled[strings.Fields(line)[0]] = true
		}
	}
	caller := command.Step{Commands: []command.Command{{Operation: command.ScriptWrites, Key: []byte("k")}}}
	_, unknown := caller.ParseCall([][]byte{[]byte("NONE")}, version.Newest)
	for _, syntax := range command.Syntaxes {
		if _, err := caller.ParseCall([][]byte{[]byte(syntax.Name)}, version.Newest); err != unknown && !sampled[syntax.Name] {
			t.Errorf("%s has no sample", syntax.Name)
		}
	}
}

func atomicOf(lines []string) (words []string) {
	words = []string{"ATOMIC"}
	for _, line := range lines {
		step := strings.Fields(line)
		words = append(append(words, strconv.Itoa(len(step))), step...)
	}
	return words
}

func scriptOf(lines []string) []string {
	source := "local replies = {} "
	for _, line := range lines {
		source += "replies[#replies + 1] = redis.pcall('" + strings.Join(strings.Fields(line), "', '") + "') "
	}
	return []string{"EVAL", source + "return replies", "1", "k"}
}

// Each command is tried over and over, by itself and between writes that empty its key and fill it again. No clock is read.
func TestNoCommandDoesMuchMoreThanItIsChargedFor(t *testing.T) {
	for _, collection := range keytype.Collections {
		for state, prepare := range keyStates {
			t.Run(fmt.Sprint(collection, " ", state), func(t *testing.T) {
				t.Parallel()
				origin := newTimedLog(t)
				prepare(origin, collection)
				header, own := origin.save(), samples[collection]
				all, random := slices.Concat(own, samples[keytype.None]), rand.New(rand.NewPCG(uint64(collection), uint64(len(state))))
				for index, line := range all {
					if testing.Short() && index >= len(own) && keytype.Collections[index%len(keytype.Collections)] != collection {
						continue
					}
					checkWork(origin, header, slices.Repeat([]string{line}, 12))
					checkWork(origin, header, slices.Repeat([]string{own[0], line, own[1]}, 12))
				}
				for range 10 {
					var lines []string
					for range 30 {
						lines = append(lines, own[random.IntN(len(own))], all[random.IntN(len(all))])
					}
					checkWork(origin, header, lines)
				}
			})
		}
	}
}

// checkWork runs some commands alone, as a transaction and as a script, each time on a fresh copy of a saved log.
func checkWork(origin *timedLog, header []byte, lines []string) {
	t, key := origin.t, []byte("k")
	name := strings.Join(lines[:3], "; ")
	held := origin.Record(key)
	// Whatever the number of commands, a key's unseen rows may be gone through a few times. A write takes a row for each.
	allowance := 6*(table.ElementWork*held.Elements()+held.Size()+held.DeadBytes()) + 2000*len(lines)

	alone, passed, price := origin.reopen(header, 64<<20), 0, time.Duration(0)
	var replies []string
	for _, line := range lines {
		request := alone.parse(atomicOf([]string{line}))
		price += evaluate.CostOnKey(alone.Record(key), key, request.Steps(), false)
		replies = append(replies, strings.TrimPrefix(string(alone.apply(request)), "*1\r\n"))
		passed += alone.tally.Passed
	}
	if passed > 4*int(price.Nanoseconds())+allowance {
		t.Errorf("%s: one at a time they went through %d bytes, at a price of %v", name, passed, price)
	}

	for _, words := range [][]string{atomicOf(lines), scriptOf(lines)} {
		warm, cold := origin.reopen(header, 64<<20), origin.reopen(header, 1<<10)
		for _, read := range []string{"HGETALL k", "SMEMBERS k", "ZRANGE k 0 -1", "XRANGE k - +"} {
			warm.Read(warm.now, &warm.parse(strings.Fields(read)).Command, RegionView{})
		}
		request := warm.parse(words)
		foreseen := evaluate.MostWork(warm.Record, request.Steps())
		span := (&transaction{machine: warm.Machine, inHand: warm.take(key), keys: [][]byte{key}}).span(&request.Command, request.Steps())
		reply := warm.apply(request)
		counted := warm.tally
		charged := counted.Scanned + counted.Fetched
		switch {
		case !bytes.Equal(reply, cold.apply(request)) || counted.Scanned != cold.tally.Scanned || counted.Fetched != cold.tally.Fetched:
			t.Errorf("%s %s: one replica counted %+v, and another %+v", words[0], name, counted, cold.tally)
		case max(counted.Passed, cold.tally.Passed) > charged+allowance:
			t.Errorf("%s %s: it was charged %d, and went through %d or %d", words[0], name, charged, counted.Passed, cold.tally.Passed)
		case words[0] == "ATOMIC" && charged > 3*foreseen+allowance:
			t.Errorf("%s: it was charged %d, and the forecast was %d", name, charged, foreseen)
		case warm.Clock() > warm.now+1+span:
			t.Errorf("%s %s: it took %d stamps, and waited only for deadlines within %d", words[0], name, warm.Clock()-warm.now, span)
		}
		compareWithAlone(t, name, lines, replies, reply)
	}
}

// compareWithAlone shows that a survey changes no answer, since no command that runs alone has one. It leaves out what
// depends on the time.
func compareWithAlone(t *testing.T, name string, lines, alone []string, reply []byte) {
	if !strings.HasPrefix(string(reply), fmt.Sprintf("*%d\r\n", len(lines))) {
		reply = bytes.TrimPrefix(reply, []byte("*1\r\n"))
	}
	_, rest := resp.CutHeader(reply)
	for index, line := range lines {
		var own []byte
		own, rest = resp.CutValue(rest)
		got, want := string(own), alone[index]
		if line[0] == 'X' && want[0] != ':' { // whose ids are times
			got, want = strconv.Itoa(strings.Count(got, "*")), strconv.Itoa(strings.Count(want, "*"))
		}
		if got != want && !strings.Contains(line, "TTL ") && !strings.HasSuffix(line, "GT") {
			t.Errorf("%s: step %d, %s, gave %.80q, and alone %.80q", name, index, line, own, alone[index])
			return
		}
	}
}
