package client

import (
	"maps"
	"sync"
	"time"
)

// A flow is the calls that fare alike: those of one lane and size, to one shard, whose tokens are at home in the same regions.
// They share what is learnt of latency, a budget for retries and a breaker. Flows share none of these, so trouble with
// strong calls, with one shard or with another region's tokens takes nothing from the rest.
// journal/go-client-retries.md has the designs that were tried.
type flow struct {
	flowKey

	mutex   sync.Mutex
	latency latency
	budget  budget
	// cutOff follows the calls to which most holders have said that they cannot reach a majority.
	cutOff    streak
	nextProbe time.Time
	// overload follows the attempts that were shed while most holders were shedding.
	overload streak
	shedAt   map[*node]time.Time // of the nodes that have shed an attempt lately
	open     int                 // calls that have been admitted, and have not ended
	answered recentCount
	misses   misses
}

type flowKey struct {
	lastSlot int // of the shard, or one of the two below
	lane     lane
	atHomeIn uint8
	size     uint8
	hurry    hurry
	removes  bool
}

// These stand for the shard of a request that names no key, and of one that names several.
const noShard, severalShards = -1, -2

// probeGap is the mean time between the calls that are let through to find out whether a cut has healed.
const probeGap = 100 * time.Millisecond

// leastOpenCalls are admitted even in an overload in which nothing is answered, and find out when it has ended.
const leastOpenCalls = 16

// flowOf keeps every flow for good. Their keys have few values.
func (c *Client) flowOf(r *request) *flow {
	key := flowKey{lastSlot: noShard, lane: laneOf(r), atHomeIn: r.atHomeIn(), size: r.size(), hurry: r.hurry, removes: r.removes()}
	if r.namesSeveralKeys() {
		key.lastSlot = severalShards
	} else if r.level != "" {
		key.lastSlot = c.routes.Load().shardOf(r.key()).lastSlot
	}
	found, known := c.flows.Load(key)
	if !known {
		found, _ = c.flows.LoadOrStore(key, &flow{flowKey: key})
	}
	return found.(*flow)
}

// patience is how long an attempt may take before another node is asked, and the least TIMEOUT that it gets.
// It grows when every node is slow, so that hedging does not feed an overload.
func (f *flow) patience(now time.Time) time.Duration {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.latency.patience(f.lane, now)
}

// admit returns the error with which a new call must fail at once, if any. Otherwise the call must end with leave.
// It reports whether the call is a probe, which may ask every holder whatever is left of the budget.
func (f *flow) admit(now time.Time) (probe bool, refusal *Error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	// A node cannot refuse what it has yet to read, and the long timeouts of a slow flow let its queues grow. A write
	// that runs out of time there is in doubt. So in an overload a flow keeps open only what it can soon finish.
	if f.overload.lasts(now) && f.open >= max(leastOpenCalls, lanes[f.lane].openSeconds*f.answered.inLastSecond(now)) {
		return false, errShed()
	}
	if f.cutOff.lasts(now) {
		if now.Before(f.nextProbe) {
			return false, errCutOff()
		}
		f.nextProbe = now.Add(jittered(probeGap))
		probe = true
	}
	f.open++
	return probe, nil
}

func (f *flow) leave() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.open--
}

func (f *flow) isCutOff(now time.Time) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.cutOff.lasts(now)
}

func (f *flow) overloaded(now time.Time) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.overload.lasts(now)
}

// payForRetry reports whether the budget allows another attempt now.
func (f *flow) payForRetry(now time.Time) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.budget.spend(now)
}

func (f *flow) noteSuccess(a *attempt, now time.Time) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	// A sample is capped, so that one stall does not put off hedging.
	if a.block == 0 {
		f.latency.observe(min(now.Sub(a.sent), f.latency.patience(f.lane, now)), now)
	}
	// In an overload a retry succeeds only in place of some other attempt, which is no reason to send more.
	f.budget.earn(a.paid && !f.overload.lasts(now))
	f.answered.add(now)
	f.cutOff = streak{}
}

// noteExpiry takes an attempt whose time was not enough.
func (f *flow) noteExpiry(a *attempt, now time.Time) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.latency.observe(a.timeout, now)
}

func (f *flow) noteCutOff(now time.Time) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.cutOff.extend(now)
}

// noteOverload believes no node by itself. One may have stalled or be out of room, and the others then take its calls.
func (f *flow) noteOverload(shedder *node, holders int, now time.Time) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.shedAt == nil {
		f.shedAt = map[*node]time.Time{}
	}
	f.shedAt[shedder] = now
	maps.DeleteFunc(f.shedAt, func(_ *node, at time.Time) bool { return now.Sub(at) >= streakGap })
	if len(f.shedAt) > holders/2 {
		f.overload.extend(now)
	}
}
