package interop

import (
	"bufio"
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/core/script"
	"github.com/quayside/tidemark/internal/model/resp"
)

// luaFrame notes whatever its statements show, and returns that. It hides only the sign of zero and of NaN, and the
// wording of the interpreter's own errors. Lua leaves the length of a list with holes open, so t never has any.
const luaFrame = `local out = {}
local function show(...)
  out[#out+1] = select('#', ...)
  for i = 1, select('#', ...) do
    local v = select(i, ...)
    if v ~= v then v = 'nan' elseif v == 0 then v = '0' elseif type(v) == 'number' then v = string.format('%%.17g', v) end
    out[#out+1] = (type(v) == 'table' or type(v) == 'function') and type(v) or tostring(v)
  end
end
local function try(f, ...)
  local r = {pcall(f, ...)}
  if r[1] then show(r[2], r[3], r[4], r[5]) else show('failed') end
end
local function many(...) return ... end
local a, b, c, s, u, x, y = 3, -2.5, 10, 'Hello, (big) world', '12', nil, false
local t, m, fs = {5, 3, 8}, {k = 1, [2.5] = 'h', [1000000] = 7}, {}
local function bump(by) a = a + (by or 1) return a end
function m.get(self, k) return self[k] end
%s
for _, f in ipairs(fs) do show(f()) end
show(a, b, c, s, u, x, y, table.concat(t, ','), m.k, m.j)
return out`

