package script

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"testing"

	lua "github.com/yuin/gopher-lua"

	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/model/version"
)

var update = flag.Bool("update", false, "rewrite the results in testdata/pinned.txt, which no released version may change")

// echo answers REPLY with its argument, as a reply, and any other command with its words.
func echo(words [][]byte) []byte {
	if string(words[0]) == "REPLY" {
		return words[1]
	}
	reply := resp.AppendArray(nil, len(words))
	for _, word := range words {
		reply = resp.AppendBulk(reply, word)
	}
	return reply
}

func inputOf(source string) Input {
	return Input{Source: []byte(source), Keys: [][]byte{[]byte("k")}, Arguments: [][]byte{[]byte("7"), []byte("lamp")}, Seed: 1}
}

func outcome(cache *Cache, source string) string {
	var meter Meter
	reply := cache.Run(inputOf(source), &meter, echo)
	return fmt.Sprintf("%s%.400q in %d steps and %d bytes", resultMark, reply, meter.steps, meter.bytes)
}

const resultMark = "    => "

func pinnedLines(t testing.TB) []string {
	text, err := os.ReadFile("testdata/pinned.txt")
	if err != nil {
		t.Fatal(err)
	}
	return strings.Split(strings.TrimSpace(string(text)), "\n")
}

func isScript(line string) bool {
	return line != "" && !strings.HasPrefix(line, "#") && !strings.HasPrefix(line, resultMark)
}

// Run this on each kind of processor, and after any change of Go or gopher-lua.
func TestResultsArePinned(t *testing.T) {
	pinned := pinnedLines(t)
	var cache Cache
	var fresh []string
	for index, line := range pinned {
		if strings.HasPrefix(line, resultMark) {
			continue
		}
		fresh = append(fresh, line)
		if !isScript(line) {
			continue
		}
		got := outcome(&cache, line)
		fresh = append(fresh, got)
		if !*update && got != pinned[index+1] {
			t.Errorf("%s\n%s, and pinned is\n%s", line, got, pinned[index+1])
		}
	}
	if *update {
		os.WriteFile("testdata/pinned.txt", []byte(strings.Join(fresh, "\n")+"\n"), 0o644)
	}
}

// Lanes run scripts at the same time, and share the library.
func TestNoRunLeavesAnythingForAnother(t *testing.T) {
	pinned := pinnedLines(t)
	var lanes sync.WaitGroup
	for seed := range uint64(2) {
		lanes.Go(func() {
			var cache Cache
			for _, index := range rand.New(rand.NewPCG(seed, 0)).Perm(len(pinned)) {
				if isScript(pinned[index]) && outcome(&cache, pinned[index]) != pinned[index+1] {
					t.Errorf("seed %d: the order of runs changed %s", seed, pinned[index])
				}
			}
		})
	}
	lanes.Wait()
}

func TestDamagedScriptsGiveAWellFormedReplyAndNoFault(t *testing.T) {
	var scripts [][]string
	for _, line := range pinnedLines(t) {
		if isScript(line) && !strings.Contains(line, "while") && !strings.Contains(line, "4000") {
			scripts = append(scripts, strings.Fields(strings.NewReplacer("(", " ( ", ")", " ) ", ", ", " , ").Replace(line)))
		}
	}
	random := rand.New(rand.NewPCG(1, 0))
	for range 4000 {
		words := append([]string(nil), scripts[random.IntN(len(scripts))]...)
		other := scripts[random.IntN(len(scripts))]
		odd := []string{other[random.IntN(len(other))], "nil", "-1", "0/0", "1e300", "{}", "''", "...", "math", "print"}
		words[random.IntN(len(words))] = odd[random.IntN(len(odd))]
		source := strings.Join(words, " ")
		reply := new(Cache).Run(inputOf(source), new(Meter), func([][]byte) []byte { return []byte(":1\r\n") })
		if !strings.HasSuffix(string(reply), "\r\n") || strings.Contains(string(reply), faultText) || strings.Contains(string(reply), "0xc") {
			t.Fatalf("%s\ngave %.200q", source, reply)
		}
	}
}

func TestAPanicInACommandIsNotHidden(t *testing.T) {
	defer func() {
		if cause := recover(); cause != "broken invariant" {
			t.Errorf("the panic was %v", cause)
		}
	}()
	new(Cache).Run(inputOf("return pcall(redis.call, 'GET', 'k')"), new(Meter), func([][]byte) []byte { panic("broken invariant") })
}

func TestScriptsShareTheirMeter(t *testing.T) {
	var meter Meter
	run := func() string {
		return string(new(Cache).Run(inputOf("for i = 1, 70000 do end return 1"), &meter, echo))
	}
	if first, second := run(), run(); first != ":1\r\n" || !strings.Contains(second, "steps") {
		t.Errorf("got %q and %q", first, second)
	}
}

