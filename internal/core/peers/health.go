package peers

import (
	"cmp"
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
)

// Health is a node's own opinion of its fitness to lead. Nothing that it
// decides affects safety.
type Health uint8

// A node must be Convalescent for a while before it is Well, so that one that
// comes and goes does not keep taking leadership back.
const (
	Unwell Health = iota
	Convalescent
	Well
)

const (
	// Each relapse doubles a node's convalescence, until it has been Well for the longest. A machine that its
	// host starves is unwell every few seconds, and would otherwise take all its leads back in between.
	shortestConvalescence, longestConvalescence = 2 * time.Second, 32 * time.Second
	// A node is slow if for slowAfter no peer in its region has answered within promptRoundTrip.
	promptRoundTrip = 60 * time.Millisecond
	slowAfter       = 400 * time.Millisecond
)

type vitals struct {
	startedAt  time.Duration
	promptAt   time.Duration
	unwellAt   time.Duration
	relapses   int
	abroad     bool          // it is linked with another region
	inTouchAt  time.Duration // when last it was, or no neighbour was either
	isolatedAt time.Duration // when last it seemed cut off from its region, or zero
	castAway   bool
	complaint  string
	hung       bool
	catchingUp bool
	room       Room
	diskDelay  time.Duration
	slowness   slowness
	wall       bounds // of this machine's wall clock, as of the latest tick
}

// SetWall gives a reading of this machine's wall clock, to pass on to peers.
func (p *knowledge) SetWall(wall time.Time) { p.wall = hlc.At(wall) }

// Wall returns the latest reading of this machine's wall clock, right or wrong.
func (p *knowledge) Wall() hlc.Timestamp { return p.wall }

// Tick pings quiet neighbours, sets the clock and judges this node's health.
// A complaint that is not empty is a reason, from elsewhere, to be Unwell.
func (p *Peers) Tick(complaint string) {
	p.condition.complaint = complaint
	s, node := p.shared, p.lock()
	quiet := make([]topology.NodeID, 0, 128)
	before := node.rest.activity
	if period := node.clock.Elapsed()/tickEvery + 1; period != s.tickedIn {
		s.tickedIn = period
		node.tick(s.worstCondition().complaint)
		node.calibrate()
		for _, id := range p.neighbours {
			if node.pingDue(id) {
				quiet = append(quiet, id)
			}
		}
		quiet = node.appendStrangersToAsk(quiet)
	}
	p.copyAllAndUnlock()
	if p.rest.activity != before {
		for _, id := range p.neighbours {
			p.open(id)
		}
	}
	for _, id := range quiet {
		p.ping(id)
	}
	p.tickBulk()
}

func (p *knowledge) tick(complaint string) {
	now := p.clock.Elapsed()
	if complaint != "" || p.health != Well {
		p.Work()
	}
	p.tickRest()
	p.noteLinks()
	p.noteSilent()
	p.noteIsolation()
	p.noteTethered()
	if !slices.ContainsFunc(p.neighbours, func(id topology.NodeID) bool { return p.all[id].pingEvery == regionalPing }) {
		p.vitals.promptAt = now // there is nobody to be slower than
	}
	complaint = cmp.Or(complaint, p.judgeSpeed())
	if now-p.vitals.promptAt > slowAfter && (p.vitals.slowness.overloaded || p.neighboursLag()) {
		p.vitals.promptAt = now
	}
	if complaint == "" && now-p.vitals.promptAt > slowAfter {
		complaint = "no node of its region answers it promptly"
	}
	if p.longStranded() && complaint == "" {
		complaint = "it cannot talk to the other regions, and its neighbours can"
	}
	if p.vitals.castAway = p.hearsTooFew(); p.vitals.castAway {
		complaint = "it hears neither another region nor most of its own"
	}
	p.vitals.complaint = complaint
	if complaint != "" && p.health == Well {
		p.vitals.fallIll(now)
	}
	switch {
	case complaint != "":
		p.health, p.vitals.unwellAt = Unwell, now
	case now-p.vitals.unwellAt < p.vitals.convalescence():
		p.health = Convalescent
	default:
		p.health = Well
	}
}

