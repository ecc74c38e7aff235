package sim

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
)

// The fault in this file makes a region purge its stream (see regional/repair_purge.go):
//
//  1. The region and one machine of each other are cut off together. They are a quorum of the strong log, but no stream leaves.
//  2. The region makes strong writes, and weaker ones after them. The two machines go back to disks from before those.
//  3. The region is cut off alone, and struck. The others write it off, and go on.
//  4. It returns, and further faults hit the steps of its purge.
//
// The clients of the record begin no strong request from the cut to the end of step 2, so the checker allows no loss that it did not allow before.
// The lost writes go to books.

// A loss is one run of the fault.
type loss struct {
	*run
	shard  topology.ShardID
	region hlc.Region
	pair   []*world.Machine
	books  []*book
	// returnsOn has the region's disks from before its return, and disksWentBack means that some region has had older ones since.
	returnsOn     backup
	disksWentBack bool
}

func (r *run) loseStrongWrites() {
	if r.shape.NodesPerRegion < topology.CopiesPerRegion {
		return
	}
	l := &loss{run: r, shard: r.anyShard(), region: r.anyRegion()}
	for _, other := range l.region.Others() {
		l.pair = append(l.pair, pick(r.Random, r.roster(l.shard, other)...))
	}
	l.openBooks()
	defer func() { r.mayShowLostWrites[l.region].until = min(r.mayShowLostWrites[l.region].until, r.Now()) }()
	heal, lost := l.writeAndLose()
	if !lost {
		return
	}
	writtenOff := l.writeOff()
	if writtenOff {
		r.Counters["simulator: regions struck with lost writes"]++
		l.eachBook(l.writeLater)
	}
	r.awaitDurable(r.in(l.region)...)
	l.returnsOn = r.takeBackup()
	r.backups = []backup{l.returnsOn}
	r.note("%s is back in touch", r.Map.Regions[l.region])
	heal()
	if writtenOff { // otherwise the lost writes may rightly come back
		l.followPurge()
	}
}

// span is a stretch of time.
type span struct{ from, until time.Duration }

func (l *loss) eachBook(step func(*book)) {
	l.Together(len(l.books), func(index int) {
		if !l.books[index].spoiled {
			step(l.books[index])
		}
	})
}

// openBooks writes each book at any level in any region, and has every region show that.
func (l *loss) openBooks() {
	kinds := []bookKind{countBook, cartBook, threadBook, sortedBook}
	for _, kind := range slices.Repeat(kinds, 3) {
		key := fmt.Sprintf("{%s}book:%d", l.probeKeys[l.shard], len(l.bookKeys))
		l.books, l.bookKeys = append(l.books, &book{key: key, kind: kind}), append(l.bookKeys, key)
	}
	l.eachBook(func(b *book) {
		for range l.Random.IntN(4) {
			level := pick(l.Random, command.Causal, command.Causal, command.Strong)
			l.keep(b, &b.settled, l.drawWrite(b), level, pick(l.Random, l.region, l.anyRegion()), b.past)
		}
		read := parse(command.Causal, b.readAll()...)
		read.Past = b.past
		for region := range hlc.Region(hlc.Regions) {
			b.spoiled = b.spoiled || l.insist(l.in(region), read, preparation).Error != nil
		}
	})
}

// keep makes a write that must not be lost.
func (l *loss) keep(b *book, list *[]bookWrite, write bookWrite, level command.Level, in hlc.Region, past command.Past) {
	if b.spoiled || !l.enter(b, &write, level, l.in(in), past) {
		b.spoiled = true
		return
	}
	*list = append(*list, write)
}