// Replicas differ in what they have cached, and must still stop an entry at the same command.
func TestEffortDoesNotDependOnWhatIsCached(t *testing.T) {
	efforts := func(cache *Cache) (efforts [2]int) {
		cache.BeginEntry()
		for index := range efforts {
			var meter Meter
			cache.Run(inputOf("return 1"), &meter, echo)
			efforts[index] = meter.Effort()
		}
		return efforts
	}
	var cache Cache
	if cold, warm := efforts(&cache), efforts(&cache); cold != warm || cold[0] <= cold[1] {
		t.Errorf("two runs count for %v on a cold cache, and for %v on a warm one", cold, warm)
	}
}

func TestATableActsAsAMap(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		table, model, meter := makeTable(), map[lua.LValue]lua.LValue{}, new(Meter)
		for step := range 100 {
			key := []lua.LValue{lua.LNumber(random.IntN(12)), lua.LString(fmt.Sprint(random.IntN(3)))}[random.IntN(5)/4]
			if random.IntN(3) == 0 {
				table.set(meter, key, lua.LNil)
				delete(model, key)
			} else {
				table.set(meter, key, lua.LNumber(step))
				model[key] = lua.LNumber(step)
			}
			length := lua.LNumber(len(table.list))
			if model[length+1] != nil || (length > 0 && model[length] == nil) {
				t.Fatalf("seed %d: %v is no border of %v", seed, length, model)
			}
		}
		for key, value := range table.elements(meter) {
			if model[key] != value || table.get(meter, key) != value {
				t.Fatalf("seed %d: %v has %v, and not %v", seed, key, value, model[key])
			}
			delete(model, key)
			table.set(meter, key, lua.LNil) // which Lua allows in a traversal
		}
		if len(model) > 0 {
			t.Fatalf("seed %d: the traversal missed %v", seed, model)
		}
	}
}

func TestPowersAndLogarithmsAreClose(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 1000 {
		meter := new(Meter)
		x, y := math.Exp(20*random.NormFloat64()), 3*random.NormFloat64()
		for name, pair := range map[string][2]float64{
			"pow": {meter.power(x, y), math.Pow(x, y)}, "whole": {meter.power(-x, math.Round(y)), math.Pow(-x, math.Round(y))},
			"exp": {meter.exponential(y), math.Exp(y)}, "log": {meter.logarithm(x, wide(1)), math.Log(x)},
		} {
			if pair[0] != pair[1] && !(math.Abs(pair[0]/pair[1]-1) < 1e-13) {
				t.Errorf("%s of %v and %v is %v, and not %v", name, x, y, pair[0], pair[1])
			}
		}
	}
}

// BenchmarkRunaways times the pinned scripts that reach a limit. The slowest is how long one can hold a lane.
func BenchmarkRunaways(b *testing.B) {
	pinned := pinnedLines(b)
	for index, line := range pinned {
		if isScript(line) && strings.Contains(pinned[index+1], "was stopped") {
			b.Run(fmt.Sprint("line", index+1), func(b *testing.B) { benchmark(b, line) })
		}
	}
}

func BenchmarkUnlock(b *testing.B) {
	benchmark(b, "if redis.call('REPLY', '$1\\r\\n7\\r\\n') == ARGV[1] then return redis.call('REPLY', ':1\\r\\n') end return 0")
}

func benchmark(b *testing.B, source string) {
	b.ReportAllocs()
	var cache Cache
	for input := inputOf(source); b.Loop(); {
		cache.Run(input, new(Meter), echo)
	}
}

func BenchmarkCompiling(b *testing.B) {
	const size = 32 << 10
	var constants strings.Builder
	for index := range mostConstants - 10 {
		fmt.Fprintf(&constants, "x=%d ", index)
	}
	for name, source := range map[string]string{
		"assignments": "local x " + strings.Repeat("x=x ", mostNodes/3-9),
		"constants":   constants.String() + strings.Repeat("x=y ", mostNodes/3-mostConstants),
		"sums":        "local x " + strings.Repeat("x=x"+strings.Repeat("+1", 190)+" ", 2),
		"folds":       "local x " + strings.Repeat("x=1"+strings.Repeat("+1", 190)+"+x ", 2),
		"tables":      "local x " + strings.Repeat("x={{},{},{},{}}", mostNodes/8),
		"functions":   "local x " + strings.Repeat("x=function()end ", mostNodes/20),
		"brackets":    "return " + strings.Repeat("(", size/2) + "1" + strings.Repeat(")", size/2),
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				Check([]byte(source), version.Newest)
			}
		})
	}
}
