package agreed

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/model/command"
)

// sendSeries runs some commands as a connection would, in as many series as that takes.
func (l *timedLog) sendSeries(commands [][]string) (replies []string, entries int) {
	for ; len(replies) < len(commands); entries++ {
		var series command.Series
		var requests []*command.Request
		for _, words := range commands[len(replies):] {
			request := l.parse(words)
			if request.Bare = true; !series.Add(request) {
				break
			}
			requests = append(requests, request)
		}
		whole, err := series.Command()
		if err != nil {
			l.t.Fatal(err)
		}
		steps := whole.Steps()
		span := (&transaction{machine: l.Machine, inHand: l.take(whole.Key), keys: whole.KeysOf(steps)}).span(&whole, steps)
		reply := l.apply(&command.Request{Level: command.Strong, Command: whole})
		if l.Clock() > l.now+1+span {
			l.t.Errorf("a series took %d stamps, and waited only for deadlines within %d", l.Clock()-l.now, span)
		}
		for _, own := range (command.Response{Reply: reply}).SplitSeries(requests) {
			if own.Error != nil {
				own.Reply = fmt.Appendf(nil, "-%v\r\n", own.Error)
			}
			replies = append(replies, string(own.Reply))
		}
	}
	return replies, entries
}

func TestASeriesAnswersAsItsCommandsWouldOneAtATime(t *testing.T) {
	script := func(source string) []string { return []string{"EVAL", source, "2", "{t}a", "{t}b"} }
	light := [][]string{
		script("return redis.call('INCRBY', KEYS[1], redis.call('GET', KEYS[2]) or 1) % 1000"),
		script("redis.call('SET', KEYS[2], 3) error('failed')"),
		script("return {{1}}"),
	}
	for _, line := range []string{"SET {t}a 1 NX", "INCR {t}b", "HSET {t}a f 1", "DEL {t}a", "GETDEL {t}b", "MSETNX {t}a 1 {t}b 2", "DELIFEQ {t}b 3"} {
		light = append(light, strings.Fields(line))
	}
	// Each of these comes near one of a transaction's limits, or passes it.
	heavy := [][]string{
		script("for i = 1, 450 do redis.call('SET', KEYS[2], i) end"),
		script("for i = 1, 999 do redis.call('SET', KEYS[2], i) end return redis.call('GET', KEYS[2])"),
		script("for i = 1, 1001 do redis.call('SET', KEYS[2], i) end"),
		script("for i = 1, 200000 do end return 1"),
		script("while true do end"),
		script("return #string.rep('x', 15e6)"),
		script("return string.rep('x', 3e6)"),
		script("for i = 1, 2 do redis.call('SET', KEYS[2], string.rep('x', 1e6)) end return redis.call('DEL', KEYS[2])"),
	}
	for seed := range uint64(6) {
		random, menu := rand.New(rand.NewPCG(seed, 0)), light
		if seed > 0 {
			menu = slices.Concat(light, heavy)
		}
		commands := make([][]string, 100)
		for index := range commands {
			commands[index] = menu[random.IntN(len(menu))]
		}
		alone := newTimedLog(t)
		replies, entries := newTimedLog(t).sendSeries(commands)
		for index, words := range commands {
			if want := alone.send(words...); replies[index] != want {
				t.Fatalf("seed %d: command %d, %q, gave %.100q in a series, and %.100q by itself", seed, index, words, replies[index], want)
			}
		}
		if (entries == 1) != (seed == 0) {
			t.Errorf("seed %d: the commands took %d entries", seed, entries)
		}
	}
}
