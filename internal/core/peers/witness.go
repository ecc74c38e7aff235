package peers

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
)

// After an outage in which no process kept the time, wall clocks that have jumped look just like an outage of another length.
// Any machine that has yet to be heard may know better: it may still be running, or not have rebooted, or have a later disk.
// So wall clocks count an outage only with a witness. Until there is one, no lifetime ends by them.
//
// None begins either, which matters if the clocks have fallen behind: logs whose members have all rebooted wait for every
// machine too, or for the same two words of an operator (consensus/recovery). Logs on local disks do not (unwitnessed.go).

// A witness is a reason to believe that no machine which is still unheard knows the time better.
type witness uint8

const (
	noWitness witness = iota
	// uptimeWitness is a machine that has measured the outage by its monotonic clock.
	uptimeWitness
	// everyoneWitness means that there is nobody left to hear, but for machines that were struck or removed.
	everyoneWitness
	// operatorWitness is the word of trust-disks, which ends the wait for absent machines and brings a clock.
	operatorWitness
)

// witness returns the best that there is.
func (p *knowledge) witness() witness {
	living, dead := p.countUnheard()
	switch {
	case len(p.pollUptimes()) > 0:
		return uptimeWitness
	case living+dead == 0:
		return everyoneWitness
	case living == 0 && !p.anyoneRecalls(): // as on data from before version 4, whose logs may need no operator
		return everyoneWitness
	case p.time.word.clock.known:
		return operatorWitness
	}
	return noWitness
}

// countUnheard counts the machines that have yet to tell this process what they know of the time, by what the map says of them.
func (p *knowledge) countUnheard() (living, dead int) {
	for id := range topology.NodeID(len(p.cluster.Nodes)) {
		machine := &p.cluster.Nodes[id]
		switch {
		case id == p.self || p.all[id].wall.known:
		case machine.State == topology.Removed || p.time.struck[id]:
		case machine.Dead:
			dead++
		default:
			living++
		}
	}
	return living, dead
}

// anyoneRecalls reports whether this machine, or any that it has heard, has ever saved the time.
func (p *knowledge) anyoneRecalls() bool {
	return p.time.recalled.saved || slices.ContainsFunc(p.all, func(other peer) bool { return other.time.known })
}

// OperatorTolerance is how far an operator's clock may be from the nodes', and still bear them out.
const OperatorTolerance = 2 * time.Second

// byOperator widens what the wall clocks tell of the time, for nodes that go on without some machine on an operator's word.
func (p *knowledge) byOperator(told, walls bounds) bounds {
	operator, tolerance := p.time.word.clock.low, micros(OperatorTolerance)
	if p.absentMayServe() {
		tolerance = 0
	}
	if operator < told.low-tolerance {
		told.low = operator // the wall clocks may have jumped ahead
	}
	// An absent machine may yet bring a later time, and lifetimes that began meanwhile would lose the difference.
	// A dead one is no longer expected to, or nodes whose clocks had once stepped would never be sure again.
	if living, _ := p.countUnheard(); living > 0 {
		told.high = p.latestBy(walls)
		if operator > told.high+tolerance {
			told.high = operator
		}
	}
	return told
}

// absentMayServe reports whether the unheard machines may be writing by the true time, so that any difference between the clocks matters.
// One machine cannot, while others of its region are heard.
func (p *knowledge) absentMayServe() bool {
	var heard [hlc.Regions]bool
	for id := range topology.NodeID(len(p.cluster.Nodes)) {
		if id == p.self || p.all[id].wall.known {
			heard[p.cluster.Nodes[id].Region] = true
		}
	}
	living, _ := p.countUnheard()
	return living > 1 || living == 1 && slices.Contains(heard[:], false)
}

// contradictsWord reports whether a node that became sure of a time would then stamp writes earlier than an operator's clock.
func (p *knowledge) contradictsWord(estimate offset) bool {
	return p.witness() == operatorWitness && p.absentMayServe() && estimate < p.time.word.clock.low-micros(stampSlack)
}

// asksStrangers reports whether this node should hear even the machines that are not its neighbours. One node that has
// heard everyone can give the rest the time, and a connection between every pair would be too many. So the first shard's
// holders ask, and whichever node saw the wall clocks last, since the others may have to wait for it (afterOutage).
func (p *knowledge) asksStrangers() bool {
	t := &p.time
	if p.clock.Reading().Sure || !t.walls.majorityOf(len(t.electors)).known {
		return false
	}
	return p.cluster.Holds(p.self, 0) || (t.lead.seenAt != 0 && t.lead == p.lastLead())
}

// appendStrangersToAsk adds those of them that are due a ping. One that has been heard is pinged too,
// since it may be asking as well, and is sent no frame in reply.
func (p *knowledge) appendStrangersToAsk(ids []topology.NodeID) []topology.NodeID {
	if !p.asksStrangers() {
		return ids
	}
	for id := range topology.NodeID(len(p.cluster.Nodes)) {
		other := &p.all[id]
		stranger := other.pingEvery == 0 && id != p.self && p.cluster.Nodes[id].State != topology.Removed
		if stranger && p.clock.Since(other.sentAt) >= distantPing {
			ids = append(ids, id)
		}
	}
	return ids
}

// SetStruck says which machines an operator has given up. The set must not be changed afterwards.
func (p *Peers) SetStruck(struck map[topology.NodeID]bool) {
	node := p.lock()
	defer p.unlock()
	node.time.struck = struck
}

// word is what an operator's trust-disks has said of the time.
type word struct {
	clock bounds
	// confirmed is a time that has come, by that clock and the nodes' own (JudgeClock), or zero.
	confirmed offset
	// acceptsLoss lets writes go on, though their timestamps may be too early.
	acceptsLoss bool
}

// TakeOperatorClock takes the clock that came with an operator's word for a witness, and the part of it that is confirmed.
func (p *Peers) TakeOperatorClock(operator, confirmed hlc.Timestamp) {
	node := p.lock()
	defer p.unlock()
	now := node.clock.Elapsed()
	node.time.word = word{clock: boundsOf(operator, now, 0), confirmed: offsetOf(confirmed, now)}
}

// AcceptEarlyStamps adds to the last word that writes are to go on, however much of an outage the time may leave out.
func (p *Peers) AcceptEarlyStamps() {
	node := p.lock()
	defer p.unlock()
	node.time.word.acceptsLoss = true
}