func (v *vitals) convalescence() time.Duration { return shortestConvalescence << v.relapses }

func (v *vitals) fallIll(now time.Duration) {
	wellFor := now - v.unwellAt - v.convalescence()
	switch {
	case v.unwellAt == v.startedAt || wellFor > longestConvalescence:
		v.relapses = 0
	case v.convalescence() < longestConvalescence:
		v.relapses++
	}
}

// JustWoken reports whether this node has been paused for long, and no tick has judged its health since.
// The frames that waited for it meanwhile give no prompt round trip, and so do not hide that.
func (p *knowledge) JustWoken() bool {
	return p.health != Unwell && p.clock.Since(p.vitals.promptAt) > 4*RestingBeat
}

// neighboursLag reports whether another region answers this node clearly sooner than its own does. If this node
// were the slow one, every round trip would be longer by the same amount.
func (p *knowledge) neighboursLag() bool {
	const unheard = time.Hour
	near, far := unheard, unheard
	for _, id := range p.neighbours {
		switch other := &p.all[id]; {
		case !p.Alive(id) || other.roundTrip == 0:
		case other.pingEvery == regionalPing:
			near = min(near, other.roundTrip)
		case other.pingEvery == strongPing:
			far = min(far, other.roundTrip)
		}
	}
	return near != unheard && far+promptRoundTrip/2 < near
}

// CastAwayAfter is the silence that makes a node CastAway.
const CastAwayAfter = 5 * time.Second

// CastAway reports whether this node has for some seconds heard neither another region nor most of its own.
// The rest of the cluster may take it for dead, and an operator may have them go on without it.
func (p *knowledge) CastAway() bool { return p.vitals.castAway }

func (p *knowledge) hearsTooFew() bool {
	living, heard := 1, 1
	for _, id := range p.neighbours {
		switch lately := p.Silence(id) < CastAwayAfter; {
		case lately && !p.Near(id):
			return false
		case lately:
			living, heard = living+1, heard+1
		case p.Near(id) && !p.cluster.Nodes[id].Dead:
			living++
		}
	}
	return heard <= living/2
}

// longStranded reports whether this node has for some time been linked with no other region, while a neighbour is.
// As a leader it would make its region's streams depend on a detour, which leaves none for a second cut.
func (p *knowledge) longStranded() bool {
	const patience = 3 * time.Second
	v, othersAbroad := &p.vitals, false
	v.abroad = false
	for _, id := range p.neighbours {
		v.abroad = v.abroad || !p.Near(id) && p.linked(id)
		othersAbroad = othersAbroad || p.Near(id) && p.Alive(id) && p.all[id].abroad
	}
	hasForeignNeighbours := slices.ContainsFunc(p.neighbours, func(id topology.NodeID) bool { return !p.Near(id) })
	if v.abroad || !othersAbroad || !hasForeignNeighbours {
		v.inTouchAt = p.clock.Elapsed()
	}
	return p.clock.Since(v.inTouchAt) > patience
}

// Complaint says why this node is Unwell, or is empty.
func (p *knowledge) Complaint() string { return p.vitals.complaint }

// Alive reports whether a node has been heard from lately. This node always has.
func (p *knowledge) Alive(id topology.NodeID) bool {
	const missedPings = 4
	if id == p.self {
		return true
	}
	return int(id) < len(p.all) && !p.Disconnected(id) && p.clock.Since(p.all[id].heardAt) < missedPings*p.all[id].pingEvery
}

// NoteDisconnection takes word that a peer has closed its connection, as the kernel does for a process that dies.
// That is only a hint, which the peer's next frame cancels, but it comes long before its silence would be noticed.
func (p *Peers) NoteDisconnection(id topology.NodeID) {
	if int(id) < len(p.all) {
		p.lock().all[id].disconnected = true
		p.copyAndUnlock(id)
	}
}

// Disconnected reports whether a peer has closed its connection, and not been heard since.
func (p *knowledge) Disconnected(id topology.NodeID) bool { return p.all[id].disconnected }

