package peers

import (
	"math"
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/model/hlc"
)

const (
	// targetQueue is how long bulk should make everything else wait on a link, wherever the queue forms. Up to calmQueue counts as none.
	targetQueue, calmQueue = 80 * time.Millisecond, 20 * time.Millisecond
	// The rate is set afresh after each interval of the peer's clock. It may rise sooner while there is no queue.
	interval, calmInterval = 200 * time.Millisecond, 40 * time.Millisecond
	// A machine that is short of processors delays fragments too, but it lets some through promptly now and then, which a full link
	// never does. So a link counts as full only once every fragment has been late for fullAfter, and then it does for fullFor.
	fullAfter, fullFor = 800 * time.Millisecond, 6 * time.Second

	leastRate, firstRate = 16 << 10, 1 << 20 // bytes a second
	firstTrip            = 100 * time.Millisecond
	// mostWindowBytes is what a transport keeps for a peer before it drops frames.
	mostWindowBytes = 32 << 20

	// A sender that keeps a queue cannot tell it from the way's own length. So all such senders stop together, once in each
	// drainPeriod of the hybrid clock, for long enough to empty it.
	drainPeriod, longestPause = 2 * time.Second, 250 * time.Millisecond

	// longQueue is more than senders that start together make, and more than any way grows by.
	longQueue = 2 * time.Second

	unmeasured = time.Duration(math.MaxInt64)
)

// congestion paces one lane's bulk for one peer. It sends at the rate at which the peer has been receiving, and a little faster or
// slower so as to keep targetQueue. As in LEDBAT, the queue is the rise of the one-way delay above its least, in which the two
// clocks' offset cancels. So a full link back does not count. journal/thin-links.md has the designs that lost.
type congestion struct {
	rate float64
	// smoothed is the rate that has lately been received, and proven the most that it has been since the link was last full.
	smoothed, proven float64
	whenFull         float64       // smoothed, as the link last was
	provenBefore     [3]float64    // at the ends of the last periods
	nextAt           time.Duration // when another fragment may leave
	ranDry           bool          // nothing was left to send after the last

	delay, trip least         // the first is one way
	queue       time.Duration // that the latest fragment to be acknowledged met
	promptAt    time.Duration // on the peer's clock, when a fragment last arrived that was not late, or followed a lull
	measure     measure
	// An interval last ended at measuredAt, with no queue at calmAt, and with the link full at fullAt.
	measuredAt, calmAt, fullAt time.Duration

	period                  int64
	periodBeganAt, pausedAt time.Duration
}

// least is the least of some time in this drainPeriod, and in the last that had any.
type least [2]time.Duration

func (l *least) note(sample time.Duration) { l[0] = min(l[0], sample) }
func (l *least) value() time.Duration      { return min(l[0], l[1]) }

func (l *least) endPeriod() {
	if l[0] != unmeasured {
		*l = least{unmeasured, l[0]}
	}
}

// measure is what is known of the present interval.
type measure struct {
	after           arrival       // the last fragment of the one before
	firstAt, lastAt time.Duration // when its own arrived
	queue           time.Duration // the least that any has met
	idled           bool          // the sender has had too little to send to use its rate
}

// arrival is a fragment, with the time on the peer's clock at which it got there.
type arrival struct {
	flight
	at time.Duration
}

func newCongestion() congestion {
	return congestion{rate: firstRate, delay: least{unmeasured, unmeasured}, trip: least{unmeasured, firstTrip}, fullAt: never}
}

// note takes an acknowledgement.
func (c *congestion) note(next arrival, now time.Duration) {
	m := &c.measure
	c.delay.note(next.at - next.sentAt)
	c.trip.note(now - next.sentAt)
	c.queue = next.at - next.sentAt - c.delay.value()
	if c.queue <= targetQueue || next.at-m.lastAt > fullAfter {
		c.promptAt = next.at
	}
	spansPause := m.after.sentAt <= c.pausedAt && c.pausedAt < next.sentAt
	if m.after.position != 0 && !spansPause {
		if m.queue == unmeasured {
			m.firstAt = next.at
		}
		m.queue, m.lastAt = min(m.queue, c.queue), next.at
		open := c.queue <= calmQueue && !c.wasFull(now)
		if next.at-m.firstAt < interval && !(open && next.at-m.after.at >= calmInterval) {
			return
		}
		// What has been held up on the way may arrive faster than the link could go on.
		took := max(next.at-m.after.at, next.sentAt-m.after.sentAt)
		received := float64(next.position-m.after.position) / took.Seconds()
		c.smoothed += (received - c.smoothed) * min(float64(took)/float64(2*interval), 1)
		c.proven = max(c.proven, c.smoothed)
		c.adjust(received, open, now)
	}
	c.measure = measure{after: next, lastAt: next.at, queue: unmeasured}
}