// writeAndLose is steps 1 and 2. It leaves the region cut off, unless other faults have got in the way.
func (l *loss) writeAndLose() (heal func(), lost bool) {
	l.Sleep(max(l.Network.Horizon-l.Now(), 0))
	if !l.Until(preparation, l.allHealthy) {
		return nil, false
	}
	version, side := l.Map.Version, slices.Concat(l.in(l.region), l.pair)
	l.note("cut off %v", side)
	heal = l.Network.Separate(side, l.except(side))
	// The requests that the cut catches end, and their entries commit, before the disks are copied. So none of those may be lost.
	l.strongClosed = true
	defer func() { l.strongClosed = false }()
	l.Counters["simulator: strong requests cut off"] += uint64(l.strongRequests)
	if !l.Until(2*preparation, func() bool { return l.strongRequests == 0 }) {
		heal()
		return nil, false
	}
	l.idle(2 * time.Second)
	// A token would now name a publication that cannot leave, so the strong writes go without. The first are kept, but their publications are not.
	l.eachBook(func(b *book) {
		if l.Chance(0.3) {
			l.keep(b, &b.settled, l.drawWrite(b), command.Strong, l.region, command.Past{})
		}
	})
	if !l.commitInStrongLogs(side) || !l.awaitDurable(l.pair...) {
		heal()
		return nil, false
	}
	earlier := l.takeBackup()
	l.mayShowLostWrites[l.region] = span{l.Now(), math.MaxInt64}
	l.eachBook(l.writeInStruckRegion)
	l.idle(l.Between(0, time.Second))
	if l.Map.Version != version { // the pair may no longer be what makes the quorum
		heal()
		return nil, false
	}
	l.cutPower(l.pair...)
	for _, machine := range l.pair {
		l.note("%v gets its disk of %v", machine, earlier.at.Round(time.Millisecond))
		machine.ReplaceDisk(earlier.of(machine))
		l.restored[machine.ID] = true
	}
	l.abandonedHistory, l.everAbandoned = true, true
	heal()
	heal = l.cutOffRegion()
	l.switchOnLater(l.pair...)
	return heal, true
}

func (l *loss) cutOffRegion() (heal func()) {
	l.note("cut off %s", l.Map.Regions[l.region])
	return l.Network.Separate(l.in(l.region), l.except(l.in(l.region)))
}

// commitInStrongLogs reports whether each has committed any entry that a recorded request left in doubt.
func (l *loss) commitInStrongLogs(side []*world.Machine) bool {
	settled := true
	l.Together(l.shape.Shards, func(shard int) {
		at := l.in(l.region)
		holders := l.machines(l.Map.Holders(topology.ShardID(shard)))
		if !all(l.pair, func(m *world.Machine) bool { return slices.Contains(holders, m) }) {
			at = l.except(side)
		}
		probe := parse(command.Strong, "DEL", "{"+l.probeKeys[shard]+"}settled")
		if l.insist(at, probe, preparation).Error != nil {
			settled = false
		}
	})
	return settled
}

func (l *loss) writeInStruckRegion(b *book) {
	for range l.Random.IntN(3) {
		write := l.drawWrite(b)
		if l.enter(b, &write, command.Strong, l.in(l.region), command.Past{}) {
			l.Counters["simulator: strong writes lost"]++
		}
		b.lost = append(b.lost, write)
	}
	for range l.Random.IntN(4) {
		l.keep(b, &b.unsent, l.drawWrite(b), command.Causal, l.region, b.past)
	}
}

// writeOff is step 3, for a region that is cut off. It reports false if another region has needed this one to recover.
func (l *loss) writeOff() bool {
	struck := l.in(l.region)
	strike := l.strike
	if l.Chance(0.4) {
		l.cutPower(struck...)
		defer l.switchOnLater(struck...)
		strike = l.strikePoweredOff
	}
	l.idle(peers.CastAwayAfter)
	for range 5 { // a strike reaches only the processes that are running
		for _, machine := range struck {
			strike(machine)
		}
		l.idle(2 * time.Second)
		others := l.except(struck)
		if l.insist(others, l.probeRead(int(l.shard), command.Strong), time.Second).Error == nil {
			return slices.ContainsFunc(others, l.hasWrittenOff)
		}
	}
	return false
}

func (l *loss) hasWrittenOff(machine *world.Machine) (has bool) {
	machine.Visit(func(n *node.Node) {
		held := n.Replica(l.shard)
		has = held != nil && held.Agreed().AwaitsVetting(l.region)
	})
	return has
}

// writeLater may repeat a lost write, as a client would that has not heard of it.
func (l *loss) writeLater(b *book) {
	for _, write := range append(slices.Clone(b.lost), l.drawWrite(b)) {
		if l.Chance(0.5) && (write.onlyAdds() || len(b.unsent) == 0) {
			l.keep(b, &b.later, write, command.Strong, l.anyOther(l.region), command.Past{})
		}
	}
}

