package clients

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/slot"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/security/token"
)

func routesByShard(t *testing.T, d *driver) {
	r := startRegion(t, succeed)
	r.setHolders([]int{0}, []int{1}, []int{2}, []int{0})
	s := r.connect(t, d).session()
	for number := range 10 {
		for _, pattern := range []string{"key%d", "clé-%d", "a{%d}b{c}", "{}%d", "}{%d"} {
			s.call(causal, "get", fmt.Sprintf(pattern, number)).is(`"causal"`)
		}
	}
	for _, q := range r.requests() {
		shard := slot.Of([]byte(q.words[1])) / (slot.Count / 4)
		if q.node != shard%3 || q.options["ONCE"] != "" {
			t.Errorf("a read of shard %d was %+v", shard, q)
		}
	}
}

func staysInItsRegion(t *testing.T, d *driver) {
	r := startRegion(t, succeed)
	s := r.connect(t, d).session()
	r.setRest(func(q request) string {
		if q.words[0] == "INFO" {
			return infoOf("eu")
		}
		return r.asUsual(q)
	})
	r.hangUpAll()
	s.with(briefly).call(causal, "get", "key").fails("UNAVAILABLE")
	if len(r.requests()) > 0 {
		t.Errorf("another region was sent %+v", r.requests())
	}
}

func asksItsAddressesOnceAllThatItLearntAreGone(t *testing.T, d *driver) {
	r := startRegion(t, func(q request) string { return []string{noQuorum, hangUp, succeed(q)}[q.node] })
	r.setRest(func(q request) string { return []string{r.asUsual(q), hangUp, r.asUsual(q)}[q.node] })
	r.setHolders([]int{1})
	s := r.connect(t, d).session()
	r.setHolders([]int{2})
	s.call(causal, "get", "key").is(`"causal"`)
}

// Only the first attempt is ever answered, and only once a second has come. So the two must have been open together.
func asksASecondNodeBesideASlowOne(t *testing.T, d *driver) {
	hedged := make(chan struct{})
	noteHedge := sync.OnceFunc(func() { close(hedged) })
	answer := firstThen(array(bulk("first"), bulk("1")), refusal("ERR the first attempt was given up"))
	r := startRegion(t, func(q request) string {
		if q.node != 0 {
			noteHedge()
			return noQuorum
		}
		reply := answer(q)
		<-hedged
		return reply
	})
	r.connect(t, d).session().call(causal, "get", "key").is(`"first"`)
}

func givesLaterAttemptsMoreTime(t *testing.T, d *driver) {
	const commitMs = 3200 // longer than any first attempt, and than the silence that normally ends a connection
	r := startRegion(t, func(q request) string {
		timeoutMs, _ := strconv.Atoi(q.options["TIMEOUT"])
		time.Sleep(milliseconds(min(timeoutMs, commitMs)))
		if timeoutMs < commitMs {
			return refusal("UNKNOWN it took too long")
		}
		return succeed(q)
	})
	r.connect(t, d).session().call(causal, "set", "key", "value").is("null")
	if len(r.requests()) > 6 {
		t.Errorf("one call took the attempts %+v", r.requests())
	}
}

func retriesWithinOneBudget(t *testing.T, d *driver) {
	const calls, budget, perSecond = 50, 100, 10
	r := startRegion(t, always(noQuorum))
	s := r.connect(t, d).session()
	began := time.Now()
	writes := together(calls, func(int) { s.call(strong, "set", "key", "value").is("null") })
	await(t, "the budget has been spent for a while", func() bool { return len(r.requests()) >= calls+budget+30 })
	attempts := len(r.requests())
	if most := calls + budget + 1 + int(perSecond*time.Since(began).Seconds()); attempts > most {
		t.Errorf("%d calls made %d attempts, and not at most %d", calls, attempts, most)
	}
	r.setData(succeed)
	writes.Wait()
}

func failsFastWhileACutOrAnOverloadLasts(t *testing.T, d *driver) {
	for _, trouble := range []string{"NOQUORUM a majority across regions cannot be reached", "OVERLOADED it is busy"} {
		r := startRegion(t, always(refusal(trouble)))
		s := r.connect(t, d).session()
		code, _, _ := strings.Cut(trouble, " ")
		level := map[string]string{"NOQUORUM": strong, "OVERLOADED": causal}[code]
		began := time.Now()
		var first sync.Once
		together(30, func(int) {
			got := s.call(level, "set", "key", "value")
			// An overload ends with its first victim. The last few calls could pay for their retries, and would go on.
			first.Do(func() {
				got.fails(code)
				r.setData(succeed)
			})
			if got.Code != "" {
				got.fails(code)
			}
		}).Wait()
		if time.Since(began) > patience/2 {
			t.Errorf("after %s, every call waited out its time", code)
		}
		await(t, "calls are served again", func() bool { return s.call(level, "set", "key", "value").Code == "" })
	}
}