// wasFull is false again once the link has carried far more than it then did.
func (c *congestion) wasFull(now time.Duration) bool {
	return now-c.fullAt < fullFor && c.proven < 2*c.whenFull
}

// adjust ends an interval. Open means that the link may be far from full.
func (c *congestion) adjust(received float64, open bool, now time.Duration) {
	m := &c.measure
	// A change shows only after a trip and an interval. To make up the whole difference in that time would overshoot.
	gain := max(1+float64(targetQueue-(m.queue+c.queue)/2)/float64(2*(c.trip.value()+interval)), 0.8)
	switch {
	case open:
		c.rate = max(c.rate, 2*received)
	case m.queue <= targetQueue:
		// The step favours the slower senders on a link, so that all come to equal shares.
		step := math.Sqrt(received * leastRate / 4)
		c.rate = max(c.rate, received*gain+step)
	case m.idled: // it is those with a backlog that must give way
		c.rate = min(c.rate, max(2*c.proven, firstRate))
	case m.lastAt-c.promptAt < fullAfter:
		c.rate = min(c.rate, max(c.proven, received, leastRate))
	default:
		c.rate = max(c.smoothed*gain, leastRate)
		c.proven, c.whenFull, c.fullAt = c.smoothed, c.smoothed, now
	}
	if c.measuredAt = now; m.queue <= calmQueue {
		c.calmAt = now
	}
}

// allows reports whether another fragment may leave, when so many bytes are on their way.
func (c *congestion) allows(flyingBytes int, clock *hlc.Clock) bool {
	now, period := clock.Elapsed(), int64(clock.Now().Sub(0)/drainPeriod)
	// The hybrid clock stands still while it is ahead of real time.
	if period != c.period || now-c.periodBeganAt > drainPeriod*3/2 {
		c.period, c.periodBeganAt = period, now
		c.endPeriod(now)
	}
	// The window stops a sender that hears nothing. It leaves room for both ways' queues, or for a busy machine's pauses.
	slack := 6 * targetQueue
	if c.wasFull(now) {
		slack -= targetQueue
	}
	return now >= c.nextAt && flyingBytes < min(c.bytesIn(c.trip.value()+slack), mostWindowBytes)
}

func (c *congestion) endPeriod(now time.Duration) {
	before := c.delay.value()
	// No pause can empty a long queue. So it passes for the way's length only once this sender can no longer be its cause.
	if min(c.queue, c.measure.queue) <= longQueue || c.rate <= leastRate {
		c.delay.endPeriod()
		c.trip.endPeriod()
	}
	if c.delay.value()-before > targetQueue { // what seemed a queue has outlasted a pause, and so was a longer way
		c.rate = max(c.rate, slices.Max(c.provenBefore[:]))
	} else if lately := now - drainPeriod/2; c.calmAt < lately && c.measuredAt > lately {
		c.nextAt, c.pausedAt = max(c.nextAt, now+min(min(c.queue, c.measure.queue)+calmQueue, longestPause)), now
	}
	c.provenBefore = [...]float64{c.proven, c.provenBefore[0], c.provenBefore[1]}
}

// spend notes that a fragment has left. A sender that was late for it may make up as much as the queue could take.
func (c *congestion) spend(size int, now time.Duration) {
	c.measure.idled = c.measure.idled || c.ranDry && c.nextAt < now-targetQueue
	c.nextAt = max(c.nextAt, now-targetQueue) + time.Duration(float64(size)/c.rate*float64(time.Second))
}

// fragmentBytes returns the most that one fragment should carry, since nothing can pass one that has begun.
func (c *congestion) fragmentBytes() int {
	return min(max(c.bytesIn(calmQueue/2), 4<<10), frameBytes/2)
}

func (c *congestion) bytesIn(span time.Duration) int { return int(c.rate * span.Seconds()) }