// purgeSteps each tell whether a region's copy has come to one.
var purgeSteps = []struct {
	name    string
	reached func(*regional.Machine) bool
}{
	{"vetting", (*regional.Machine).AwaitsVetting},
	{"answers", (*regional.Machine).AwaitsVoid},
	{"table", func(m *regional.Machine) bool { return m.Tainted() && !m.AwaitsVoid() }},
	{"copy", func(m *regional.Machine) bool { return m.Tainted() && m.Copying() }},
	{"epoch", func(m *regional.Machine) bool { return m.Purging() && !m.Tainted() }},
	{"sending", func(m *regional.Machine) bool { return m.Vetted() > 0 && !m.AwaitsVetting() && !m.Purging() }},
}

// followPurge is step 4. The books are read all through it.
func (l *loss) followPurge() {
	over := false
	l.Go(func() {
		for ; !over; l.Sleep(l.Between(0, 100*time.Millisecond)) {
			b := pick(l.Random, l.books...)
			l.audit(b, pick(l.Random, l.Machines...), command.Strong)
			l.audit(b, pick(l.Random, l.except(l.in(l.region))...), command.Causal)
		}
	})
	for range l.Random.IntN(4) {
		step := pick(l.Random, purgeSteps...)
		if l.awaitStep(step.reached) {
			l.note("the purge has come to its %s", step.name)
			l.Counters["simulator: faults at a purge's "+step.name]++
			l.disturb()
		}
	}
	// As in recover, the smallest limits can keep a busy cluster repairing for ever.
	l.Until(3*time.Second, l.allHealthy)
	l.Go(func() {
		for ; !over; l.Sleep(100 * time.Millisecond) {
			l.resumeAt = l.Now() + 200*time.Millisecond
		}
	})
	healthy := l.awaitHealthy("stuck: a region does not end its purge")
	over = true
	if healthy {
		l.eachBook(func(b *book) { l.closeBook(b, l.in(l.region)) })
	}
}

// awaitStep looks often, since some steps last for one round trip.
func (l *loss) awaitStep(reached func(*regional.Machine) bool) (came bool) {
	for end := l.Now() + 4*time.Second; !came && l.Now() < end; l.Sleep(2 * time.Millisecond) {
		for _, machine := range l.roster(l.shard, l.region) {
			machine.Visit(func(n *node.Node) {
				held := n.Replica(l.shard)
				came = came || (held != nil && held.Logs()[peers.RegionalLog].Leads() && reached(held.Regional()))
			})
		}
	}
	return came
}

func (l *loss) disturb() {
	_, leader := l.leaders(pick(l.Random, l.in(l.region)...), l.shard)
	choices := []func(){
		func() { l.cycle(l.switchOff, leader) },
		func() { l.cycle(l.switchOff, l.in(l.region)...) },
		l.crashMany, l.cutRegion, l.cutRegion, l.cutPartly, l.cutOneWay, l.duplicateFrames, l.skewClocks,
		l.strikeAgain, l.restoreStruckRegion, l.restoreStruckRegion, l.destroyAnotherRegion,
	}
	if l.shape.NodesPerRegion > topology.CopiesPerRegion && !l.shape.Lasting {
		choices = append(choices, func() { l.keepMoving(l.Now() + 2*time.Second) })
	}
	pick(l.Random, choices...)()
}

// strikeAgain loses nothing more, since the two machines keep their disks.
func (l *loss) strikeAgain() {
	heal := l.cutOffRegion()
	l.powerCycle(l.pair...)
	if l.writeOff() {
		l.Counters["simulator: regions struck again"]++
	}
	heal()
}

// restoreStruckRegion takes the region back to before its purge. Those disks have all the books' unsent writes.
func (l *loss) restoreStruckRegion() {
	if l.disksWentBack {
		return
	}
	l.disksWentBack = true
	l.destroyWith(l.region, func(machines []*world.Machine) {
		for _, machine := range machines {
			l.note("%v gets its disk from before the purge", machine)
			machine.ReplaceDisk(l.returnsOn.of(machine))
			l.restored[machine.ID] = true
		}
	})
}

// destroyAnotherRegion costs the books nothing, since each of their writes is in the struck region or in both others.
func (l *loss) destroyAnotherRegion() {
	if l.disksWentBack {
		return
	}
	l.disksWentBack = true
	l.destroyWith(l.anyOther(l.region), l.swapDisks)
}
