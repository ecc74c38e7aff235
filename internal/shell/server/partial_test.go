package server

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/frontier"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/model/topology"
)

const ap = 2

// outage is a node of us that has ap's writes up to 10, and was without ap until 100.
// A request is answered with how much of ap it acted on.
type outage struct {
	*harness
	reach atomic.Pointer[frontier.Reach]
	// survey answers for the second shard. The first has shown nothing.
	survey atomic.Pointer[command.Response]
	// The writes up to 50 arrive once the server has looked at the reach so many more times.
	arrivesAfter atomic.Int64
	// timeout is that of the latest request.
	timeout atomic.Int64
}

func startOutage(t *testing.T, silent bool) *outage {
	o := new(outage)
	o.hear(10, silent)
	o.survey.Store(new(command.Response))
	serve := func(call Call) {
		switch r := call.Request; {
		case !r.IsSurvey():
			o.timeout.Store(int64(r.Timeout))
			call.Done(command.Response{Reply: resp.AppendInteger(nil, int64(r.Past.Vector[ap])), Past: r.Past})
		case topology.ShardOf(r.Key, 2) == 0:
			call.Done(command.Response{})
		default:
			call.Done(*o.survey.Load())
		}
	}
	o.harness = startWith(t, Config{Backend: backend(serve), Tokens: signer, Reach: o.look})
	return o
}

func (o *outage) look() *frontier.Reach {
	if o.arrivesAfter.Add(-1) == 0 {
		o.hear(50, false)
	}
	return o.reach.Load()
}

func (o *outage) hear(through hlc.Timestamp, silent bool) {
	reach := frontier.WholeReach
	reach.Frontier[ap] = through
	reach.AwayUntil[ap] = 100
	if silent {
		reach.Obtainable[ap] = through
	}
	o.reach.Store(&reach)
}

func tokenOfAP(written hlc.Timestamp) string {
	return string(signer.Append(nil, command.Past{Vector: hlc.Vector{ap: written}}))
}

// gives sends a request whose token names a write of ap, and checks its reply and how many tokens come with that.
func (o *outage) gives(level string, written hlc.Timestamp, words, want string, tokens int) {
	o.t.Helper()
	client := o.dial()
	client.send(fmt.Sprint(level, " ", tokenOfAP(written), " ", words))
	got := client.read()
	if !strings.HasPrefix(got, want) || (tokens > 0 && strings.Count(got, ",")+1 != tokens) {
		o.t.Errorf("%s with a token of %d gave %s, and not %s with %d tokens", words, written, got, want, tokens)
	}
}

func TestAPartialCallActsOnAllThatTheRegionHasShown(t *testing.T) {
	o := startOutage(t, true)
	o.gives("CAUSAL", 50, "PARTIAL GET k", "[10 ", 2)
	o.survey.Store(&command.Response{Past: command.Past{Vector: hlc.Vector{ap: 30}}})
	for _, level := range []string{"CAUSAL", "STRONG"} {
		o.gives(level, 50, "PARTIAL GET k", "[30 ", 2)
		o.gives(level, 50, "PARTIAL SET k v", "[30 ", 2)
		o.gives(level, 30, "PARTIAL GET k", "[30 ", 1)
	}
	o.gives("EVENTUAL", 50, "PARTIAL SET k v", "[30 ", 2)
}

func TestAPartialCallIsRefusedUnlessEveryWorkingShardAnswers(t *testing.T) {
	o := startOutage(t, true)
	o.survey.Store(&command.Response{Error: command.Errorf(command.NoQuorum, "this node lags")})
	o.gives("CAUSAL", 50, "TIMEOUT 200 PARTIAL SET k v", "(error) NOQUORUM PARTIAL must know", 0)
	o.gives("EVENTUAL", 50, "PARTIAL GET k", "[0 ", 2)
	o.survey.Store(&command.Response{Error: command.ErrShardStopped})
	o.gives("CAUSAL", 50, "TIMEOUT 30000 PARTIAL GET k", "[10 ", 2)
}

func TestAPartialCallDoesNotOutliveItsClient(t *testing.T) {
	t.Parallel()
	o := startOutage(t, true)
	o.survey.Store(&command.Response{Error: command.Errorf(command.NoQuorum, "this node lags")})
	client := o.dial()
	client.send("CAUSAL " + tokenOfAP(50) + " TIMEOUT 3600000 PARTIAL SET k v")
	client.CloseWrite()
	client.expect("(error) NOQUORUM PARTIAL must know…")
}

func TestAPartialCallsSurveyComesOutOfItsMinute(t *testing.T) {
	t.Parallel()
	o := startOutage(t, true)
	o.gives("CAUSAL", 50, "TIMEOUT 3600000 PARTIAL SET k v", "[10 ", 2)
	if left := time.Duration(o.timeout.Load()); left >= time.Minute {
		t.Errorf("the backend was given %v", left)
	}
}

func TestAPartialCallLeavesOutNoWriteThatIsOnItsWay(t *testing.T) {
	o := startOutage(t, false)
	o.gives("CAUSAL", 101, "PARTIAL HDEL cart hat", "[101 ", 1)

	// The frontier moves as the call first looks at it again.
	o.arrivesAfter.Store(4)
	o.gives("CAUSAL", 50, "PARTIAL HDEL cart hat", "[50 ", 1)
}

func TestPartialCallsGoOnWhileARegionIsHeardButSendsNothing(t *testing.T) {
	o := startOutage(t, false)
	o.gives("CAUSAL", 50, "TIMEOUT 30000 PARTIAL GET k", "[10 ", 2)
	if o.stuckAt.Load() == nil {
		t.Error("each later call would wait as long")
	}
}

func TestTimeKeepsAStrandedTokenApart(t *testing.T) {
	o := startOutage(t, true)
	client := o.dial()
	client.send("CAUSAL " + tokenOfAP(50) + " TIMEOUT 30000 PARTIAL GET k")
	pair := strings.TrimSuffix(strings.Fields(client.read())[1], "]")
	for _, words := range []string{"PARTIAL TIME", "TIME"} {
		client.send("CAUSAL " + pair + " " + words)
		if got := client.read(); !strings.HasSuffix(got, pair+"]") {
			t.Errorf("%s turned %s into %s", words, pair, got)
		}
	}
}

func TestAnEventualReadBehindAWatchWaitsForNoToken(t *testing.T) {
	h, _ := startTransacting(t, Limits{})
	client, held := h.dial(), tokenAt(7)
	client.script("WATCH k", "OK", "EVENTUAL "+held+" GET k", fmt.Sprintf("[CAUSAL k[] past=0 once= %v %s]", 2*time.Second, held))
	client.script("CAUSAL "+held+" GET k", "[CAUSAL k[] past=7 …")
	client.script("SESSION "+held, "OK", "CONSISTENCY EVENTUAL", "OK", "GET k", "CAUSAL k[] past=0 …", "CONSISTENCY CAUSAL", "OK", "GET k", "CAUSAL k[] past=7 …")
}
