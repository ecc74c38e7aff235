package agreed

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/keytype"
	"github.com/quayside/tidemark/internal/model/version"
)

func TestAStepBehindAScriptRunsWholeOrNotAtAll(t *testing.T) {
	for _, step := range []string{"MSETNX {k}a 1 {k}b 2", "MSET {k}a 1 {k}b 2", "DEL {k}a {k}b"} {
		for calls := 996; calls <= 1000; calls++ {
			l := newTimedLog(t)
			if step[0] == 'D' {
				l.say("MSET {k}a 1 {k}b 2")
			}
			before := l.say("ATOMIC 3 EXISTS {k}a {k}b")
			script := []string{"ATOMIC", "4", "EVAL", fmt.Sprintf("for i = 1, %d do redis.call('EXISTS', 'k') end", calls), "1", "k"}
			reply := l.send(append(script, atomicOf([]string{step})[1:]...)...)
			after, fits := l.say("ATOMIC 3 EXISTS {k}a {k}b"), calls+2 <= command.MaxSteps
			if strings.Contains(reply, "was not run") == fits || (after != before) != fits || strings.Contains(after, ":1") {
				t.Errorf("after %d calls %s gave %q, and EXISTS went from %q to %q", calls, step, reply, before, after)
			}
		}
	}
}

func TestALogOfTheFifthVersionReplaysHalfOfAStep(t *testing.T) {
	l := newTimedLog(t)
	l.UseVersion(version.Fifth)
	reply := l.send("ATOMIC", "4", "EVAL", "for i = 1, 997 do redis.call('EXISTS', 'k') end", "1", "k", "5", "MSETNX", "{k}a", "1", "{k}b", "2")
	if written := l.say("ATOMIC 3 EXISTS {k}a {k}b"); reply != "*2\r\n$-1\r\n:1\r\n" || written != "*1\r\n:1\r\n" {
		t.Errorf("it gave %q, and EXISTS %q", reply, written)
	}
}

func TestNothingThatItsUserCannotSeeStopsATransaction(t *testing.T) {
	for collection, lines := range map[keytype.Type][]string{
		keytype.Hash:        {"HSET k a 1", "HGETALL k", "EXPIRE k 100"},
		keytype.Set:         {"SADD k a", "SMEMBERS k", "DEL k"},
		keytype.SortedSet:   {"ZADD k 1 a", "ZREMRANGEBYSCORE k -9 -1", "ZPOPMIN k"},
		keytype.RedisStream: {"XADD k * a 1", "XREVRANGE k + -", "XTRIM k MAXLEN 2"},
	} {
		for state, remove := range map[string]func(*timedLog){"deleted": func(l *timedLog) { l.say("DEL k") }, "expired": (*timedLog).expire} {
			l := newTimedLog(t)
			l.fill(collection, "old", 5000)
			remove(l)
			l.fill(collection, "m", 10)
			for _, words := range [][]string{atomicOf(slices.Repeat(lines[1:2], 300)), scriptOf(slices.Repeat(lines, 100)), atomicOf(slices.Repeat(lines, 100))} {
				if reply := l.send(words...); reply == "" || strings.Contains(reply, "-ERR") || reply[0] == '-' {
					t.Errorf("on a %v with %s elements, %s gave …%q", collection, state, words[0], reply[max(0, len(reply)-200):])
				}
			}
		}
	}
}

func TestTombstonesStopNoScriptThatHasBegun(t *testing.T) {
	l := newTimedLog(t)
	for round := range 4 {
		l.fill(keytype.Set, fmt.Sprint(round, "-"), 32_000)
		l.say("DEL k")
	}
	reply := l.send("EVAL", "for i = 0, 9 do local m = {} for j = 1, 500 do m[j] = 500 * i + j end redis.call('SADD', 'k', unpack(m)) end", "1", "k")
	if size := l.say("SCARD k"); size != ":5000\r\n" {
		t.Errorf("it gave %q, and left %q", reply, size)
	}
}

