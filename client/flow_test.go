package client

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"
)

// These tests give a flow its times, and so wait for nothing.
var epoch = time.Unix(1_000_000, 0)

func TestRetriesThatFailAreBoundedBySuccessesAndTime(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		var b budget
		now := epoch
		successRate := random.Float64() / 2
		successes, retries := 0.0, 0.0
		for range 10_000 {
			now = now.Add(time.Duration(random.Int64N(int64(time.Millisecond))))
			if random.Float64() < successRate {
				b.earn(false)
				successes++
			} else if b.spend(now) {
				retries++
			}
		}
		allowed := budgetSize + firstAttemptEarns*successes + retriesPerSecond*now.Sub(epoch).Seconds()
		if retries > allowed || retries < 0.9*allowed {
			t.Errorf("seed %d: %.0f retries, where %.0f are allowed", seed, retries, allowed)
		}
	}
}

func drain(f *flow, now time.Time) (retries int) {
	for f.payForRetry(now) {
		retries++
	}
	return retries
}

func TestRetriesThatWorkDoubleUnlessNodesAreShedding(t *testing.T) {
	for _, overloaded := range []bool{false, true} {
		f := new(flow)
		for ago := 2 * time.Second; overloaded && ago >= 0; ago -= 100 * time.Millisecond {
			f.noteOverload(nil, 1, epoch.Add(-ago))
		}
		drain(f, epoch)
		for range 22 {
			f.noteSuccess(&attempt{sent: epoch, paid: true}, epoch)
		}
		want := map[bool]int{false: 44, true: 4}[overloaded]
		if got := drain(f, epoch); got != want {
			t.Errorf("overloaded %v: 22 successes paid for %d retries, not %d", overloaded, got, want)
		}
	}
}

func TestPatienceFollowsASlowShardAndNotOneStall(t *testing.T) {
	const commit = 2 * time.Second
	f := &flow{flowKey: flowKey{lane: writeLane}}
	slow := &attempt{sent: epoch.Add(-commit)}
	least := lanes[writeLane].leastHedge
	f.noteSuccess(slow, epoch)
	if got := f.patience(epoch); got > 2*least {
		t.Errorf("one stall put hedging off to %v", got)
	}
	for range 30 {
		f.noteSuccess(slow, epoch)
	}
	// A node sheds a write whose log takes over a third of its TIMEOUT.
	if got := f.patience(epoch); got < 3*commit {
		t.Errorf("commits take %v, and attempts get %v", commit, got)
	}
	if got := f.patience(epoch.Add(time.Minute)); got != least {
		t.Errorf("a minute later, hedging still waits %v", got)
	}
}

func TestOnlyACutThatLastsFailsCallsAndProbesGoOn(t *testing.T) {
	f := new(flow)
	probes, admitted := 0, 0
	now := epoch
	for ; now.Sub(epoch) < 11*time.Second; now = now.Add(time.Millisecond) {
		probe, refusal := f.admit(now)
		if refusal != nil && now.Sub(epoch) < leastStreak {
			t.Fatalf("a call was refused after %v", now.Sub(epoch))
		}
		if refusal == nil {
			admitted++
			f.noteCutOff(now)
			f.leave()
		}
		if probe {
			probes++
		}
	}
	if probes < 66 || probes > 200 || admitted > 1001+probes {
		t.Errorf("%d calls were admitted, %d of them as probes in 10 s", admitted, probes)
	}
	if f.isCutOff(now.Add(streakGap)) {
		t.Error("the cut is believed though no node has confirmed it lately")
	}
	f.noteSuccess(&attempt{sent: now}, now)
	if f.isCutOff(now) {
		t.Error("the cut is believed after a success")
	}
}

func TestAnOverloadedFlowKeepsASecondsWorkOpen(t *testing.T) {
	const perSecond = 500
	f := new(flow)
	now := epoch
	holders := []*node{{}, {}, {}}
	for index := range 3 * perSecond {
		now = now.Add(time.Second / perSecond)
		f.noteSuccess(&attempt{sent: now}, now)
		f.noteOverload(holders[index%2], len(holders), now)
	}
	for range 10 * perSecond {
		f.admit(now)
	}
	if f.open != perSecond {
		t.Errorf("%d calls are open", f.open)
	}
	if _, refusal := f.admit(now.Add(streakGap)); refusal != nil {
		t.Errorf("once nodes had stopped shedding: %v", refusal)
	}
}

func TestOneNodeThatShedsIsNoOverload(t *testing.T) {
	f := new(flow)
	stalled := new(node)
	for now := epoch; now.Sub(epoch) < 5*time.Second; now = now.Add(10 * time.Millisecond) {
		f.noteOverload(stalled, 3, now)
		if f.overloaded(now) {
			t.Fatalf("it was taken for one after %v", now.Sub(epoch))
		}
	}
}

// Replies come in order, so a stuck shard's long attempt would hold up other shards' brief ones.
func TestLongAttemptsShareNoConnectionWithBriefOnes(t *testing.T) {
	closed, cancel := context.WithCancel(t.Context())
	cancel() // so that nothing is dialled
	target := new(node)
	k := call{
		request: request{level: Causal, once: "a", words: []string{"INCR", "k"}},
		client:  &Client{ctx: closed}, flow: &flow{flowKey: flowKey{lane: writeLane}},
		began: epoch, deadline: epoch.Add(time.Minute),
	}
	k.takeWorkspace()
	k.launch(target, epoch)
	k.launch(target, epoch.Add(time.Second))
	if first, second := k.inFlight[0].timeout, k.inFlight[1].timeout; first > time.Second || second < 4*time.Second {
		t.Errorf("the first attempt got %v, and one a second later %v", first, second)
	}
	queues := 0
	for range target.connections.Range {
		queues++
	}
	if queues != 2 {
		t.Error("the two attempts went in one queue")
	}
}
