package throttle

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

// region is three nodes, each with a throttle for each shard, in front of one queue. As on a real node, a refusal
// by one throttle is word of a flood to its node's others.
type region struct {
	random *rand.Rand
	nodes  [3]struct {
		throttles    []Throttle
		inProgress   int
		floodedUntil time.Duration
	}
	now, freeAt, period time.Duration
	// A request takes service of the queue's time, and then its trip and the delay, of which jitter is the uneven part.
	service, trip, delay time.Duration
	jitter               float64
	running              byEnd
}

func newRegion(kind Kind, shards int, seed uint64) *region {
	r := &region{random: rand.New(rand.NewPCG(seed, uint64(shards))), now: time.Second, service: 100 * time.Microsecond}
	for node := range r.nodes {
		for range shards {
			r.nodes[node].throttles = append(r.nodes[node].throttles, New(kind))
		}
	}
	return r
}

type flight struct {
	node, shard int
	began, end  time.Duration
}

type byEnd []flight

func (b byEnd) Len() int           { return len(b) }
func (b byEnd) Less(i, j int) bool { return b[i].end < b[j].end }
func (b byEnd) Swap(i, j int)      { b[i], b[j] = b[j], b[i] }
func (b *byEnd) Push(one any)      { *b = append(*b, one.(flight)) }
func (b *byEnd) Pop() (last any) {
	last, *b = (*b)[len(*b)-1], (*b)[:len(*b)-1]
	return last
}

// spell is what became of the requests of some seconds.
type spell struct {
	refused float64       // of those offered
	used    float64       // of the queue's time
	queued  time.Duration // on average
}

// offer sends a multiple of the queue's capacity.
func (r *region) offer(load float64, length time.Duration) spell {
	var offered, admitted int
	var queued time.Duration
	for end := r.now + length; r.now < end; offered++ {
		r.now += time.Duration(r.random.ExpFloat64() * float64(r.service) / load)
		r.reconsider()
		for len(r.running) > 0 && r.running[0].end <= r.now {
			r.finish(heap.Pop(&r.running).(flight))
		}
		next := flight{node: r.random.IntN(len(r.nodes)), shard: r.random.IntN(len(r.nodes[0].throttles)), began: r.now}
		node := &r.nodes[next.node]
		if node.throttles[next.shard].Refuses(usual, 0, r.now) {
			node.floodedUntil = r.now + time.Second
			continue
		}
		node.throttles[next.shard].Begin(usual)
		node.inProgress++
		r.freeAt = max(r.freeAt, r.now) + r.service
		next.end = r.freeAt + r.trip + time.Duration(float64(r.delay)*(1+r.jitter*r.random.Float64()))
		heap.Push(&r.running, next)
		admitted++
		queued += r.freeAt - r.now
	}
	return spell{1 - float64(admitted)/float64(offered), float64(admitted) * float64(r.service) / float64(length), queued / time.Duration(max(admitted, 1))}
}

func (r *region) longestQueue() time.Duration {
	return r.nodes[0].throttles[0].kind.slow
}

func (r *region) pressureAt(node int, now time.Duration) Pressure {
	switch {
	case now < r.nodes[node].floodedUntil:
		return Flooded
	case r.nodes[node].inProgress > 256:
		return Crowded
	}
	return Light
}

func (r *region) reconsider() {
	if r.now/ReconsiderEvery == r.period {
		return
	}
	r.period = r.now / ReconsiderEvery
	for node := range r.nodes {
		for shard := range r.nodes[node].throttles {
			r.nodes[node].throttles[shard].Reconsider(r.pressureAt(node, r.now) == Flooded, r.now)
		}
	}
}

func (r *region) finish(done flight) {
	node := &r.nodes[done.node]
	node.inProgress--
	node.throttles[done.shard].End(usual)
	node.throttles[done.shard].Note(done.began, UsualTimeout, r.pressureAt(done.node, done.end), done.end)
}

