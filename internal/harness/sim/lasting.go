package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
)

// The faults in faults.go end by themselves within seconds, which hides any outage that lasts as long as its cause.
// Those in this file stay until the oracle in liveness.go has seen what the cluster serves in spite of them.

// addLasting has a run go on to lasting faults. The rules of availability speak of full groups,
// probes need room, and a retry can come very late, so the shape may have to change.
func (s *Shape) addLasting() {
	usual := node.DefaultLimits()
	s.NodesPerRegion = max(s.NodesPerRegion, topology.CopiesPerRegion)
	s.Limits.Requests, s.Limits.OnceWindow, s.Limits.TraceLife = usual.Requests, usual.OnceWindow, usual.TraceLife
	s.Lasting = true
}

// An episode is a few changes for the worse or the better, most of them to one shard's machines in one region.
type episode struct {
	*oracle
	shard   topology.ShardID
	region  hlc.Region
	inForce []lastingFault
	partial bool // it also draws on the faults in partial.go
}

type lastingFault struct {
	name string
	lift func()
}

// injectLastingFaults returns once it has lifted them all.
func (r *run) injectLastingFaults() {
	// Clients slow down, since the episode is long and a busy second is dear.
	think := r.shape.Think
	r.shape.Think = time.Second
	defer func() { r.shape.Think = think }()
	r.Sleep(max(r.Network.Horizon-r.Now(), 0))
	if !r.awaitHealthy("stuck: a node does not become ready") {
		return
	}
	if !r.Until(recoveryBound, func() bool { return !slices.ContainsFunc(r.Machines, passesOverAShard) }) {
		r.Failf("stuck: a shard stays behind the frontier", "although every node is ready")
		return
	}
	e := &episode{oracle: r.newOracle(), shard: r.anyShard(), region: r.anyRegion(), partial: r.result.Options.Partial}
	if e.partial && r.shape.NodesPerRegion > topology.CopiesPerRegion && e.Chance(0.5) {
		e.playMove()
	} else {
		e.play()
	}
	for len(e.inForce) > 0 {
		e.lift(0)
	}
}

func (e *episode) play() {
	lasting := []func(){e.killForGood, e.hangDisk, e.lag, e.lag, e.cutRegion, e.cutRegion, e.isolate}
	if e.partial {
		lasting = append(lasting, e.killForGood, e.slowDisks, e.slowDisks, e.cutLinks, e.cutLinks, e.cutLinks)
	}
	passing := []func(){e.restartOne, e.restartOne, e.restartOne, e.restartMany}
	first := lasting
	if e.Chance(0.2) {
		first = passing
	}
	pick(e.Random, first...)()
	later := slices.Concat(lasting, passing, passing, []func(){e.cutPair, e.cutPair, e.blackOut, e.liftOne, e.liftOne})
	changes := 1 + e.Random.IntN(3)
	if e.has("cut") && e.Chance(0.3) {
		changes = 0
	}
	for range changes {
		if e.Chance(0.3) {
			e.Sleep(spread(e.Random, time.Millisecond, 3*time.Second))
		} else if !e.freeze(e.drawHold()) {
			return
		}
		pick(e.Random, later...)()
	}
	if e.freeze(0) && e.trustDisks() && e.has("cut") {
		e.healRegion()
	}
}

// trustDisks often plays an operator who vouches for a region that waits. The word is true, since no episode
// restores a disk. It reports whether the cluster then did all that it owes.
func (e *episode) trustDisks() bool {
	waits := slices.DeleteFunc(e.waits(), func(w wait) bool { return w.strong })
	if len(waits) == 0 || e.Chance(0.3) {
		return true
	}
	region := pick(e.Random, waits...).region
	e.note("the disks of %s are trusted", e.Map.Regions[region])
	for _, machine := range e.in(region) {
		if e.model.Facts().Machines[machine.ID].Present() {
			machine.TrustDisk()
		}
	}
	e.observe()
	return e.freeze(0)
}

// drawHold straddles the times after which a member loses its vote, and a hung node withdraws.
func (e *episode) drawHold() time.Duration {
	switch {
	case e.Chance(0.45):
		return 0
	case e.Chance(0.4):
		return e.Between(5*time.Second, 25*time.Second)
	case e.has("hang"):
		return pick(e.Random, 25*time.Second, 61*time.Second)
	}
	return 31 * time.Second
}

// add puts a fault in force. Its effect on the world has just been made.
func (e *episode) add(name string, lift func()) {
	e.inForce = append(e.inForce, lastingFault{name, lift})
	e.Counters["simulator: lasting "+name]++
	if e.has("link cut") && !e.everyCutHasAWayRound() {
		e.lift(e.find("link cut"))
	}
	e.observe()
}

func (e *episode) find(name string) int {
	return slices.IndexFunc(e.inForce, func(fault lastingFault) bool { return fault.name == name })
}

func (e *episode) has(name string) bool { return e.find(name) >= 0 }

func (e *episode) lift(index int) {
	fault := e.inForce[index]
	e.inForce = slices.Delete(e.inForce, index, index+1)
	e.note("lift the %s", fault.name)
	fault.lift()
	if e.has("link cut") && !e.everyCutHasAWayRound() {
		e.lift(e.find("link cut"))
	}
	e.observe()
}

func (e *episode) liftOne() {
	if len(e.inForce) > 0 {
		e.lift(e.Random.IntN(len(e.inForce)))
	}
}

// target picks a machine that nothing is wrong with, and favours the episode's own. It returns nil if there is none.
func (e *episode) target() *world.Machine {
	candidates := e.sound(e.roster(e.shard, e.region))
	if len(candidates) == 0 || e.Chance(0.2) {
		candidates = e.sound(e.Machines)
	}
	if len(candidates) == 0 {
		return nil
	}
	return pick(e.Random, candidates...)
}

