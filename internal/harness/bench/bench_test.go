package bench

import (
	"encoding/json"
	"io"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/bench/report"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/resp"
)

// small has so few keys that every one is written and read again within the run.
func small() Options {
	options := DefaultOptions()
	options.Shop.Items, options.Shop.Users = 200, 1000
	options.Rate, options.WarmUp, options.Duration, options.Settle = 10_000, 0, time.Second, 0
	options.Interval, options.Tick = 100*time.Millisecond, time.Millisecond
	return options
}

func mustRun(t *testing.T, f *fake, options Options) *report.Report {
	t.Helper()
	result, err := Run(t.Context(), f.target, options, io.Discard, io.Discard)
	if err != nil {
		t.Fatal(err)
	}
	return result.Reports[0]
}

func mustBeRight(t *testing.T, outcome *report.Report) {
	t.Helper()
	if len(outcome.Wrong) > 0 || outcome.Unaudited != "" || outcome.Answered == 0 {
		t.Errorf("a correct store got %d answers, wrong: %+v %s", outcome.Answered, outcome.Wrong, outcome.Unaudited)
	}
}

func near(t *testing.T, what string, got, want, tolerance float64) {
	t.Helper()
	if math.Abs(got-want) > tolerance {
		t.Errorf("%s is %.3f, want %.3f within %.3f", what, got, want, tolerance)
	}
}

func TestTrafficFollowsTheMix(t *testing.T) {
	f, options := startFake(t, nil), small()
	// With a user for every page, a slow machine sheds none.
	options.Shop.Items, options.Shop.Users, options.Rate, options.Duration = 2000, 15_000, 10_000, 12*time.Second
	var viewsBeforeAudit int
	viewed := map[string]bool{} // the audit reads each of these in every region
	f.meddle = func(f *fake, q query) []byte {
		if q.is("INCR", "views") {
			viewed[q.key] = true
		}
		if q.is("GET", "price") {
			viewsBeforeAudit = f.seen["EVENTUAL GET views"]
		}
		return nil
	}
	outcome := mustRun(t, f, options)
	mustBeRight(t, outcome)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	lastViews := f.seen["EVENTUAL GET views"] - viewsBeforeAudit - hlc.Regions*len(viewed) // that shoppers read after the last price
	f.seen["EVENTUAL GET views"] = viewsBeforeAudit
	f.seen["cart change"] = f.seen["CAUSAL HSET cart"] + f.seen["CAUSAL HDEL cart"]
	percents := map[string]float64{
		"EVENTUAL GET listing": 41, "EVENTUAL GET views": 12, "EVENTUAL INCR views": 5,
		"CAUSAL GET price": 9, "CAUSAL GET listing": 9, "CAUSAL HGETALL cart": 12, "CAUSAL XREVRANGE thread": 5.8,
		"cart change": 2, "CAUSAL DEL cart": 0.3, "CAUSAL SET listing": 0.5, "CAUSAL SET price": 0.5, "CAUSAL XADD thread": 0.8,
		"STRONG GET stock": 0.9, "STRONG HGETALL cart": 0.3, "STRONG INCREX stock": 0.3, "STRONG SET hold": 0.6,
	}
	// A page that was due sends all its requests, however late. The report leaves out those that follow the run's end.
	var total float64
	for kind := range percents {
		total += float64(f.seen[kind])
	}
	near(t, "the rate that was served, however late", (total-float64(outcome.Failed))/options.Duration.Seconds(), options.Rate, 0.05*options.Rate)
	near(t, "the rate that was achieved", outcome.Achieved, float64(outcome.Answered)/options.Duration.Seconds(), 1)
	if float64(outcome.Answered) > total+float64(lastViews) {
		t.Errorf("%d requests were answered, and the mix had %v", outcome.Answered, total)
	}
	for kind, percent := range percents {
		want := total * percent / 100
		near(t, kind, float64(f.seen[kind]), want, 7*math.Sqrt(want))
	}
	for region, share := range []float64{0.45, 0.35, 0.20} {
		near(t, "a region's share", float64(outcome.Rows[0].ByRegion[region].Count)/float64(outcome.Rows[0].Count), share, 0.03)
	}
	if len(outcome.Nodes) != 6 || outcome.Nodes[0].PeakResidentBytes != 1<<20 || outcome.Nodes[0].CPUSeconds == 0 {
		t.Errorf("the nodes' usage is %+v", outcome.Nodes)
	}
}

