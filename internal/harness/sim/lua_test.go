package sim

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/verify/history"
	"github.com/quayside/tidemark/internal/harness/verify/traffic"
	"github.com/quayside/tidemark/internal/model/command"
)

// evalOf returns a Lua script whose one key is k. Its reply is in an array, as that of any transaction's step.
func evalOf(source string, arguments ...string) command.Request {
	request := parse(command.Strong, slices.Concat([]string{"EVAL", source, "1", "k"}, arguments)...)
	request.Timeout = 5 * time.Second
	return request
}

// Each region evaluates the script for itself, so a repeat there gives what its own replicas found.
func TestLuaDrawsTheSameTimeAndNumbersEverywhere(t *testing.T) {
	stageTransactions(t, nil, func(s scene) {
		request := evalOf(`local drawn = table.concat(redis.call('TIME'), '.') .. '/' .. math.random(1e9)
			redis.call('SET', KEYS[1], drawn) return drawn`)
		var draws []string
		for round := range 3 {
			request.Once = fmt.Append(nil, round)
			first := printed(s.in(ap)[0].Call(&request))
			for _, machine := range s.Machines {
				s.transact(machine, request, first)
			}
			s.settlesOn("GET k", strings.Trim(first, "[]"))
			_, number, _ := strings.Cut(first, "/")
			s.expect(!slices.Contains(draws, number), "%s was drawn twice", number)
			draws = append(draws, number)
		}
		s.transact(s.in(us)[0], evalOf(`local now = redis.call('TIME')
			redis.call('PEXPIREAT', KEYS[1], now[1] * 1000 + math.floor(now[2] / 1000) + 50000)
			return math.floor(redis.call('PTTL', KEYS[1]) / 10 + 0.5)`), "[5000]")
	})
}

func TestLuaReachesOnlyWhatItHasDeclared(t *testing.T) {
	stageTransactions(t, nil, func(s scene) {
		machine := s.in(us)[0]
		s.tell(machine, command.Strong, "SET k 1", "SET {k}other 2")
		for _, call := range []string{"'GET', '{k}other'", "'DEL', 'k', '{k}other'", "'MGET', 'k', 'far'", "'MSET', 'k', 5, '{k}other', 5"} {
			s.transact(machine, evalOf("return redis.call("+call+")"), "[ERR a script may use only the keys in KEYS")
		}
		for _, call := range []string{"'SCAN', 0", "'GETWATCH', 'k'", "'EVAL', 'return 1', 0", "'ATOMIC', 2, 'GET', 'k'", "'TIDEMARK', 'x'"} {
			s.transact(machine, evalOf("return redis.call("+call+")"), "[ERR Unknown Redis command")
		}
		reading := parse(command.Strong, "EVAL_RO", "return {redis.call('GET', 'k'), redis.pcall('DEL', 'k')}", "1", "k")
		s.transact(machine, reading, "[[1 ERR Write commands are not allowed")
		s.transact(machine, evalOf("return {err = 'NOQUORUM so try again'}"), "[ERR the script says: NOQUORUM")
		s.settlesOn("GET k", "1")
		s.settlesOn("GET {k}other", "2")
	})
}

// As TestNoKeyExpiresInsideATransaction, but the log cannot see beforehand how many stamps each will take.
func TestNoKeyExpiresInsideLua(t *testing.T) {
	stageTransactions(t, nil, func(s scene) {
		answered := 0
		s.Together(18, func(client int) {
			for range 4 {
				s.Sleep(s.Between(0, 30*time.Millisecond))
				request := evalOf("local first = redis.call('INCR', 'k') for i = 1, 989 do redis.call('INCR', 'k') end return redis.call('GET', 'k') - first")
				if client%3 == 0 {
					request = parse(command.Strong, "SET", "k", "0", "PX", strconv.Itoa(1+s.Random.IntN(5)))
				}
				if response := s.Machines[client%9].Call(&request); response.Error == nil && client%3 != 0 {
					answered++
					s.expect(printed(response) == "[989]", "the script counts %s", printed(response))
				}
			}
		})
		s.expect(answered > 20, "only %d were answered", answered)
	})
}

