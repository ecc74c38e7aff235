package peers

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/wire"
)

// A machine is slow if its work waits, and its neighbours clearly do better with the same work. Neither is enough alone:
// in a region that is overloaded all over, or on one crowded host, there is nobody better to give the work to.
//
// A node compares its own processors and disk with what its neighbours say of theirs. It cannot judge its link, since
// a round trip does not say which end held it up. So those that share a log with it do: followers replace a leader
// that trails them (consensus/trailing.go), and a leader tells a follower that does.
//
// All of it is advice, and safety depends on none of it. journal/slow-machines.md has the measurements.
const (
	// judgeEvery is the period of all verdicts.
	judgeEvery = 100 * time.Millisecond
	// A write to the log, or a round trip in the region, is worth judging from noticeableWait.
	noticeableWait = 25 * time.Millisecond
	// A round trip of severeWait soon costs clients their answers.
	severeWait = 250 * time.Millisecond
	// A wait is clearly longer than another if it is over waitFactor times as long.
	waitFactor = 4
	// shunAfter keeps clients where they are through a hiccup. Stock ones cannot take a WATCH to another node.
	shunAfter = time.Second
)

// The weights of one period's evidence. So a verdict takes 2 s, 1 s or half a second.
const (
	slight, strong, severe = 1, 2, 4
	cleared                = -2
	proof                  = 20
)

// verdict holds from when its evidence amounts to proof until none is left.
type verdict struct {
	evidence int
	holds    bool
}

func (v *verdict) note(weight int) {
	v.evidence = min(max(v.evidence+weight, 0), proof)
	v.holds = v.evidence == proof || (v.holds && v.evidence > 0)
}

func weightIf(suspect bool, weight int) int {
	if suspect {
		return weight
	}
	return cleared
}

// Processors says how a node's process has lately fared for processor time. The zero value means that nothing is known.
type Processors struct {
	// Demand is the percent of the time for which its busiest lane had work, whether or not it had a processor.
	Demand uint8
	// Supply is the processor time that the process got, in percent of the time for which its lanes had work.
	// That does not grow with the load, so a leader's can be held against a follower's.
	Supply uint8
}

// ampleSupply is what any sound machine has. It is over 100, since a process has other threads than its lanes.
const ampleSupply = 150

// MeasureProcessors takes what a process used in a period, and for how much of that each lane had work.
func MeasureProcessors(period, used time.Duration, wanted []time.Duration) Processors {
	var all time.Duration
	for _, one := range wanted {
		all += one
	}
	return Processors{
		Demand: uint8(min(100*slices.Max(wanted)/max(period, 1), 100)),
		Supply: uint8(min(max(100*used/max(all, 1), 1), ampleSupply)),
	}
}

// full reports whether a lane has no time to spare, so that frames wait for it whatever the link.
func (p Processors) full() bool { return p.Demand >= 90 }

// SetProcessors may be called by any goroutine.
func (p *Peers) SetProcessors(latest Processors) { p.shared.knowledge.processors.Store(&latest) }

// pace is what a frame says of its sender's speed, and of its receiver's.
type pace struct {
	Processors
	shunned bool // the sender is slow, and clients should use others
	blames  bool // the receiver trails the sender's other followers
	// appliesLate means that the sender has fallen behind its own followers in applying a log.
	appliesLate bool
}

const paceSize = 3

func (p pace) encode(w *wire.Writer) {
	var flags byte
	if p.shunned {
		flags |= 1
	}
	if p.blames {
		flags |= 2
	}
	if p.appliesLate {
		flags |= 4
	}
	w.Bytes = append(w.Bytes, p.Demand, p.Supply, flags)
}

func decodePace(encoded []byte) pace {
	return pace{Processors{encoded[0], encoded[1]}, encoded[2]&1 != 0, encoded[2]&2 != 0, encoded[2]&4 != 0}
}

// slowness is what a node has found of its own speed.
type slowness struct {
	judgedAt              time.Duration
	processors            Processors
	starved, slowLog      verdict
	lateApply             verdict
	behindAt, overtakenAt time.Duration // see NoteLateApply
	// overloaded means that its lanes are full though it is as quick as its neighbours, who would do no better in its place.
	overloaded bool
	complaint  string
	fitAt      time.Duration // when last there was no complaint
	blamedAt   time.Duration // see BlameSelf
	shunned    bool
}