func (e *episode) killForGood() {
	if victim := e.target(); victim != nil {
		pick(e.Random, e.kill, e.cutPower)(victim)
		e.stayOff(victim)
	}
}

func (e *episode) stayOff(victim *world.Machine) {
	e.note("%v stays off", victim)
	e.add("death", func() { e.switchOn(victim) })
}

func (e *episode) hangDisk() {
	if victim := e.target(); victim != nil && !e.has("hang") {
		e.note("disk of %v hangs", victim)
		e.add("hang", victim.HangDisk())
	}
}

// lag spares clusters with tiny chunks. A snapshot takes a round trip for each, so no bound would hold there.
func (e *episode) lag() {
	victim := e.target()
	if victim == nil || e.has("lag") || e.has("slow disk") || e.Limits.ChunkBytes < node.DefaultLimits().ChunkBytes {
		e.killForGood()
		return
	}
	victim.Lag = spread(e.Random, 200*time.Millisecond, 2*time.Second).Round(time.Millisecond)
	if e.partial && e.Chance(0.4) {
		victim.Lag = e.Between(1800*time.Millisecond, 3*time.Second).Round(time.Millisecond)
	}
	e.note("%v keeps lagging by %v", victim, victim.Lag)
	e.add("lag", func() { victim.Lag = 0 })
}

func (e *episode) isolate() {
	if victim := e.target(); victim != nil && !e.has("isolation") {
		alone := []*world.Machine{victim}
		e.note("%v stays isolated", victim)
		others := e.except(alone)
		if e.partial && e.Chance(0.4) {
			e.note("but only from its region")
			others = e.neighboursOf(victim)
		}
		e.add("isolation", e.part(alone, others))
	}
}

func (e *episode) cutRegion() {
	if e.has("cut") {
		e.cutPair()
		return
	}
	region := e.anyRegion()
	e.note("%s stays cut off", e.Map.Regions[region])
	e.add("cut", e.part(e.in(region), e.except(e.in(region))))
	e.overflowBacklogs()
}

// overflowBacklogs writes more to the episode's shard, in each region, than is kept for another, if that is little.
func (e *episode) overflowBacklogs() {
	const valueBytes, keys = 512, 4
	if e.Limits.BacklogBytes == node.DefaultLimits().BacklogBytes {
		return
	}
	e.note("shard %d is written past its backlog", e.shard)
	e.Together(hlc.Regions, func(region int) {
		machines := e.sound(e.in(hlc.Region(region)))
		for count := 0; len(machines) > 0 && count <= e.Limits.BacklogBytes/valueBytes+1; count++ {
			key := e.probeKey(e.shard, fmt.Sprint("ballast:", region, ":", count%keys))
			request := parse(command.Eventual, "SET", key, strings.Repeat("b", valueBytes))
			if pick(e.Random, machines...).Call(&request).Error != nil {
				return
			}
		}
	})
}

// cutPair parts two regions' leaders, which have the most to say to each other.
func (e *episode) cutPair() {
	var pair []*world.Machine
	first := e.anyRegion()
	for _, region := range []hlc.Region{first, first.Others()[0], first.Others()[1]} {
		if machines := e.sound(e.roster(e.shard, region)); len(machines) > 0 && !e.model.Facts().CutOff[region] {
			_, leader := e.leaders(pick(e.Random, machines...), e.shard)
			pair = append(pair, leader)
		}
	}
	if len(pair) >= 2 && !e.has("pair cut") {
		e.note("%v and %v stay unable to talk", pair[0], pair[1])
		e.add("pair cut", e.part(pair[:1], pair[1:2]))
	}
}

func (e *episode) restartOne() {
	if victim := e.target(); victim != nil {
		e.restart(victim)
	}
}

func (e *episode) restartMany() {
	e.restart(e.sound(pick(e.Random, e.some(e.roster(e.shard, e.region)), e.in(e.region), e.some(e.Machines)))...)
}

// restart kills or reboots machines, and starts them again.
func (e *episode) restart(victims ...*world.Machine) {
	e.switchOff(victims...)
	e.observe()
	e.startSoon(victims)
}

func (e *episode) startSoon(machines []*world.Machine) {
	longest := e.faultLength()
	e.Together(len(machines), func(index int) {
		e.Sleep(e.Between(0, longest))
		e.switchOn(machines[index])
		e.observe()
	})
}

// blackOut stops a region, of which one machine does not come back.
func (e *episode) blackOut() {
	victims := e.shuffled(e.sound(e.in(e.region)))
	if len(victims) == 0 {
		return
	}
	pick(e.Random, e.kill, e.cutPower)(victims...)
	e.stayOff(victims[0])
	e.startSoon(victims[1:])
}

// healRegion ends a cut, which the two regions that stayed together must not notice.
func (e *episode) healRegion() {
	stayed := e.servingTogether()
	e.lift(e.find("cut"))
	if e.has("lag") || e.has("hang") || e.has("slow disk") || e.has("link cut") || e.expectNoGap(stayed, 4*time.Second) {
		e.freeze(0)
	}
}

// passesOverAShard reports whether a shard that a machine leads is still behind its region's frontier, as after a stop.
// The oracle's model begins with none that is.
func passesOverAShard(machine *world.Machine) (passes bool) {
	machine.Visit(func(n *node.Node) {
		for _, shard := range n.Cluster.Held(machine.ID) {
			if held := n.Replica(shard); held != nil && held.Logs()[0].Leads() && !held.Received(n.Frontier.Frontier()) {
				passes = true
			}
		}
	})
	return passes
}