func TestOptionsChangeLevels(t *testing.T) {
	f, options := startFake(t, nil), small()
	options.Shop.StrongPercent, options.Shop.CausalAsEventual, options.Shop.Users = 10, true, 3000
	outcome := mustRun(t, f, options)
	mustBeRight(t, outcome)
	var strong int64
	for _, row := range outcome.Rows {
		if strings.HasPrefix(row.Name, "causal") {
			t.Errorf("there is a row for %s", row.Name)
		} else if row.Name == "strong read" || row.Name == "strong write" {
			strong += row.Count
		}
	}
	near(t, "the strong share", float64(strong)/float64(outcome.Answered), 0.1, 0.025)
}

func TestFaultsOfACorrectStoreAreNotWrongAnswers(t *testing.T) {
	options := small()
	options.Duration, options.Settle, options.Shop.Items = 3*time.Second, 20*time.Second, 1000
	options.Shop.FlashRate, options.Shop.FlashStock, options.Shop.HotCountRate = 500, 700, 500
	options.Shop.HotSpotPeriod, options.Shop.StrongPercent, options.Shop.WorkerRate = time.Second, 10, 2000
	outcome := mustRun(t, startFake(t, unruly()), options)
	mustBeRight(t, outcome)
	for _, class := range []command.Class{"UNKNOWN", "OVERLOADED"} {
		if !slices.ContainsFunc(outcome.Failures, func(f report.Failure) bool { return f.Error == class }) {
			t.Errorf("no %s among %+v", class, outcome.Failures)
		}
	}
	if outcome.Held {
		t.Error("the rate held in spite of the failures")
	}
}

// runCountingLies counts the writes that meddle takes over, and the reads to which it gives an untrue reply.
func runCountingLies(t *testing.T, meddle func(*fake, query) []byte, options Options) (*report.Report, int64) {
	var lies atomic.Int64
	outcome := mustRun(t, startFake(t, func(f *fake, q query) []byte {
		reply := meddle(f, q)
		if reply != nil && (q.writes() || !slices.Equal(reply, f.apply(q))) {
			lies.Add(1)
		}
		return reply
	}), options)
	return outcome, lies.Load()
}