// traffic is what a node has found of its exchanges with a neighbour.
type traffic struct {
	// These are of the frames that have come in this period.
	frames, bytes int
	trips         time.Duration

	trip     time.Duration // the mean of the latest period that had a frame
	late     verdict
	heavy    bool          // much came while it was late
	blamedAt time.Duration // when last it trailed in a log that this node leads, or zero
}

func (t *traffic) note(trip time.Duration, bytes int) {
	t.frames, t.bytes, t.trips = t.frames+1, t.bytes+bytes, t.trips+trip
}

// judge ends a period, in which a round trip of up to usual was to be expected.
func (t *traffic) judge(usual time.Duration) {
	const heavyBytes = 25_000 // in a period, which is 2 Mbit/s
	if t.frames == 0 {
		return
	}
	t.trip = t.trips / time.Duration(t.frames)
	weight := slight
	if t.trip > severeWait {
		weight = severe
	}
	t.late.note(weightIf(t.trip > usual, weight))
	t.heavy = t.late.evidence > 0 && (t.heavy || t.bytes > heavyBytes)
	t.frames, t.bytes, t.trips = 0, 0, 0
}

// judgeSpeed returns why this node is slow, if it is. A pause counts as one period, however long it was.
func (p *knowledge) judgeSpeed() (complaint string) {
	s, now := &p.vitals.slowness, p.clock.Elapsed()
	if now-s.judgedAt < judgeEvery {
		return s.complaint
	}
	steady := now-s.judgedAt < slowAfter
	s.judgedAt = now
	if latest := p.processors.Load(); latest != nil {
		s.processors = *latest
	}
	blamed := p.judgeTraffic()
	short, compared := p.shortOfProcessors()
	s.overloaded = steady && compared && !short && s.processors.full()
	s.starved.note(weightIf(short, strong))
	s.slowLog.note(weightIf(p.writesSlowly(), slight))
	excused := !s.lateApply.holds && slices.ContainsFunc(p.neighbours, p.Excuses)
	s.lateApply.note(weightIf(p.lately(s.overtakenAt) && !excused, strong))
	p.judgeBenches()
	switch {
	case s.starved.holds:
		s.complaint = "it gets far less processor time than its neighbours"
	case s.slowLog.holds:
		s.complaint = "its disk is far slower than its neighbours'"
	case s.lateApply.holds:
		s.complaint = "it applies its logs far later than its neighbours"
	case blamed || p.lately(s.blamedAt):
		s.complaint = "it answers far later than its neighbours"
	default:
		s.complaint, s.fitAt = "", now
	}
	s.shunned = now-s.fitAt > shunAfter || (s.shunned && p.health != Well)
	p.noteQuicker()
	return s.complaint
}

func (p *knowledge) noteQuicker() {
	if !p.vitals.slowness.shunned {
		p.quicker.Store(nil)
		return
	}
	var quicker []topology.NodeID
	for _, id := range p.neighbours {
		if p.Near(id) && !p.Lost(id) && !p.Shunned(id) {
			quicker = append(quicker, id)
		}
	}
	p.quicker.Store(&quicker)
}

// Quicker returns nil unless this node is Shunned. It then lists the nodes of its region that clients should use instead.
// Any goroutine may call it, and none may change the list.
func (p *Peers) Quicker() []topology.NodeID {
	if list := p.shared.knowledge.quicker.Load(); list != nil {
		return *list
	}
	return nil
}

// judgeTraffic reports whether a leader blames this node.
func (p *knowledge) judgeTraffic() (blamed bool) {
	for _, id := range p.neighbours {
		other := &p.all[id]
		other.traffic.judge(p.usualTrip(id))
		blamed = blamed || (other.pace.blames && p.Silence(id) < lostAfter)
	}
	return blamed
}

// usualTrip allows for distance, and for a full lane at either end. Whoever led would have one, and throttles bound its queue.
func (p *knowledge) usualTrip(id topology.NodeID) time.Duration {
	switch theirs := p.all[id].pace; {
	case theirs.full() || p.vitals.slowness.processors.full():
		return waitFactor * severeWait
	case !p.Near(id) || theirs.Supply == 0:
		return severeWait
	}
	return noticeableWait
}

