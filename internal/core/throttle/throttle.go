// Package throttle decides how many requests of one kind a node takes on at a time, once it is offered more than it can do.
//
// A request that is taken on costs every replica its work, even if it is answered too late. So past its capacity a node
// that took everything would finish almost nothing in time, and leave its writes in doubt. A refusal costs next to nothing,
// and says that the write was not applied.
//
// A throttle is open until answers have been slow for a while, so a hiccup, a failover or a client with a long pipeline meets no
// limit. It then keeps just enough in progress for them to take a margin longer than with no queue, as TCP Vegas does
// with packets, and opens again once it has had nothing to refuse.
//
// Slow answers may also come of a slow disk or link, and to refuse requests then gains nothing. Only a queue gets shorter
// when fewer are let in. So each cut of the limit is a trial: if answers get no quicker, their time is taken for that with
// no queue, however long it is, and the throttle opens. journal/overload.md has the measurements.
package throttle

import "time"

// Kind is a class of requests that take about as long as each other.
type Kind struct {
	// slow is the latency that closes a throttle, and margin the least wait in queues that a closed one aims at.
	slow, margin time.Duration
	// least is admitted however slow the answers are.
	least int
	// mayLag means that a fault far away can make them slow for long. So they are slow only for their own timeouts.
	mayLag bool
}

var (
	// Local requests need only their own region.
	Local = Kind{slow: 250 * time.Millisecond, margin: 25 * time.Millisecond, least: 8}
	// Strong ones need another too.
	Strong = Kind{slow: 600 * time.Millisecond, margin: 100 * time.Millisecond, least: 16, mayLag: true}
)

// Pressure is what the rest of a node shows of its load.
type Pressure uint8

// A node is Crowded while it has many requests in progress, and Flooded while it refuses some for that.
const (
	Light Pressure = iota
	Crowded
	Flooded
)

const (
	// The requests that a hiccup held up are slow too, but they finish together and the queue is then gone.
	// So a throttle closes only once slow ones, and no others, have been finishing for this long, and so many have.
	lasting, leastSlow = 400 * time.Millisecond, 32
	// It also closes on a shorter queue, of so many margins, if that stands for longer. In a flood the least busy region would
	// otherwise stay just short of slow, and go on taking writes that the other regions must apply.
	queuedMargins, queueLasting = 3, time.Second
	// A closed throttle opens once it has refused nothing for this long.
	calm = 2 * time.Second
	// drainTime is for a queue that other throttles feed too, and which must go before a cut here can show.
	drainTime = 2 * time.Second
	// shortestRound keeps the limit from following the noise of a few answers.
	shortestRound = 20 * time.Millisecond
	// mostCut is the least part of a limit that one round leaves, and the most that a trial does.
	mostCut = 0.5
	// memory is about how many answers a mean is of.
	memory = 16
	// noise is the part by which two latencies may differ, and still be the same.
	noise = 0.2
)

// Throttle follows the requests of one kind to one shard.
type Throttle struct {
	kind Kind
	places
	// base is how long a request takes with no queue, and mean how long the latest have taken.
	base, mean, learntAt time.Duration
	// These are the latest requests, if they were slow, and if they waited in a queue.
	slowRun, queuedRun streak

	// limit is zero while the throttle is open.
	limit     float64
	refusedAt time.Duration
	round     round
	trial     trial
	// Until briefUntil a trial needs only one round, so that a delay costs few refusals. That is for a throttle that has
	// just closed, and ends at any sign of a queue.
	briefUntil time.Duration
	// retrial means that Reconsider began the brief trials, in a flood.
	retrial bool
	// doubted is the delay that Reconsider has forgotten, until it has been found again or disproved.
	doubted doubt
	raised  raise
	// probationUntil follows a trial that opened the throttle. If a queue builds up by then, there is a flood after all.
	probationUntil time.Duration
	// regaining means that no queue has shown since a trial.
	regaining bool
	// Starved is set while the node is short of processor time. Slow answers are then the work of some flood, whatever a trial shows.
	Starved bool
}

// round is the time from one change of the limit to the next. It counts only the requests that began in it, since the
// others show nothing of the change.
type round struct {
	beganAt  time.Duration
	finished int
	total    time.Duration
	// expired means that some ran out of time, and so took as long as they could however long the queue was.
	expired bool
}

// trial is a run of cuts that have made answers no quicker.
type trial struct {
	beganAt time.Duration
	// Before it, so many were in progress, and took so long.
	level  float64
	took   time.Duration
	rounds int
}

// raise says when a trial first raised the base, and from what. It is zero if none has.
type raise struct{ at, from time.Duration }

// doubt is a base, and the limit that there was beside it. It is zero if there is none.
type doubt struct {
	base  time.Duration
	level float64
}

// New returns an open throttle.
func New(kind Kind) Throttle { return Throttle{kind: kind, places: places{byUser: Tally{}}} }

