package interop

import (
	"regexp"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/model/command"
)

// step is a command and its reply. An @ stands for a prefix that keeps each
// run's keys apart, and #1, #2, ... for the thread ids that XADD has returned.
type step struct{ line, want string }

const wrongType = "(error) WRONGTYPE …"

var everyLevel = []step{
	{"GET @value", "(nil)"},
	{"TYPE @value", "none"},
	{"SET @value lamp", "OK"},
	{"GET @value", "lamp"},
	{"STRLEN @value", "4"},
	{"STRLEN @missing", "0"},
	{"GETRANGE @value 1 -2", "am"},
	{"EXISTS @value", "1"},
	{"TYPE @value", "string"},
	{"INCR @value", "(error) ERR value is not an integer or out of range"},
	{"HGETALL @value", wrongType},
	{"DEL @value", "1"},
	{"DEL @value", "0"},
	{"EXISTS @value", "0"},

	{"INCR @count", "1"},
	{"INCRBY @count 10", "11"},
	{"DECR @count", "10"},
	{"DECRBY @count 13", "-3"},
	{"GET @count", "-3"},
	{"SET @count 9223372036854775807", "OK"},
	{"INCR @count", "(error) ERR increment or decrement would overflow"},
	{"GET @count", "9223372036854775807"},

	{"SET @first a", "OK"},
	{"SET @second b", "OK"},
	{"MGET @second @missing @first @second", "[b (nil) a b]"},
	{"MGET @missing", "[(nil)]"},
	{"EXISTS @first @missing @second @first", "3"},
	{"DEL @first @missing @second @first", "2"},
	{"MGET @first @second", "[(nil) (nil)]"},
	{"SET @first a", "OK"},
	{"UNLINK @first @missing @first", "1"},
	{"UNLINK @first", "0"},

	{"HGETALL @cart", "[]"},
	{"HSET @cart rug 1 lamp 2", "2"},
	{"HSET @cart rug 3", "0"},
	{"HINCRBY @cart lamp 5", "7"},
	{"HGET @cart lamp", "7"},
	{"HGET @cart vase", "(nil)"},
	{"HMGET @cart rug vase lamp", "[3 (nil) 7]"},
	{"HGETALL @cart", "[lamp 7 rug 3]"},
	{"HMSET @cart rug 4", "OK"},
	{"HMSET @count rug 4", wrongType},
	{"HKEYS @cart", "[lamp rug]"},
	{"HVALS @cart", "[7 4]"},
	{"HEXISTS @cart rug", "1"},
	{"HEXISTS @cart vase", "0"},
	{"STRLEN @cart", wrongType},
	{"HDEL @cart rug vase", "1"},
	{"HLEN @cart", "1"},
	{"TYPE @cart", "hash"},
	{"GET @cart", wrongType},
	{"MGET @count @cart", wrongType},
	{"XADD @cart * a 1", wrongType},
	{"DEL @cart", "1"},
	{"HLEN @cart", "0"},

	{"XRANGE @thread - +", "[]"},
	{"XADD @thread * text hello", "#1"},
	{"XADD @thread * text hi from bo", "#2"},
	{"XADD @thread * text bye", "#3"},
	{"XLEN @thread", "3"},
	{"TYPE @thread", "stream"},
	{"XRANGE @thread - + COUNT 2", "[[#1 [text hello]] [#2 [text hi from bo]]]"},
	{"XRANGE @thread (#2 +", "[[#3 [text bye]]]"},
	{"XREVRANGE @thread + - COUNT 1", "[[#3 [text bye]]]"},
	{"XREVRANGE @thread (#3 #1", "[[#2 [text hi from bo]] [#1 [text hello]]]"},
	{"XADD @thread * text again", "#4"},
	{"XDEL @thread #2 #2 7-7", "1"},
	{"XTRIM @thread MAXLEN ~ 0 LIMIT 1", "1"},
	{"XTRIM @thread MINID #4", "1"},
	{"XRANGE @thread - +", "[[#4 [text again]]]"},
	{"XADD @thread MAXLEN ~ 1 * text last", "#5"},
	{"XRANGE @thread - +", "[[#5 [text last]]]"},

	{"SADD @unread b a c a", "3"},
	{"SREM @unread c d", "1"},
	{"SISMEMBER @unread a", "1"},
	{"SCARD @unread", "2"},
	{"SREM @unread a", "1"},
	{"SMEMBERS @unread", "[b]"},
	{"TYPE @unread", "set"},
	{"ZADD @unread 1 a", wrongType},

	{"ZADD @viewed 3 rug 1.5 lamp -2 vase", "3"},
	{"ZINCRBY @viewed 4 lamp", "5.5"},
	{"ZSCORE @viewed lamp", "5.5"},
	{"ZSCORE @viewed hat", "(nil)"},
	{"ZRANGE @viewed 0 -1", "[vase rug lamp]"},
	{"ZREVRANGE @viewed 0 1", "[lamp rug]"},
	{"ZRANGEBYSCORE @viewed (-2 +inf LIMIT 0 1", "[rug]"},
	{"ZREVRANGEBYSCORE @viewed (5.5 -inf", "[rug vase]"},
	{"ZCOUNT @viewed (-2 +inf", "2"},
	{"ZCOUNT @viewed -inf +inf", "3"},
	{"ZADD @viewed CH 3 rug -1 vase", "1"},
	{"ZREMRANGEBYSCORE @viewed -inf 0", "1"},
	{"ZREM @viewed rug vase", "1"},
	{"ZCARD @viewed", "1"},
	{"TYPE @viewed", "zset"},

	{"EXPIRE @login 100", "0"},
	{"TTL @login", "-2"},
	{"SET @login ann EX 15000", "OK"},
	{"TTL @login", "1…"},
	{"SETEX @login 25000 bo", "OK"},
	{"SET @login cy KEEPTTL", "OK"},
	{"PTTL @login", "2…"},
	{"GETEX @login PERSIST", "cy"},
	{"PTTL @login", "-1"},
	{"PSETEX @login 35000000 di", "OK"},
	{"PERSIST @login", "1"},
	{"PERSIST @login", "0"},
	{"EXPIREAT @login 1", "1"},
	{"GET @login", "(nil)"},
	{"PEXPIRE @thread 45000000", "1"},
	{"TTL @thread", "4…"},
	{"PEXPIREAT @thread 1", "1"},
	{"XLEN @thread", "0"},
}