func TestEachCheckCanFail(t *testing.T) {
	type meddler = func(*fake, query) []byte
	// on meddles with one kind of request.
	on := func(verb, kind string, meddle meddler) meddler {
		return func(f *fake, q query) []byte {
			if q.is(verb, kind) {
				return meddle(f, q)
			}
			return nil
		}
	}
	say := func(reply []byte) meddler { return func(*fake, query) []byte { return reply } }
	loadedValue := func(f *fake, q query) []byte { return bulk(f.first[q.key]) }
	count := func(f *fake, q query) int64 { count, _ := strconv.ParseInt(f.values[q.key], 10, 64); return count }
	thread := func(change func([]entry) []entry) meddler {
		return on("XREVRANGE", "thread", func(f *fake, q query) []byte { return newestFirst(change(slices.Clone(f.threads[q.key]))) })
	}
	writtenIn := map[string]string{}

	for _, each := range []struct {
		name, check string
		meddle      meddler
	}{
		{"a cut-short listing", "never written", on("GET", "listing", func(f *fake, q query) []byte { return bulk(f.values[q.key][:30]) })},
		{"another key's value", "never written", on("GET", "price", func(f *fake, q query) []byte {
			return bulk(f.values[strings.Replace(q.key, "price", "listing", 1)])
		})},
		{"a lost key", "missing", on("GET", "price", say(null))},
		{"a stale price", "went backward", on("GET", "price", func(f *fake, q query) []byte {
			if q.node%2 == 0 {
				return loadedValue(f, q)
			}
			return nil
		})},
		{"a stale listing", "price showed before", on("GET", "listing", loadedValue)},
		{"a lost cart line", "cart is not", on("HSET", "cart", say(one))},
		{"a cart that comes back", "cart is not", on("DEL", "cart", say(one))},
		{"a refused write that shows", "cart is not", on("HSET", "cart", func(f *fake, q query) []byte {
			f.apply(q)
			return resp.AppendError(nil, "NOQUORUM", "untrue")
		})},
		{"a shuffled thread", "out of order", thread(func(entries []entry) []entry { slices.Reverse(entries); return entries })},
		{"a reply without its question", "out of order", thread(func(entries []entry) []entry {
			if len(entries) > 3 {
				return slices.Delete(entries, 2, 3)
			}
			return entries
		})},
		{"a reply with an early id", "out of order", on("XADD", "thread", func(f *fake, q query) []byte { f.apply(q); return bulk("1-0") })},
		{"a token ignored abroad", "token includes", func(f *fake, q query) []byte {
			if q.verb == "XADD" {
				writtenIn[q.key] = q.region
			} else if origin := writtenIn[q.key]; origin != "" && origin != q.region {
				return newestFirst(f.threads[q.key][:len(f.threads[q.key])-1])
			}
			return nil
		}},
		{"stock below zero", "oversold", on("INCREX", "stock", func(f *fake, q query) []byte {
			f.values[q.key] = strconv.FormatInt(count(f, q)-1, 10)
			return integers(count(f, q), -1)
		})},
		{"one unit sold twice", "oversold", on("INCREX", "stock", func(f *fake, q query) []byte { return integers(count(f, q)-1, -1) })},
		{"a stale stock read", "oversold", func(f *fake, q query) []byte {
			if q.level == "STRONG" {
				return on("GET", "stock", loadedValue)(f, q)
			}
			return nil
		}},
		{"a refused hold", "condition", on("SET", "hold", say(null))},
		{"an ignored condition", "condition", on("SET", "hold", say(ok))},
		{"a view counted twice", "more than was ever added", on("INCR", "views", func(f *fake, q query) []byte { f.apply(q); return f.apply(q) })},
		{"a lost view", "books", on("INCR", "views", say(one))},
		{"a region that never converges", "books", on("GET", "stock", func(f *fake, q query) []byte {
			if q.level == "EVENTUAL" && q.region == "ap" {
				return loadedValue(f, q)
			}
			return nil
		})},
	} {
		t.Run(each.name, func(t *testing.T) {
			t.Parallel()
			options := small()
			options.Shop.Users, options.Shop.Zipf, options.Shop.FlashRate, options.Shop.FlashStock = 100, 1.5, 100, 10
			if err := options.Shop.Mix.Set("listing=5,views=2,edit=6,checkout=9,stock=3,message=3,cart-clear=2"); err != nil {
				t.Fatal(err)
			}
			outcome, lies := runCountingLies(t, each.meddle, options)
			// Some lies need a user to come back. A busy machine sheds most pages, so it gets the same ones more slowly.
			for (outcome.Answered < 3000 || lies < 20) && options.Duration < 30*time.Second {
				options.Rate /= 2
				options.Duration *= 2
				outcome, lies = runCountingLies(t, each.meddle, options)
			}
			t.Logf("%d lies among %d answers", lies, outcome.Answered)
			caught := slices.ContainsFunc(outcome.Wrong, func(w report.Wrong) bool { return strings.Contains(w.Check, each.check) })
			if !caught || outcome.Held {
				t.Errorf("want %q among the wrong answers, got %+v", each.check, outcome.Wrong)
			}
		})
	}
}

// A closed loop would send only a few requests into a stall, and so hide it.
func TestAStallCountsAgainstAllThatWasDue(t *testing.T) {
	var once sync.Once
	options := small()
	options.Shop.Users = 5000
	outcome := mustRun(t, startFake(t, func(*fake, query) []byte {
		once.Do(func() { time.Sleep(800 * time.Millisecond) })
		return nil
	}), options)
	if reads := outcome.Rows[0]; reads.P99 < 400 || outcome.Held {
		t.Errorf("the stall left %+v, held: %v", reads, outcome.Held)
	}
}

func TestVisibilityIsTimed(t *testing.T) {
	const delay = 300 * time.Millisecond
	written := map[string]time.Time{}
	outcome := mustRun(t, startFake(t, func(_ *fake, q query) []byte {
		if q.is("SET", "probe") {
			written[q.key] = time.Now()
		} else if q.is("GET", "probe") && time.Since(written[q.key]) < delay {
			return null
		}
		return nil
	}), small())
	if last := outcome.Rows[len(outcome.Rows)-1]; last.Name != report.Visibility.String() || last.P50 < 300 {
		t.Errorf("writes that take %v to show gave %+v", delay, last)
	}
}