// margin grows with the base, as the spread of latencies does.
func (t *Throttle) margin() time.Duration { return max(t.kind.margin, t.base/3) }

// Note takes a request that has had its work done.
func (t *Throttle) Note(began, timeout time.Duration, pressure Pressure, now time.Duration) {
	if t.limit == 0 {
		t.watch(now-began, timeout, pressure, now)
		return
	}
	r := &t.round
	if began < r.beganAt {
		if t.trial.beganAt == r.beganAt { // only these show how long the queue had grown by then
			t.trial.took += (now - began - t.trial.took) / memory
		}
		return
	}
	r.finished++
	r.total += now - began
	r.expired = r.expired || now-began > timeout*7/8
	// The first to finish are the quickest, so a round waits for a good part of those that it let in.
	if now-r.beganAt >= shortestRound && float64(r.finished) >= min(t.limit, float64(t.inProgress))/2 {
		t.adjust(r.total/time.Duration(r.finished), now)
	}
}

// watch decides whether an open throttle should close.
func (t *Throttle) watch(took, timeout time.Duration, pressure Pressure, now time.Duration) {
	sudden := took > 2*t.mean
	t.learnBase(took, now)
	if now < t.probationUntil { // a hiccup must not undo what the trial showed, and its own refusals are no word of a flood
		t.queuedRun.note(took > t.base+2*t.margin(), sudden, now)
		if pressure != Light && t.queuedRun.hasLasted(lasting) {
			t.close(now)
		}
		return
	}
	if pressure == Flooded && t.mean > t.base+2*t.margin() {
		t.close(now)
		return
	}
	slow, queued := t.kind.slow, t.base+queuedMargins*t.margin()
	if t.kind.mayLag {
		slow = time.Duration(float64(slow) * Patience(timeout))
	}
	t.slowRun.note(took > max(slow, queued), sudden, now)
	t.queuedRun.note(!t.kind.mayLag && took > queued, sudden, now)
	if pressure == Crowded && (t.slowRun.hasLasted(lasting) || t.queuedRun.hasLasted(queueLasting)) {
		t.close(now)
	}
}

// streak is an unbroken run of requests that took too long.
type streak struct {
	firstAt, lastAt time.Duration // when they finished
	count           int
	// sudden means that the first took over twice as long as those before it.
	sudden bool
}

func (s *streak) note(tooLong, sudden bool, now time.Duration) {
	if !tooLong {
		s.count = 0
		return
	}
	if s.count == 0 || now-s.lastAt > calm {
		*s = streak{firstAt: now, sudden: sudden}
	}
	s.lastAt = now
	s.count++
}

func (s *streak) hasLasted(length time.Duration) bool {
	return s.count >= leastSlow && s.lastAt-s.firstAt >= length
}

// learnBase follows the mean down. It rises only with time, so that a queue which grows is not taken for it, and
// past slow only by a trial.
func (t *Throttle) learnBase(took, now time.Duration) {
	const rise = 100
	if t.learntAt == 0 {
		t.mean = took
		t.base = t.kind.slow / 4
		t.learntAt = now
	}
	t.mean += (took - t.mean) / memory
	t.base = min(t.base+(now-t.learntAt)/rise, t.mean, max(t.base, t.kind.slow))
	t.learntAt = now
}

// close sets the first limit by Little's law, but cuts no more than a trial needs until a flood is sure.
func (t *Throttle) close(now time.Duration) {
	t.retrial = false
	level := float64(t.inProgress)
	kept := float64(t.base+t.margin()) / float64(max(t.mean, 1))
	if now >= t.probationUntil && !t.queueGrows() {
		kept = max(kept, mostCut)
		t.briefUntil = now + drainTime + t.mean
	}
	t.limit = max(level*kept, float64(t.kind.least))
	t.refusedAt = now
	t.round = round{beganAt: now}
	t.trial = trial{beganAt: now, level: level, took: t.mean}
}

// queueGrows reports whether far more are in progress than the latest answers' rate and latency account for.
func (t *Throttle) queueGrows() bool {
	run := t.queuedRun
	if t.slowRun.count > run.count {
		run = t.slowRun
	}
	if !run.hasLasted(lasting) || (run.sudden && !t.Starved) { // after a step, answers take a while to reach their rate
		return false
	}
	steady := float64(run.count) * float64(t.mean) / float64(run.lastAt-run.firstAt)
	return float64(t.inProgress) > 1.5*steady
}

func (t *Throttle) open(now time.Duration) {
	t.limit = 0
	t.doubted = doubt{}
	t.briefUntil = 0
	t.regaining = false
	t.slowRun = streak{}
	t.queuedRun = streak{}
	t.learntAt = now
}