var strongOnly = []step{
	{"SET @hold a XX", "(nil)"},
	{"SET @hold a NX", "OK"},
	{"SET @hold b NX", "(nil)"},
	{"SET @hold b XX", "OK"},
	{"SET @hold c IFEQ a", "(nil)"},
	{"SET @hold c IFEQ b", "OK"},
	{"DELIFEQ @hold b", "0"},
	{"DELIFEQ @hold c", "1"},
	{"SETNX @hold a", "1"},
	{"SETNX @hold b", "0"},
	{"MSETNX @hold b", "0"},
	{"MSET @many a", "OK"},
	{"SET @hold b NX PX 100000", "(nil)"},
	{"SET @hold b GET", "a"},
	{"GETDEL @hold", "b"},
	{"GETDEL @hold", "(nil)"},
	{"HSETNX @hold by ann", "1"},
	{"HSETNX @hold by bo", "0"},
	{"EXPIRE @hold 15000 XX", "0"},
	{"EXPIRE @hold 15000 NX", "1"},
	{"EXPIRE @hold 25000 LT", "0"},
	{"EXPIRE @hold 25000 GT", "1"},
	{"EXPIRE @hold 20000 GT", "0"},
	{"ZADD @jobs NX 1 a 2 b 3 c", "3"},
	{"ZADD @jobs XX GT CH 4 a 1 b 1 d", "1"},
	{"ZPOPMIN @jobs", "[b 2]"},
	{"ZPOPMAX @jobs", "[a 4]"},
	{"ZPOPMAX @jobs", "[c 3]"},
	{"INCREX @stock BYINT 3 UBOUND 3", "[3 3]"},
	{"INCREX @stock BYINT 1 UBOUND 3", "[3 0]"},
	{"INCREX @stock BYINT -2 LBOUND 0", "[1 -2]"},
	{"INCREX @stock BYINT -2 LBOUND 0", "[1 0]"},
	{"INCREX @stock BYINT 4", "[5 4]"},
	{"RESERVE @stock a 2 PX 3600000", "[3 2]"},
	{"RESERVE @stock b 4 PX 3600000", "[3 0]"},
	{"RESERVE @stock b 3 PX 3600000", "[0 3]"},
	{"RESERVED @stock", "5"},
	{"CONFIRM @stock a", "1"},
	{"RESERVED @stock", "3"},
	{"RELEASE @stock a", "0"},
	{"RELEASE @stock b", "1"},
	{"CONFIRM @stock b", "0"},
	{"RESERVE @stock a 1 PX 3600000", "[3 2]"},
}