// shortOfProcessors also reports whether there was anyone to compare with.
func (p *knowledge) shortOfProcessors() (short, compared bool) {
	const hinderingDemand = 60
	s := &p.vitals.slowness
	demand := s.processors.Demand
	if s.starved.holds {
		demand *= 2 // it has less to do without its leads, and must not take them back for that
	}
	better, all := p.countPartners(func(other *peer) (bool, bool) {
		return int(other.pace.Supply) > 2*int(s.processors.Supply), other.pace.Supply != 0
	})
	return demand >= hinderingDemand && better > all/2, all > 0 && s.processors.Supply != 0
}

func (p *knowledge) writesSlowly() bool {
	own := p.vitals.diskDelay
	better, all := p.countPartners(func(other *peer) (bool, bool) { return own > waitFactor*other.diskDelay, true })
	return own > noticeableWait && better > all/2
}

// countPartners counts the living nodes that share a regional log with this one and can be compared with it, and those of them that do better.
func (p *knowledge) countPartners(compare func(*peer) (doesBetter, known bool)) (better, all int) {
	for _, id := range p.neighbours {
		if other := &p.all[id]; other.pingEvery == regionalPing && p.Alive(id) {
			if doesBetter, known := compare(other); known && doesBetter {
				better, all = better+1, all+1
			} else if known {
				all++
			}
		}
	}
	return better, all
}

// Trails reports whether a node's frames have for some time come late, and clearly later than those of another, which is alive.
// Both must be of this region.
func (p *knowledge) Trails(id, other topology.NodeID) bool {
	its, others := &p.all[id].traffic, &p.all[other].traffic
	return its.late.holds && its.trip > noticeableWait && p.Alive(other) && !others.late.holds && its.trip > waitFactor*others.trip
}

// Clogged reports whether what is sent to a node waits long behind earlier frames.
func (p *knowledge) Clogged(id topology.NodeID) bool { return p.all[id].traffic.trip > severeWait }

// LongClogged reports whether that has lasted.
func (p *knowledge) LongClogged(id topology.NodeID) bool {
	return p.Clogged(id) && p.all[id].traffic.late.holds
}

// BlameSelf makes this node slow, for as long as it is called at each tick.
func (p *Peers) BlameSelf() {
	p.lock().vitals.slowness.blamedAt = p.clock.Elapsed()
	p.copyAndUnlock(p.self)
}

// NoteLateApply is called at each tick for a log that this node is behind in applying. That counts against it if a follower is not.
func (p *Peers) NoteLateApply(overtaken bool) {
	s := &p.lock().vitals.slowness
	if s.behindAt = p.clock.Elapsed(); overtaken {
		s.overtakenAt = s.behindAt
	}
	p.copyAndUnlock(p.self)
}

// Blame tells a follower that it is slow, for as long as this is called at each beat. It does not if another neighbour
// comes late too, since it may then be this node's own link that is full.
func (p *Peers) Blame(id topology.NodeID) {
	if !p.anotherComesLate(id) {
		p.lock().all[id].traffic.blamedAt = p.clock.Elapsed()
		p.copyAndUnlock(id)
	}
}

func (p *knowledge) tellPace(to *peer) pace {
	return pace{p.vitals.slowness.processors, p.vitals.slowness.shunned, p.lately(to.traffic.blamedAt), p.vitals.slowness.lateApply.holds}
}

func (p *knowledge) lately(at time.Duration) bool { return at != 0 && p.clock.Since(at) < 2*judgeEvery }

// NoteLoad says that the lane has so much to do that a change of leader would cost its clients dearly.
func (p *Peers) NoteLoad() { p.loadedAt = p.clock.Elapsed() }

// UnderLoad looks some seconds back, since a lane that stalls finishes nothing.
func (p *Peers) UnderLoad() bool { return p.loadedAt != 0 && p.clock.Since(p.loadedAt) < 3*time.Second }

// Slow reports whether this node has been found clearly slower than its neighbours, which takes more than a hiccup.
func (p *knowledge) Slow() bool { return p.vitals.slowness.complaint != "" }

// Shunned reports whether a node says that it is slow, so that its clients should use others.
func (p *knowledge) Shunned(id topology.NodeID) bool {
	if id == p.self {
		return p.vitals.slowness.shunned
	}
	return p.all[id].pace.shunned
}