// adjust ends a round, whose requests took so long on average.
func (t *Throttle) adjust(took, now time.Duration) {
	// A delay comes as a step. A queue was still growing at the last cut, or has shrunk with it.
	grew, shrank := float64(t.trial.took) > float64(t.mean)*(1+1.5*noise), float64(took) < float64(t.trial.took)*(1-2*noise)
	if (grew || shrank) && !t.retrial {
		t.briefUntil = 0
	}
	t.mean = took
	t.base = min(t.base, (t.base+took)/2)
	if t.findsDelayAgain(took) {
		t.regain(min(took, t.doubted.base), now)
		return
	}
	if t.cutsGainNothing(took, now) {
		t.takeForDelay(took, now)
		return
	}
	const leastGrowth, mostGrowth = 1.25, 1.5
	ratio := float64(t.base+t.margin()) / float64(max(took, 1))
	// Only half of the way, since a queue that many throttles feed answers late to the change of each.
	factor := min(max((1+ratio)/2, mostCut), mostGrowth)
	t.regaining = t.regaining && took < t.base+t.margin()/2
	switch {
	case t.regaining:
		factor = 2
	case ratio >= 1: // or a delay of about the margin would keep the limit wherever it was
		factor = max(factor, leastGrowth)
		t.briefUntil = 0
	case now < t.briefUntil || now-t.trial.beganAt > drainTime/2: // small cuts would only draw the trial out
		factor = mostCut
	}
	if least := float64(t.kind.least); factor < 1 || t.refusedAt >= t.round.beganAt {
		// What is added evens out the shares of those throttles.
		t.limit = max(t.limit*factor+(factor-mostCut)*least/8, least)
	}
	t.round = round{beganAt: now}
}

// cutsGainNothing takes a round for the trial, and reports whether that has shown the latency to be no queue of this throttle's.
func (t *Throttle) cutsGainNothing(took, now time.Duration) bool {
	change := float64(took)/float64(max(t.trial.took, 1)) - 1
	least, brief := float64(t.kind.least), now < t.briefUntil
	// A queue that was still growing hides what the cuts have gained, unless there is nothing more to cut.
	if took <= t.base+t.margin()*7/8 || t.round.expired || change < -noise || (change > noise && (brief || t.limit > least)) {
		t.trial = trial{beganAt: now, level: t.limit, took: took}
		return false
	}
	if t.Starved && t.base >= t.kind.slow {
		return false
	}
	t.trial.rounds++
	deep := t.limit <= max(t.trial.level*mostCut, least)
	return deep && (brief || (now-t.trial.beganAt > drainTime && t.trial.rounds > 1))
}

// findsDelayAgain reports whether answers take as long as the doubted base, though the limit has been halved.
// Had a queue made up much of that base, they would now be quicker. To cut further would only leave the queue idle for more rounds.
func (t *Throttle) findsDelayAgain(took time.Duration) bool {
	change := float64(took)/float64(max(t.doubted.base, 1)) - 1
	if change < -noise {
		t.doubted = doubt{}
	}
	return t.limit <= t.doubted.level*mostCut && change < noise
}

// regain takes a time for that with no queue, and has the limit double in each round until a queue shows.
func (t *Throttle) regain(base, now time.Duration) {
	if t.raised.at == 0 {
		t.raised = raise{at: now, from: t.base}
	}
	t.base = base
	if t.Starved {
		t.base = min(base, t.kind.slow)
	}
	t.regaining = true
	t.briefUntil = 0
	t.doubted = doubt{}
	t.round = round{beganAt: now}
}

// takeForDelay gives the limit back.
//
// Trials end in floods too, and to open would then lengthen the queue. So the limit only doubles in each round until a
// queue shows, unless the throttle has only just closed, or that would take too many long rounds.
func (t *Throttle) takeForDelay(took, now time.Duration) {
	const latencies = 3 // for a new queue to form, and to show in answers
	brief := now < t.briefUntil
	t.regain(took, now)
	if mayOpen := (brief && !t.retrial) || (!brief && took > t.kind.slow); mayOpen && !t.Starved {
		t.probationUntil = now + drainTime + latencies*took
		t.open(now)
	}
}

// ReconsiderEvery is how often Reconsider is due. All of a cluster's throttles must have it at about the same moment.
const ReconsiderEvery = 10 * time.Second

// Reconsider forgets what trials have shown, if a flood is going on.
//
// To a throttle, a queue that others keep standing looks like a delay. It would then aim a margin higher, they would
// do the same, and so on without end. When they all cut together the queue goes, and only a real delay is found again.
func (t *Throttle) Reconsider(flooded bool, now time.Duration) {
	const latencies = 20 // so that beside a long delay most of the time is not spent on trials
	refusing := t.limit != 0 && now-t.refusedAt < calm/2
	if t.raised.at == 0 || now-t.raised.at < latencies*t.base || (!refusing && !flooded) {
		return
	}
	t.doubted = doubt{t.base, t.limit}
	t.base = min(t.base, t.raised.from)
	t.raised = raise{}
	t.regaining = false
	t.probationUntil = 0
	if t.limit != 0 {
		t.retrial = true
		t.briefUntil = now + drainTime + t.mean
	}
}