// overGrid runs a story for each kind of throttle, with one shard or many, beside each delay and each load below capacity.
func overGrid(t *testing.T, story func(t *testing.T, r *region, delay time.Duration, load float64)) {
	kinds := []struct {
		name string
		Kind
		trip time.Duration
	}{{"local", Local, 3 * time.Millisecond}, {"strong", Strong, 80 * time.Millisecond}}
	loads := []float64{0.1, 0.4, 0.8}
	if testing.Short() {
		loads = loads[1:2]
	}
	for _, kind := range kinds {
		for _, shards := range []int{1, 12} {
			for _, delay := range []time.Duration{0, 100 * time.Millisecond, 300 * time.Millisecond, time.Second} {
				for _, jitter := range []float64{0, 0.5} {
					for _, load := range loads {
						t.Run(fmt.Sprintf("%s/%d shards/%v/jitter %v/load %v", kind.name, shards, delay, jitter, load), func(t *testing.T) {
							t.Parallel()
							r := newRegion(kind.Kind, shards, uint64(delay))
							r.trip = kind.trip
							r.jitter = jitter
							r.offer(load, 2*time.Second)
							story(t, r, delay, load)
						})
					}
				}
			}
		}
	}
}

// expectServed allows some seconds, and some round trips in which to learn of the delay.
// A burst may still meet a limit that is on its way up.
func expectServed(t *testing.T, r *region, load float64, after string) {
	t.Helper()
	r.offer(load, 5*time.Second+8*r.delay)
	if s := r.offer(load, 5*time.Second); s.refused > 0.001 {
		t.Errorf("%.1f%% are still refused after %s", 100*s.refused, after)
	}
}

func TestADelayIsNotTakenForAFlood(t *testing.T) {
	overGrid(t, func(t *testing.T, r *region, delay time.Duration, load float64) {
		r.delay = delay
		const length = 15 * time.Second
		if lost := time.Duration(r.offer(load, length).refused * float64(length)); lost > 4*delay {
			t.Errorf("the requests of %v were refused", lost)
		}
		expectServed(t, r, load, "the delay began")
	})
}

func TestAFloodBesideADelayIsShedAndWhatFollowsIsServed(t *testing.T) {
	overGrid(t, func(t *testing.T, r *region, delay time.Duration, load float64) {
		r.delay = delay
		r.offer(load, 10*time.Second)
		r.offer(2, 15*time.Second)
		// Beside a delay the limit swings widely, since each change takes long to show.
		leastUse := 0.9
		if delay > 0 {
			leastUse = 0.7
		}
		if s := r.offer(2, 10*time.Second); s.used < leastUse || s.queued > r.longestQueue()+delay {
			t.Errorf("in the flood the queue worked for %.0f%% of the time, and was %v long", 100*s.used, s.queued)
		}
		expectServed(t, r, load, "the flood")
	})
}

func TestAFloodBesideALongDelayKeepsTheQueueBusy(t *testing.T) {
	r := newRegion(Strong, 1, uint64(time.Second))
	r.trip = 80 * time.Millisecond
	r.offer(0.4, 2*time.Second)
	r.delay = time.Second
	r.offer(0.4, 10*time.Second)
	r.offer(2, 15*time.Second)
	if s := r.offer(2, 10*time.Second); s.used < 0.7 {
		t.Errorf("in the flood the queue worked for %.0f%% of the time", 100*s.used)
	}
}

// Each throttle takes the queue that the others keep for a delay, sooner or later.
func TestTheQueueOfALongFloodDoesNotCreepUp(t *testing.T) {
	for _, kind := range []Kind{Local, Strong} {
		for _, service := range []time.Duration{100 * time.Microsecond, 300 * time.Microsecond} {
			r := newRegion(kind, 12, 1)
			r.service = service
			r.trip = kind.margin / 2
			r.offer(2, 2*time.Minute)
			if s := r.offer(2, time.Minute); s.used < 0.9 || s.queued > kind.slow {
				t.Errorf("the queue worked for %.0f%% of the time, and was %v long", 100*s.used, s.queued)
			}
		}
	}
}

func TestADelayThatBeginsInAFloodEndsItsRefusalsWithIt(t *testing.T) {
	overGrid(t, func(t *testing.T, r *region, delay time.Duration, load float64) {
		r.offer(2, 5*time.Second)
		r.delay = delay
		r.offer(2, time.Second)
		expectServed(t, r, load, "the flood")

		// What was learnt of the delay must go with it.
		r.delay = 0
		r.offer(load, 5*time.Second)
		r.offer(2, 8*time.Second)
		if s := r.offer(2, 5*time.Second); s.used < 0.9 || s.queued > r.longestQueue() {
			t.Errorf("in a later flood the queue worked for %.0f%% of the time, and was %v long", 100*s.used, s.queued)
		}
	})
}
