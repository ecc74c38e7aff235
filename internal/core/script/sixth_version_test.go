package script

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/model/version"
)

func replyAndCost(cache *Cache, source string, active version.Number) (reply, cost string) {
	input, meter := inputOf(source), Meter{}
	input.Version = active
	reply = string(cache.Run(input, &meter, echo))
	return reply, fmt.Sprint(meter.steps, meter.bytes)
}

// Each reply is that of Redis 7.0, unless it is an error. A log of version 5 must go on giving another.
func TestWhatTheSixthVersionMends(t *testing.T) {
	var cache Cache
	for source, want := range map[string]string{
		"return {double = 3.5}":                                              "$3 3.5",
		"return {big_number = '123'}":                                        "$3 123",
		"return {verbatim_string = {format = 'txt', string = 'a'}}":          "$1 a",
		"return {map = {a = 1}}":                                             "*2 $1 a :1",
		"return {set = {a = true}}":                                          "*1 $1 a",
		"return {'b', [1] = 'a'}":                                            "*1 $1 b",
		"return ({" + strings.Repeat("0, ", 51) + "[50] = 1, [51] = 2})[51]": ":0",
		"--[= a heading =]\nreturn '--[=' .. [=[--]=] --[[ ' ]] .. 1":        "$7 --[=--1",
		"return\f1\v":   ":1",
		`return '\256'`: "-ERR Error compiling script: user_script:1: escape sequence too large",
		"return tostring(cjson.decode('[Infinity]')[1])": "$3 inf",
		"return cjson.decode('0x10')":                    ":16",
		"local function f(...) return select('#', ...) end return f(string.rep('x', 7000):byte(1, -1))":        ":7000",
		"redis.set_repl(redis.REPL_ALL) return 1":                                                              ":1",
		"math.randomseed(2^32 + 5) local a = math.random(1e6) math.randomseed(5) return a == math.random(1e6)": ":1",
		"return (pcall(math.random, 2^40))":                                                                    "$-1",
		"return {err = '\u00a0MOVED 1 a:1'}":                                                                   "-ERR the script says: \u00a0MOVED 1 a:1",
	} {
		for _, active := range []version.Number{version.Fifth, version.Sixth} {
			reply, _ := replyAndCost(&cache, source, active)
			if got := strings.TrimSpace(strings.ReplaceAll(reply, "\r\n", " ")); (got == want) != (active == version.Sixth) {
				t.Errorf("in version %d, %q gave %q", active, source, got)
			}
		}
	}
}

func TestTheSixthVersionChangesFewPinnedResults(t *testing.T) {
	mended := []string{"ipairs({redis, math", "return f(1, ...)"} // the first lists the library, and the second fills the stack
	var fifth, sixth Cache
	for _, source := range pinnedLines(t) {
		if !isScript(source) {
			continue
		}
		oldReply, oldCost := replyAndCost(&fifth, source, version.Fifth)
		reply, cost := replyAndCost(&sixth, source, version.Sixth)
		excused := false
		for _, part := range mended {
			excused = excused || strings.Contains(source, part)
		}
		if (reply != oldReply || cost != oldCost) && !excused {
			t.Errorf("%s gave %.100q at a cost of %s, and now gives %.100q at %s", source, oldReply, oldCost, reply, cost)
		}
	}
}