// SetHung says whether this node's disk has stopped taking writes.
func (p *Peers) SetHung(hung bool) { setCondition(p, &p.condition.hung, hung) }

// Hung reports whether a node last said that its disk takes no writes.
func (p *knowledge) Hung(id topology.NodeID) bool {
	if id == p.self {
		return p.vitals.hung
	}
	return p.all[id].hung
}

// SetCatchingUp says whether this node has much to take in from other regions, or will have once it hears them again, or from its own region.
func (p *Peers) SetCatchingUp(catchingUp bool) { setCondition(p, &p.condition.catchingUp, catchingUp) }

// CatchingUp reports whether a node last said so. It may be Well, but is likely to turn slow.
func (p *knowledge) CatchingUp(id topology.NodeID) bool {
	if id == p.self {
		return p.vitals.catchingUp
	}
	return p.all[id].catchingUp
}

// Room is how short a node is of disk.
type Room uint8

// A Full node refuses clients' writes. One that is Exhausted needs what room is left in order to free more,
// and one that is Spent cannot spare it even to catch up for a shard that needs it. One that is Bare cannot
// even for a strong log that stands between its backlog and the other regions.
const (
	Ample Room = iota
	Full
	Exhausted
	Spent
	Bare
)

// SetRoom says how short this node is of disk.
func (p *Peers) SetRoom(room Room) { setCondition(p, &p.condition.room, room) }

// Room returns what a node says of its disk. One that is not alive says nothing, which is Ample.
func (p *knowledge) Room(id topology.NodeID) Room {
	switch {
	case id == p.self:
		return p.vitals.room
	case !p.Alive(id):
		return Ample
	}
	return p.all[id].room
}

// SetDiskDelay says how long a write to this node's log takes at present.
func (p *Peers) SetDiskDelay(delay time.Duration) { setCondition(p, &p.condition.diskDelay, delay) }

// DurableTrip returns how long a node takes to hear of something, write it to its log, and be heard to say so.
func (p *knowledge) DurableTrip(id topology.NodeID) time.Duration {
	if id == p.self {
		return p.vitals.diskDelay
	}
	return p.all[id].roundTrip + p.all[id].diskDelay
}

// Absence returns how long a node has been silent or Hung, as WaitedFor counts.
func (p *knowledge) Absence(id topology.NodeID) time.Duration {
	if int(id) >= len(p.all) {
		return 0 // it is in a later map, so its frames are not yet heard
	}
	if id != p.self && p.Hung(id) {
		return p.clock.Waited(p.all[id].hungAt)
	}
	return p.WaitedFor(id)
}

// HearsEveryRegion reports whether some neighbour in each other region is Alive.
func (p *knowledge) HearsEveryRegion() bool {
	for _, region := range p.regionOf(p.self).Others() {
		if !slices.ContainsFunc(p.neighbours, func(id topology.NodeID) bool { return p.regionOf(id) == region && p.Alive(id) }) {
			return false
		}
	}
	return true
}

// Health returns a node's health. One that is not alive is Unwell.
func (p *knowledge) Health(id topology.NodeID) Health {
	switch {
	case id == p.self:
		return p.health
	case !p.Alive(id):
		return Unwell
	}
	return p.all[id].health
}

// RoundTrip returns the latest round trip measured to a node.
func (p *knowledge) RoundTrip(id topology.NodeID) time.Duration { return p.all[id].roundTrip }

// Silence returns how long it is since any of these nodes was heard from, or since this one started.
func (p *knowledge) Silence(ids ...topology.NodeID) time.Duration {
	latest := p.vitals.startedAt
	for _, id := range ids {
		if id == p.self {
			return 0
		}
		latest = max(latest, p.all[id].heardAt)
	}
	return p.clock.Since(latest)
}

// WaitedFor is Silence by hlc.Clock.Waited, which allows for this node's own stalls. Whatever goes on without a silent node must use it.
func (p *knowledge) WaitedFor(ids ...topology.NodeID) time.Duration {
	return p.clock.Waited(p.clock.Elapsed() - p.Silence(ids...))
}