var luaGrammar = grammar{
	"<program>": {"<do> <do> <do> <do> <do> <do>"},
	"<do>": {
		"<plain>", "<plain>", "<plain>", "<plain>", "<plain>", "<plain>", "<plain>", "<plain>", "<plain>", "<plain>",
		"if <any> then <do> <plain> elseif <test> then <plain> else <do> end", "if <test> then <do> end",
		"for i = <small> , <small> do local z = i * 2 fs[#fs+1] = function() z = z + 1 return z, i end <do> <leave> end",
		"for i = 3 , '1' , -0.75 do show(i) <plain> <leave> end", "for i , v in ipairs({ 1 , <any> , 3 }) do show(i, v) <do> <leave> end",
		"do local n = 0 while n < 3 do n = n + 1 local z = n fs[#fs+1] = function() return z end <do> <leave> end end",
		"do local n = 0 repeat n = n + 1 local z = n fs[#fs+1] = function() return z end <do> <leave> until z > 2 or <test> end",
		"for i = 1 , 2 do do local z = i fs[#fs+1] = function() return z end <leave> end local w = 77 show(w) end",
		"do local a , b , z = <n> , <n> <do> show(a, b, z) end", "do local p , q , r = <list> show(p, q, r) end",
		"do local a = a local s = s .. 'x' <do> end", "do local bump = function() return bump(2) end show(bump()) end",
		"show(pcall(function() <do> local z = <n> fs[#fs+1] = function() z = z + 1 return z end error('stop', 0) end))",
		"show(xpcall(function() <do> error({ 1 }) end, function(e) return e[1] end))",
		"show((function(p, ...) local l = { ... } <do> return p, l[1], ... end)( <list> ))",
		"do local function f(n) if n < 1 then return <list> end return f(n - 1) end show(f(3)) end",
		"do local junk = { 1 , 2 , 3 , 4 } for k , v in next , { 5 , 6 } do show(k, v) <leave> end end",
		"do local n , z = 0 while true do local w show(w) w = 1 n = n + 1 if n > 1 then break end end end",
		"do local n = 0 while nil or n < 2 do if false then end n = n + 1 <plain> end end", "repeat do break end until false",
		"do local p = <any> local q show(p, q) end", "do local p = x and nil local q , r show(p, q, r) end", "if <any> then else <do> end",
		"do local o = { n = { } } function o.n:add(p, ...) self.v = ( self.v or 0 ) + select('#', ...) return self , p end show(o.n:add( <list> ):add(1, 2).v) end",
		"do local f function f(...) local p , q = ... return (...) , q end show(f( <list> )) show((f())) end",
		"do local l = { <many> <many> <many> <fields> } show(l[1], l[24], l[25], l[26], l[31], l[32], l.p) end",
		"show( <chain> <chain> <chain> <chain> <chain> <text> )", "show(type'x', type{ }, #'abc', - - 2, not not x, 2 ^ 3 ^ 2, -2 ^ 2, 1 .. 2)",
		"do local p = 1 local function g() local function h() p = p + 1 return p end return h end fs[#fs+1] = g() p = p * 10 end",
		"do local function gen(n) return function(_, i) if ( i or 0 ) < n then return ( i or 0 ) + 1 , <any> , 3 , 4 end end end " +
			"for i , v , w , z , none in gen(2) do show(i, v, w, z, none) <do> <leave> end end",
		"for i = 1 , 3 do local j = i i = 10 fs[#fs+1] = function() return i , j end if j == 1 then elseif j == 2 then <do> else break end end",
		"do local p , q = <any> , <any> p , q = q , p local r = p show(p == q, r, p and q, p or q, not p or q and r) end",
		"show((function() if <any> then return elseif <any> then return <list> end <plain> end)())",
		"do local z = 0 repeat local done = z > 1 z = z + 1 <do> until done end", "while false do <do> end",
		"do local l = { { } } l[1].v , l[1] , l.w = 1 , 2 show(l[1], l.w) end", "m[ <test> ] = <any> show(m[true], m[false])",
		"if <test> and <any> or <test> then <plain> end", "if not ( <any> or <test> ) then <plain> end",
		"do local n = 0 for k , v in pairs({ <fields> }) do n = n + 1 end show(n) end",
		"do local l = { 1 , 2 , 3 , p = 4 } for k in pairs(l) do l[k] = nil end show(next(l)) end",
	},
	"<many>":  {"1 , 2 , <any> , 4 , 5 , 6 , 7 , 8 , 9 , 10 ,", "1 , 2 , 3 , p = <any> , 4 , 5 , nil , 7 , many(8, 0) , 9 , 10 ;"},
	"<chain>": {"'a' .. 1 .. u .. many('b', 'c') .. <text> .. 2 .."},
	"<leave>": {"", "", "if <test> then break end", "if a then break end"},
	"<plain>": {
		"show( <list> )", "show( <list> )", "show( <any> )", "show( <n> )", "show( <text> )", "<call>", "<call>", "<call>", "<call>",
		"a = <n>", "b = <n>", "c = <n>", "x = <any>", "y = <any>", "s = ( <text> ):sub(1, 40)", "a , b = b , a", "a , b , c = c , <n> , a",
		"x , y = <list>", "x , y = y , x , bump()", "m.k , m.j = <any> , m.k", "t[1] , t[#t] = t[#t] , t[1]", "a , m[a] = 4 , 5 show(m[4])",
		"x = x and y or x", "y = not y and <any>", "x = { x } show(x[1])", "t[#t+1] = <small>", "table.insert(t, 1, <small> )",
		"table.insert(t, <small> )", "if #t > 1 then show(table.remove(t, 1)) end", "if #t > 1 then show(table.remove(t)) end",
		"table.sort(t)", "table.sort(t, function(p, q) return p > q end)", "show(unpack(t, <small> , <small> ))",
		"do local l = { <fields> } show(l[1], l[2], l[3], l[4], l.p) end",
		"math.randomseed( <small> ) show(math.random(), math.random(10), math.random(-5, 500))",
	},
	"<fields>": {"", "<list>", "p = <any> , <list>", "<any> , p = many(1, 2)", "[4] = 1 , <any> , <any>", "many(1, 2) , many(3, 4)"},
	"<list>":   {"<any>", "<any> , <any>", "many( <any> , <any> )", "<any> , many()", "(many( <any> , 2 ))", "many(1, 2) , <any>"},
	"<any>": {
		"<n>", "<n>", "<text>", "<text>", "<test>", "<test>", "nil", "x", "y", "x", "y", "m.j", "m:get('k')", "t", "t[ <small> ]",
		"( <any> and <any> )", "( <any> or <any> )", "( <test> and <any> or <any> )", "type( <any> )",
	},
	"<test>": {
		"true", "false", "<n> < <n>", "<n> >= <n>", "<text> <= <text>", "( <any> ) == ( <any> )", "( <any> ) ~= ( <any> )", "not ( <any> )", "not x",
	},
	"<small>": {"0", "1", "1", "2", "3", "4", "-1", "-3"},
	"<n>": {
		"<number>", "<number>", "<number>", "a", "b", "c", "a", "b", "#t", "#s", "( u + 0 )", "( <n> + <n> )", "( <n> - <n> )", "<n> * <n>",
		"( <n> / <number> )", "( <n> % <number> )", "- <n>", "math.floor( <n> )", "math.ceil( <n> )", "math.abs( <n> )",
		"math.max( <n> , 1 )", "math.min(2, <n> )", "( <whole> ^ <small> )",
	},
	"<number>": {"1", "2", "7", "010", "0x1F", "0.1", ".5", "3.", "1e3", "2.5e-7", "1e15", "123456789012345678", "1e308", "255"},
	"<whole>":  {"2", "10", "3", "(-7)", "1.5"},
	"<text>": {
		"s", "s", "u", "''", "'a'", "'a\\0b\\n\\200'", "\"x=1, y=22; z = [[q]]\"", "[[ aaa.b-c ]]", "( <text> .. <text> )", "( <text> .. <number> .. <text> )",
		"tostring( <number> / <number> )", "s:upper()", "( <text> ):lower()", "( <text> ):sub( <small> , <small> )", "( <text> ):rep( <small> )",
		"( <text> ):reverse()",
	},
	"<call>": {
		"try(string.find, <text> , <pattern> )", "try(string.find, <text> , <pattern> , <small> , y)", "try(string.match, <text> , <pattern> )",
		"try(string.match, <text> , <pattern> , <small> )", "try(string.gsub, <text> , <pattern> , <replacement> )",
		"try(string.gsub, <text> , <pattern> , <replacement> , <small> )",
		"try(function() for p , q in string.gmatch( <text> , <pattern> ) do show(p, q) end end)",
		"try(string.format, <integer-format> , <small> * 1234.5 + 0.25 )", "try(string.format, <float-format> , <number> / <whole> )",
		"try(string.format, '%5s|%-5s|%.2s|%q|%%', u, 1.5, u, <text> )", "try(string.byte, <text> , <small> , <small> )",
		"try(string.char, 65, <small> )", "try(tonumber, <numeral> )", "try(tonumber, 'ff', 16)", "try(tonumber, '102', 2)",
		"try(function() return <numeral> + 1 end)", "try(function() return x.k end)", "try(function() return x < y end)",
		"try(function() return #x end)", "try(function() return ( x .. 'a' ):len() > 0 end)", "try(function() x() end)", "try(function() m[x] = m[x] end)",
		"try(function() return nothing end)", "try(function() leak = 1 end)", "try(function() math.floor = 1 end)", "try(assert, <any> , 'no')",
		"try(select, <small> , <list> )", "try(table.concat, t, <text> , <small> , <small> )", "try(table.maxn, { [7] = 1 , 2 })",
		"try(math.fmod, <n> , <number> )", "try(math.modf, <n> )", "try(math.sqrt, <number> )", "try(redis.sha1hex, <text> )",
		"try(string.format, '%.14g %.14g %.14g %.14g', <number> ^ ( 1 / <whole> ), math.exp( <whole> ), math.log( <number> ), math.log10( <number> ))",
		"try(bit.band, <small> * 77777, 0xff0f)", "try(bit.bxor, <small> , 2^31, 5)", "try(bit.lshift, <small> , 31)", "try(bit.rshift, <small> , <small> )",
		"try(bit.arshift, <small> , 2)", "try(bit.ror, 9, <small> )", "try(bit.tohex, <small> * 999, <small> )", "try(bit.tobit, 2^32 + <whole> )",
		"try(cjson.encode, <json> )", "try(function() return cjson.encode(cjson.decode(cjson.encode( <json> ))) end)",
		"try(function() return cjson.encode(cjson.decode( <document> )) end)",
	},
	"<pattern>": {"<piece>", "<piece> .. <piece>", "<piece> .. <piece> .. <piece>", "'^' .. <piece> .. <piece>", "<piece> .. '$'"},
	"<piece>": {
		"'l'", "'o'", "'.'", "'.-'", "'.*'", "'%a+'", "'(%w+)'", "'%s*'", "'(%d?)'", "'[%a,]'", "'([^a-l]+)'", "'[]%-]?'", "'()'", "'%b()'", "'%f[%w]'",
		"'%p'", "'%U'", "'(.)%1'", "'%z'", "'a-'", "'((%l)(.))'", "'='", "'%x*'", "'%c'", "'%.'", "''",
	},
	"<replacement>":    {"'<%0>'", "'%1'", "'%%-%2'", "''", "7", "{ l = 'L' , o = false , Hello = 1 }", "function(p, q) return q end", "string.upper"},
	"<integer-format>": {"'%d'", "'%5d'", "'%-7i|'", "'%07d'", "'%+d'", "'%.6d'", "'%x'", "'%#X'", "'%o'", "'%u'", "'%100d'", "'%y'"},
	"<float-format>":   {"'%f'", "'%.0f'", "'%.3f'", "'%010.2f'", "'%e'", "'%+.1E'", "'%g'", "'%.14g'", "'%.0g'", "'%12G'", "'%.20g'", "'%s'"},
	"<numeral>":        {"'010'", "' 5 '", "'0x10'", "'1e2'", "'1_0'", "''", "'5a'", "'-.5'", "'0b1'", "'1e'", "'1e999'", "'inf'", "'+3'", "u", "nil", "'- 1'"},
	"<json>":           {"<number>", "<text>", "true", "nil", "{}", "cjson.null", "{ <json> , 1 }", "{ k = <json> }", "{ [3] = 1 }", "{ [50] = 1 }", "{ [0.5] = 1 }", "show"},
	"<document>": {
		"'[1, 2.5e1, -3, null, [true]]'", "[[ {\"a\" : \"\\u00e9\\ud83d\\ude00\\n\\/\"} ]]", "[[\"\\ud83d\"]]", "[[\"\\x\"]]", "'[1,]'", "'{\"a\":1,}'", "'[1] x'",
		"''", "'nul'", "'{1:2}'", "'[]'", "'\"open'",
	},
}