func (r *region) awaitRequestFor(t *testing.T, key string) {
	await(t, "a request for "+key+" has come", func() bool {
		return slices.ContainsFunc(r.requests(), func(q request) bool { return q.words[1] == key })
	})
}

// In a cut, a token from the far side holds up every reply behind its own.
func keepsTravellersOffOtherSessionsConnections(t *testing.T, d *driver) {
	signer := token.NewSigner("test", topology.FirstTokenKeys(topology.TokenSecret{1}))
	abroad := string(signer.Append(nil, command.Past{Vector: hlc.Vector{5, 7}, Complete: 0b010}))
	atHome := string(signer.Append(nil, command.Past{Vector: hlc.Vector{5}}))
	healed := make(chan struct{})
	r := startRegion(t, func(q request) string {
		if q.token == abroad {
			<-healed
		}
		return succeed(q)
	})
	r.setHolders([]int{0})
	c := r.connect(t, d)
	var reads sync.WaitGroup
	// Each comes once those before it have stalled, until they have all the connections that they may.
	for number := range 10 {
		s := c.session(abroad)
		key := fmt.Sprint("key", number)
		reads.Go(func() { s.call(causal, "get", key).is(`"causal"`) })
		r.awaitRequestFor(t, key)
		time.Sleep(10 * time.Millisecond)
	}
	c.session(atHome).call(causal, "get", "key").is(`"causal"`)
	requests := r.requests()
	close(healed)
	reads.Wait()
	home := slices.IndexFunc(requests, func(q request) bool { return q.token == atHome })
	if slices.ContainsFunc(requests[:home], func(q request) bool { return q.connection == requests[home].connection }) {
		t.Errorf("a read at home was sent behind a traveller's: %+v", requests)
	}
}

// Every eventual write waits for its token. An eventual read does not, nor does a write that has none.
func keepsOtherCallsOffConnectionsThatWaitForTokens(t *testing.T, d *driver) {
	signer := token.NewSigner("test", topology.FirstTokenKeys(topology.TokenSecret{1}))
	abroad := string(signer.Append(nil, command.Past{Vector: hlc.Vector{5, 7}, Complete: 0b010}))
	healed := make(chan struct{})
	waits := func(q request) bool { return q.token == abroad && q.words[0] != "GET" }
	r := startRegion(t, func(q request) string {
		if waits(q) {
			<-healed
		}
		return array(bulk("1"), bulk(abroad))
	})
	r.setHolders([]int{0})
	c := r.connect(t, d)
	calls := slices.Repeat([][]any{{"set", "key", "value"}, {"incrBy", "key", 1}}, 10)
	calls = append(calls, []any{"get", "key"}, []any{"incrBy", "views", 1})
	var running sync.WaitGroup
	for number, call := range calls {
		s := c.session(abroad)
		if call[1] == "views" {
			s = c.session()
		}
		key := fmt.Sprint(call[1], number) // which tells the call from the repeat of an earlier one
		running.Go(func() { s.call(eventual, call[0].(string), append([]any{key}, call[2:]...)...) })
		r.awaitRequestFor(t, key)
		time.Sleep(20 * time.Millisecond) // so that its connection counts as stalled
	}
	requests := r.requests()
	close(healed)
	running.Wait()
	for index, free := range requests {
		ahead := func(q request) bool { return waits(q) && q.connection == free.connection }
		if !waits(free) && slices.ContainsFunc(requests[:index], ahead) {
			t.Errorf("%s was sent behind a write that waits: %+v", free.words[0], requests)
		}
	}
}

func connectsFromFarAway(t *testing.T, d *driver) {
	r := startRegion(t, succeed)
	r.setRest(func(q request) string {
		if q.words[0] == "AUTH" || q.words[0] == "INFO" {
			time.Sleep(600 * time.Millisecond) // as long as two of a secure login's four round trips, at 300 ms
		}
		return r.asUsual(q)
	})
	c := d.connect(t, options{Addresses: []string{r.listeners[0].Addr().String()}, Password: "secret"})
	c.session().call(causal, "get", "key").is(`"causal"`)
}

// The small calls go on for longer than an overload would take to be believed.
func shedsNoSmallCallForCostlyOnes(t *testing.T, d *driver) {
	for trouble, size := range map[string]int{"OVERLOADED it is busy": 20_000, evaluate.ErrCrowded.Error(): 1} {
		r := startRegion(t, func(q request) string {
			if q.words[1] == "small" {
				return succeed(q)
			}
			time.Sleep(200 * time.Millisecond)
			return refusal(trouble)
		})
		s := r.connect(t, d).session()
		var over atomic.Bool
		costly := together(30, func(int) {
			for ; !over.Load(); time.Sleep(50 * time.Millisecond) {
				s.call(causal, "set", "costly", strings.Repeat("x", size))
			}
		})
		for range 25 {
			s.call(causal, "set", "small", "value").is("null")
			time.Sleep(100 * time.Millisecond)
		}
		over.Store(true)
		r.setData(succeed)
		costly.Wait()
	}
}