func TestLuaStopsAtItsLimitsAndKeepsItsWrites(t *testing.T) {
	stageTransactions(t, nil, func(s scene) {
		machine := s.in(eu)[0]
		runaway := evalOf("redis.call('INCR', 'k') while true do end")
		runaway.Once = []byte("id")
		s.transact(machine, runaway, "[ERR the script was stopped")
		s.transact(s.in(ap)[0], runaway, "[ERR the script was stopped")
		s.settlesOn("GET k", "1")
		s.transact(machine, evalOf("while true do redis.call('INCR', 'k') end"), "[ERR this command was not run")
		s.settlesOn("GET k", "1001")

		s.transact(machine, evalOf("redis.call('DEL', 'k') for i = 1, 14 do redis.call('HSET', 'k', i, ('v'):rep(1e6)) end"),
			"[ERR this command was not run, since a script may write only")
		s.transact(machine, transactionOf("", "HLEN k"), "[2]")

		// What follows a script in its transaction is held to the same limits, since no forecast could know the key.
		fill := []string{"EVAL", "redis.call('DEL', 'k') for i = 1, 3 do redis.call('HSET', 'k', i, ('v'):rep(2^20)) end", "1", "k",
			strings.Repeat("allowance", 1<<17)}
		steps := append([][]string{fill}, slices.Repeat([][]string{{"HKEYS", "k"}}, 30)...)
		request := parse(command.Strong, traffic.Atomic(steps...)...)
		reply, _ := history.ParseReply(string(machine.Call(&request).Reply))
		s.expect(len(reply.Items) == 31 && len(reply.Items[20].Items) == 3 && reply.Items[30].Kind == '-', "the reply is %v", reply)
	})
}

// An entry runs one such script and puts off the rest, so that no event is long. Each must still run exactly once.
func TestSlowLuaTakesAnEntryOfItsOwn(t *testing.T) {
	stageTransactions(t, nil, func(s scene) {
		var times []string
		s.Together(4, func(int) {
			request := evalOf("redis.call('INCR', 'k') local s = ('x'):rep(15e6) for i = 1, 2e4 do end return table.concat(redis.call('TIME'))")
			times = append(times, printed(s.in(eu)[0].Call(&request)))
		})
		s.expect(len(slices.Compact(slices.Sorted(slices.Values(times)))) == 4, "they ran at %v", times)
		s.settlesOn("GET k", "4")
	})
}

// No tombstone is collected while a region is cut off. A script must then be refused whole, and not half way.
func TestLuaBeginsOnlyIfTombstonesLeaveItRoom(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		machine := s.in(eu)[0]
		heal := s.Network.Sever(s.in(ap), s.except(s.in(ap)))
		const churn = `local fields = {}
			for i = 1, 500 do fields[i] = ('f'):rep(1000) .. ARGV[1] .. '.' .. i end
			redis.call('HINCRBY', 'k', 'begun', 1)
			for _, field in ipairs(fields) do redis.call('HSET', 'k', field, 1) end
			redis.call('HDEL', 'k', unpack(fields, 1, 490))
			return redis.call('HINCRBY', 'k', 'ended', 1)`
		rounds, got := 0, ""
		for ; rounds < 200; rounds++ {
			request := evalOf(churn, strconv.Itoa(rounds))
			if got = printed(machine.Call(&request)); got != fmt.Sprintf("[%d]", rounds+1) {
				break
			}
		}
		s.expect(strings.HasPrefix(got, "OVERLOADED this key has too many"), "after %d rounds the script gives %s", rounds, got)
		s.transact(machine, transactionOf("", "HMGET k begun ended"), fmt.Sprintf("[[%d %d]]", rounds, rounds))
		heal()
	})
}

// A ration is a quarter of the time, and each of these scripts counts for 8 ms. If they all have one source, they are
// known for slow, and so hold up no quick one.
func TestAFloodOfSlowLuaIsRationed(t *testing.T) {
	const slow, flood = "local s = ('x'):rep(8e6) return 1 -- ", time.Second
	stageWith(t, 1, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		machine := s.in(eu)[0]
		for _, varied := range []bool{false, true} {
			s.transact(machine, evalOf(slow), "[1]")
			ran, slowest, end := 0, time.Duration(0), s.Now()+flood
			s.Together(12, func(client int) {
				for s.Now() < end {
					request, began := evalOf(slow), s.Now()
					if client == 0 {
						request = evalOf("return 2")
					} else if varied {
						request = evalOf(fmt.Sprint(slow, client, began))
					}
					switch printed(machine.Call(&request)) {
					case "[1]":
						ran++
					case "[2]":
						slowest = max(slowest, s.Now()-began)
					}
				}
			})
			s.expect(10 < ran && ran < 70, "%d slow scripts ran, with varied sources: %v", ran, varied)
			s.expect(varied || slowest < 70*time.Millisecond, "a quick script took %v", slowest)
			s.Sleep(time.Second)
		}
	})
}