// Random programs must give what they do in a real Redis. LUA_PROGRAMS says how many, and LUA_SEED where to start.
func TestLuaMatchesARealServer(t *testing.T) {
	t.Parallel()
	programs, _ := strconv.ParseUint(cmp.Or(os.Getenv("LUA_PROGRAMS"), "1000"), 10, 64)
	first, _ := strconv.ParseUint(os.Getenv("LUA_SEED"), 10, 64)
	socket, err := net.Dial("unix", startReferenceServer(t))
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	replies := bufio.NewReader(socket)
	failures, completed := 0, uint64(0)
	for seed := first; seed < first+programs && failures < 5; seed++ {
		body := luaGrammar.draw(rand.New(rand.NewPCG(seed, 0)), "<program>")
		source := fmt.Sprintf(luaFrame, crowding(seed)+body)
		socket.Write(resp.AppendCommand(resp.AppendCommand(nil, "SCRIPT", "FLUSH"), "EVAL", source, "0"))
		readExactly(replies)
		want := readExactly(replies)
		reply := new(script.Cache).Run(script.Input{Source: []byte(source)}, new(script.Meter), nil)
		got := readExactly(bufio.NewReader(bytes.NewReader(reply)))
		switch {
		case got == want:
			completed++
		case got[0] != '-' || want[0] != '-':
			failures++
			t.Errorf("seed %d: %s\n%s", seed, body, firstDifference(got, want))
		}
	}
	if failures == 0 && completed < programs*3/4 {
		t.Errorf("only %d of %d programs ran to their end", completed, programs)
	}
}

// crowding gives some programs many locals or constants, since an instruction can name only the first 256 of those directly.
func crowding(seed uint64) string {
	var text strings.Builder
	switch seed % 4 {
	case 1:
		for number := range 215 + seed/4%40 {
			fmt.Fprintf(&text, "x = %d.25 ", number)
		}
	case 2:
		for number := range seed / 4 % 90 {
			fmt.Fprintf(&text, "local v%d ", number)
		}
	}
	return text.String()
}

func firstDifference(got, want string) string {
	ours, theirs := strings.Split(got, "\n"), strings.Split(want, "\n")
	same := min(1, len(ours)-1, len(theirs)-1)
	for same < min(len(ours), len(theirs)) && ours[same] == theirs[same] {
		same++
	}
	around := func(lines []string) []string { return lines[max(0, same-3):min(len(lines), same+5)] }
	return fmt.Sprintf("value %d is among %q, and in the real server %q", same, around(ours), around(theirs))
}
