package throttle

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

var usual = Claim{Timeout: UsualTimeout}

// model is several throttles, each of which stands for a node, in front of one queue.
type model struct {
	random    *rand.Rand
	throttles []Throttle
	now       time.Duration
	// A request takes service of the queue's time, and then delay more.
	service, delay time.Duration
	freeAt         time.Duration
	running        []request // in the order in which they end
}

type request struct {
	throttle   *Throttle
	began, end time.Duration
}

type outcome struct {
	offered, refused int
	latencies        []time.Duration
}

func newModel(seed uint64, throttles int) *model {
	m := &model{random: rand.New(rand.NewPCG(seed, 0)), now: time.Second, service: 20 * time.Microsecond, delay: 3 * time.Millisecond}
	for range throttles {
		m.throttles = append(m.throttles, New(Local))
	}
	return m
}

// offer sends a multiple of the queue's capacity, unevenly among the throttles.
func (m *model) offer(load float64, length time.Duration) (o outcome) {
	for end := m.now + length; m.now < end; {
		m.now += time.Duration(m.random.ExpFloat64() * float64(m.service) / load)
		for ; len(m.running) > 0 && m.running[0].end <= m.now; m.running = m.running[1:] {
			done, pressure := m.running[0], Light
			if done.throttle.inProgress > 256 {
				pressure = Crowded
			}
			done.throttle.End(usual)
			done.throttle.Note(done.began, UsualTimeout, pressure, done.end)
			o.latencies = append(o.latencies, done.end-done.began)
		}
		o.offered++
		chosen := &m.throttles[m.random.IntN(2*len(m.throttles)-1)/2]
		if chosen.Refuses(usual, 0, m.now) {
			o.refused++
			continue
		}
		chosen.Begin(usual)
		m.freeAt = max(m.freeAt, m.now) + m.service
		m.running = append(m.running, request{chosen, m.now, m.freeAt + m.delay})
	}
	slices.Sort(o.latencies)
	return o
}

func (o outcome) p99() time.Duration { return o.latencies[len(o.latencies)*99/100] }

func TestAFloodIsAnsweredNearCapacityWithAShortQueue(t *testing.T) {
	for seed, load := range []float64{1.5, 2, 2, 5} {
		m := newModel(uint64(seed), 1+3*seed)
		m.offer(0.5, time.Second)
		m.offer(load, 8*time.Second)
		const length = 5 * time.Second
		flood := m.offer(load, length)
		if used := time.Duration(len(flood.latencies)) * m.service; used < length*95/100 || flood.p99() > 100*time.Millisecond {
			t.Errorf("at %v times the capacity, the queue worked for %v of %v, and the p99 was %v", load, used, length, flood.p99())
		}
		m.offer(0.8, time.Second)
		if after := m.offer(0.8, 3*time.Second); after.refused > 0 {
			t.Errorf("%d were refused after a flood of %v times the capacity", after.refused, load)
		}
	}
}

func TestAHiccupRefusesNothing(t *testing.T) {
	m := newModel(1, 3)
	m.offer(0.3, time.Second)
	m.freeAt = m.now + 500*time.Millisecond
	if o := m.offer(0.3, 3*time.Second); o.refused > 0 || o.p99() < Local.slow {
		t.Errorf("%d were refused, and the p99 was %v", o.refused, o.p99())
	}
}

func TestAQueueShortOfSlowIsCutOnlyOnceItHasStood(t *testing.T) {
	m := newModel(1, 3)
	m.offer(0.3, time.Second)
	m.freeAt = m.now + 150*time.Millisecond
	if o := m.offer(1, time.Second); o.refused > 0 || o.p99() > Local.slow {
		t.Errorf("in its first second %d were refused, and the p99 was %v", o.refused, o.p99())
	}
	m.offer(1, time.Second)
	if o := m.offer(1, time.Second); o.p99() > 100*time.Millisecond {
		t.Errorf("in its third the p99 was still %v", o.p99())
	}
}

// A throttle that took the slow disk for a queue would stay at its least for good.
func TestADelayThatIsNoQueueStopsRefusalsInTheEnd(t *testing.T) {
	m := newModel(1, 3)
	if m.offer(2, 3*time.Second).refused == 0 {
		t.Fatal("the flood was let in")
	}
	m.delay = 120 * time.Millisecond
	m.offer(0.3, 15*time.Second)
	if o := m.offer(0.3, 3*time.Second); o.refused > 0 {
		t.Errorf("%d of %d are still refused", o.refused, o.offered)
	}
}

// closedAtItsLeast returns a throttle that has just closed, and takes places for a claim until that is refused.
func closedAtItsLeast() (closed *Throttle, fill func(Claim) (taken int)) {
	closed = new(New(Local))
	closed.close(time.Second)
	return closed, func(c Claim) (taken int) {
		for ; !closed.Refuses(c, 0, time.Second); taken++ {
			closed.Begin(c)
		}
		return taken
	}
}

func TestAPatientRequestWaitsInALineAndGetsNoLargerShare(t *testing.T) {
	closed, fill := closedAtItsLeast()
	patient := Claim{Timeout: time.Hour}
	if first, second := fill(patient), fill(usual); first != Local.least/2 || second != Local.least/2 {
		t.Errorf("patient requests got %d places, and the others %d", first, second)
	}
	line := 0
	for closed.Wait(patient) {
		line++
	}
	if line != (mostPatience-1)*leastLine || closed.Wait(usual) || !closed.Overtakes(patient) || closed.Overtakes(usual) {
		t.Errorf("%d may wait, or the line is not only for patient requests", line)
	}
	if closed.Refuses(usual, 2*Local.least, time.Second) {
		t.Error("requests that are held back on purpose counted as a queue")
	}
}

func TestNoUserTakesEveryPlace(t *testing.T) {
	closed, fill := closedAtItsLeast()
	for range 1000 { // which came while it was open
		closed.Begin(Claim{User: "batch", Timeout: UsualTimeout})
	}
	if taken := fill(Claim{User: "web", Timeout: UsualTimeout}); taken == 0 || taken > Local.least/2 {
		t.Errorf("a second user got %d places", taken)
	}
}

func TestAStarvedNodeTakesNoLongLatencyForADelay(t *testing.T) {
	m := newModel(1, 1)
	m.throttles[0].Starved = true
	m.delay = time.Second
	m.offer(0.1, 20*time.Second)
	if o := m.offer(0.1, 5*time.Second); o.refused < o.offered/2 {
		t.Errorf("only %d of %d are refused", o.refused, o.offered)
	}
}