func TestWorkThatDoesNotFitIsRefused(t *testing.T) {
	l := newTimedLog(t)
	l.fill(keytype.SortedSet, "m", 10_000)
	asks := slices.Repeat([]string{"ZRANGE k 4999 4999"}, 100)
	for _, words := range [][]string{atomicOf(asks), atomicOf(append([]string{"ZADD k 1 new"}, asks...)), scriptOf(asks)} {
		l.tally.Passed = 0
		if reply := l.send(words...); !strings.Contains(reply, "too much of its keys") || l.tally.Passed > 70<<20 {
			t.Errorf("%.9s went through %d bytes, and gave %.100q", words[:3], l.tally.Passed, reply)
		}
	}
	if written := l.say("ZCARD k"); written != ":10000\r\n" {
		t.Error("a transaction that was refused has written")
	}
}

// Its user cannot tell that the key is in parts.
func TestAScriptMayAskOftenForTheTTLOfAnyKey(t *testing.T) {
	for _, ask := range []string{"TTL k", "PTTL k", "EXPIRE k 1 GT", "EXPIRE k 1 NX"} {
		l := newTimedLog(t)
		l.part(keytype.Hash)
		l.fill(keytype.Hash, "m", 10_000)
		lines := slices.Repeat([]string{"HINCRBY k n 1", ask}, 100)
		requests := [][]string{scriptOf(lines)}
		if strings.Contains(ask, "TTL") { // a transaction that writes is judged by what an EXPIRE could do
			requests = append(requests, atomicOf(lines), atomicOf(slices.Repeat([]string{ask}, 100)))
		}
		for _, words := range requests {
			if reply := l.send(words...); strings.Contains(reply, "-ERR") {
				t.Errorf("%s with %s was stopped with the count at %q", words[0], ask, l.say("HGET k n"))
			}
			if passes := l.tally.Passed / l.Record([]byte("k")).WorkToScan(); passes > 1 {
				t.Errorf("%s with %s went through the key %d times", words[0], ask, passes)
			}
		}
	}
}

// A command that removes an element can end a key's being in parts.
func TestATTLInAScriptFollowsItsWrites(t *testing.T) {
	l := newTimedLog(t)
	l.part(keytype.Hash)
	l.fill(keytype.Hash, "m", 10)
	reply := l.send(scriptOf([]string{"TTL k", "HDEL k stray", "TTL k"})...)
	if want := "*1\r\n*3\r\n:3600\r\n:1\r\n:7200\r\n"; reply != want {
		t.Errorf("it gave %q, and not %q", reply, want)
	}
}

func TestOnlyAWriterHasItsReplyKeptAndNotAllOfALargeOne(t *testing.T) {
	const large = "return string.rep('x', 3e6)"
	l := newTimedLog(t)
	for id, words := range [][]string{{"EVAL_RO", large, "1", "k"}, {"EVAL", large, "0"}, {"EVAL", "redis.call('INCR', 'k') " + large, "1", "k"}} {
		request := l.parse(words)
		request.Once = fmt.Append(nil, id)
		first, repeat := l.apply(request), l.apply(request)
		if kept := l.ledger.Unsaved(); len(first) < 3e6 || kept > 1000 || (kept > 0) != (id == 2) {
			t.Errorf("%s gave %.20q, and %d bytes are kept", words, first, kept)
		}
		if refused := strings.Contains(string(repeat), "too large to keep"); refused != (id == 2) {
			t.Errorf("the repeat of %s gave %.100q", words, repeat)
		}
	}
	if count := l.say("GET k"); count != "$1\r\n1\r\n" {
		t.Errorf("the count is %q", count)
	}
}

func TestAScriptRunsBetweenDeadlinesThatAreCloseTogether(t *testing.T) {
	for name, gap := range map[string]time.Duration{"EVAL": 2 * time.Millisecond, "EVAL_RO": 500 * time.Microsecond} {
		l := newTimedLog(t)
		l.say("SET k 1 PX 1000")
		l.now = l.Record([]byte("k")).Deadline().At.Add(-gap - entryGap)
		if reply := l.send(name, "return redis.call('EXISTS', 'k')", "1", "k"); reply != "*1\r\n:1\r\n" {
			t.Errorf("%v before a deadline, %s gave %+v", gap, name, l.Outcome())
		}
	}
}