var entryID = regexp.MustCompile(`^\d+-\d+$`)

// play runs steps. If reads may lag, each is repeated until it catches up.
func play(t *testing.T, send driver, steps []step, readsMayLag bool) {
	t.Helper()
	names := []string{"@", t.Name() + ":"}
	for _, s := range steps {
		fill := strings.NewReplacer(names...).Replace
		line, want := fill(s.line), fill(s.want)
		switch {
		case strings.HasPrefix(want, "#"):
			id := send(line)
			if !entryID.MatchString(id) {
				t.Fatalf("%s: got %s, want an id", line, id)
			}
			names = append(names, want, id)
		case readsMayLag && !syntaxOf(line).Operation.Writes():
			eventually(t, line+" to give "+want, func() bool { return matches(send(line), want) })
		default:
			expect(t, send, line, want)
		}
	}
}

func syntaxOf(line string) command.Syntax {
	for _, syntax := range command.Syntaxes {
		if strings.HasPrefix(line, syntax.Name+" ") {
			return syntax
		}
	}
	return command.Syntax{}
}

func TestTheStepsCoverEveryCommand(t *testing.T) {
	covered := map[string]bool{"SCAN": true} // it takes several commands, and has testScan
	covered["XFOLLOW"] = true                // it cannot be strong, and has testStockClientsFollow
	covered["CHANGES"] = true                // it must be turned on, and has test/cluster/feed_test.go
	covered["ATOMIC"] = true                 // these two have TestTransactions
	covered["GETWATCH"] = true
	for _, s := range append(everyLevel, strongOnly...) {
		covered[syntaxOf(s.line).Name] = true
	}
	for _, syntax := range command.Syntaxes {
		if !covered[syntax.Name] && !syntax.RunsScript() { // those have TestScripts
			t.Errorf("no step sends %s", syntax.Name)
		}
	}
}

// playEveryLevel runs every command at each level, both prefixed and bare.
func playEveryLevel(t *testing.T, send driver) {
	for _, level := range []string{"STRONG", "CAUSAL", "EVENTUAL"} {
		t.Run(level, func(t *testing.T) {
			session := prefixed(t, send, level)
			play(t, session, everyLevel, level == "EVENTUAL")
			if level == "STRONG" {
				play(t, session, strongOnly, false)
				return
			}
			for _, s := range strongOnly {
				expect(t, session, s.line, "(error) LEVEL …")
			}
		})
		t.Run("bare-"+level, func(t *testing.T) {
			expect(t, send, "AUTH default+"+level+" any", "OK")
			play(t, send, everyLevel, level == "EVENTUAL")
			play(t, send, strongOnly, false)
		})
	}
}