func TestRoutingByShardFallsBackWhenTheOwnerDies(t *testing.T) {
	options := small()
	options.RouteByShard, options.Shop.Users = true, 3000
	var strays int
	f := startFake(t, func(f *fake, q query) []byte {
		if q.node == 1 && f.byNode[1] == 500 {
			strays = f.byNode[0]
			f.kill(1)
		}
		return nil
	})
	outcome := mustRun(t, f, options)
	mustBeRight(t, outcome)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if strays > 0 || f.byNode[2]+f.byNode[4] > 0 || f.byNode[0] == 0 {
		t.Errorf("requests by node: %v, and %d to node 0 before node 1 died", f.byNode, strays)
	}
	for _, failure := range outcome.Failures {
		if failure.Region != "us" || failure.Error != "DISCONNECTED" {
			t.Errorf("a dead node caused %+v", failure)
		}
	}
}

func TestGeneratorsShareUsedData(t *testing.T) {
	f, options := startFake(t, nil), small()
	options.Shop.FlashRate, options.Shop.HotCountRate = 200, 200
	mustBeRight(t, mustRun(t, f, options))
	if _, err := Run(t.Context(), f.target, options, io.Discard, io.Discard); err == nil {
		t.Error("a seed was loaded twice")
	}

	options.SkipLoad, options.Shop.Generators, options.StartAt = true, 2, time.Now().Add(4*time.Second)
	saved := make([][]byte, 2)
	var running sync.WaitGroup
	for index := range saved {
		options := options
		options.Shop.Generator = index
		running.Go(func() {
			result, err := Run(t.Context(), f.target, options, io.Discard, io.Discard)
			if err != nil {
				t.Error(err)
			}
			saved[index], _ = json.Marshal(result)
		})
	}
	running.Wait()
	var answered int64
	merge := func() *report.Report {
		parts := make([]*Result, len(saved))
		answered = 0
		for index := range parts {
			if err := json.Unmarshal(saved[index], &parts[index]); err != nil || parts[index] == nil {
				t.Fatal(err)
			}
			answered += parts[index].Reports[0].Answered
		}
		if _, err := Merge(t.Context(), f.target, []*Result{parts[0], parts[0]}, io.Discard); err == nil {
			t.Error("one generator was merged with itself")
		}
		result, err := Merge(t.Context(), f.target, parts, io.Discard)
		if err != nil {
			t.Fatal(err)
		}
		return result.Reports[0]
	}
	merged := merge()
	mustBeRight(t, merged)
	if merged.Answered != answered {
		t.Errorf("the parts answered %d and the whole %d", answered, merged.Answered)
	}

	f.mutex.Lock()
	f.apply(query{verb: "INCR", key: "views:0:200"})
	f.mutex.Unlock()
	if wrong := merge().Wrong; wrong.Total() != 1 {
		t.Errorf("a hot count that is off by one gave %+v", wrong)
	}
}

func TestGeneratorsShareTheLoading(t *testing.T) {
	f, options := startFake(t, nil), small()
	options.Shop.Items = 301
	var running sync.WaitGroup
	for index, shares := range [][hlc.Regions]float64{{1, 0, 0}, {0, 1, 1}, {1, 1, 1}} {
		options := options
		options.LoadOnly, options.Shop.Generators, options.Shop.Generator, options.Shop.Shares = true, 3, index, shares
		running.Go(func() {
			if _, err := Run(t.Context(), f.target, options, io.Discard, io.Discard); err != nil {
				t.Error(err)
			}
		})
	}
	running.Wait()
	options.SkipLoad, options.Shop.Zipf = true, 0 // so that a key which nobody loaded is read, and found missing
	mustBeRight(t, mustRun(t, f, options))
}

func TestSearchClosesInFromEitherSide(t *testing.T) {
	for _, ceiling := range []float64{0, 3000, 20_000, 412_000} {
		var bounds search
		for rate := 20_000.0; rate > 0; {
			rate = bounds.next(rate, rate <= ceiling)
		}
		if bounds.held > ceiling || bounds.held < ceiling/1.05 {
			t.Errorf("found %v for a ceiling of %v", bounds.held, ceiling)
		}
	}
}

func TestProcessFiguresMatchOurOwn(t *testing.T) {
	for ownCPU() < 200*time.Millisecond {
	}
	found, err := readProcess(os.Getpid())
	if os.IsNotExist(err) {
		t.Skip("this system has no /proc")
	}
	near(t, "CPU seconds", found.cpuSeconds, ownCPU().Seconds(), 0.1)
	if found.residentBytes < 1<<20 || found.residentBytes > 8<<30 {
		t.Errorf("%d bytes are resident", found.residentBytes)
	}
}
