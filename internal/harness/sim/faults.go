package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/harness/verify/history"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// A fault runs in a process, and has undone itself by the time that it returns.
var faults = map[string]func(*run){
	"loss":        (*run).loseFrames,
	"duplicate":   (*run).duplicateFrames,
	"reorder":     (*run).reorderFrames,
	"cut":         (*run).cutRegion,
	"partial-cut": (*run).cutPartly,
	"one-way-cut": (*run).cutOneWay,
	"isolate":     (*run).isolateNode,
	"lag":         (*run).lagNode,
	"pause":       (*run).pauseNode,
	"skew":        (*run).skewClocks,
	"slow-disk":   (*run).slowDisks,
	"stuck-disk":  (*run).stickDisk,
	"full-disk":   (*run).fillDisks,
	"crash":       (*run).crashNode,
	"blackout":    (*run).crashMany,
	"kill-beside": (*run).killBeside,
	"retire":      (*run).retireNode,
	"strike":      alone((*run).strikeNode),
	"lose-disk":   alone((*run).loseMinority),
	"lose-two":    alone((*run).loseTwoOfThree),
	"lose-region": alone((*run).loseRegion),
	"lose-eight":  alone((*run).loseAllButOne),
	"destroy":     alone((*run).destroyRegion),
	"strike-last": alone((*run).strikeLastCopy),
	"maroon":      (*run).maroonRegion,
	"rollback":    alone((*run).rollBackMarooned),

	"purge":          alone((*run).loseStrongWrites),
	"old-snapshot":   alone((*run).restoreAbandonedHistory),
	"fast-strike":    alone((*run).strikeAfterFastClocks),
	"strike-running": alone((*run).strikeRunning),
	"replace":        alone((*run).replaceMachines),
	"add":            alone((*run).addMachine),
	"freeze":         alone((*run).freezeNode),
	"lone-voter":     alone((*run).leaveLoneVoter),
}

// FaultNames lists the kinds of fault.
func FaultNames() []string { return slices.Sorted(maps.Keys(faults)) }

// injectFaults returns once the last fault has ended.
func (r *run) injectFaults() {
	end := r.Now() + r.shape.FaultTime
	moving := r.result.Options.Moves
	if moving {
		r.Go(func() {
			r.keepMoving(end)
			moving = false
		})
	}
	upgrading := r.result.Options.Upgrades
	if upgrading {
		r.Go(func() {
			r.keepUpgrading(end)
			upgrading = false
		})
	}
	if r.result.Options.Spans && len(r.shape.Faults) > 0 {
		r.injectAtSpans(end)
	} else if len(r.shape.Faults) > 0 {
		r.Together(r.shape.Overlap, func(int) {
			for r.rest(); r.Now() < end; r.rest() {
				r.drawFault()(r)
			}
		})
	}
	r.Sleep(max(end-r.Now(), 0))
	r.Until(time.Minute, func() bool { return !moving && !upgrading })
}

func (r *run) drawFault() func(*run) { return faults[pick(r.Random, r.shape.Faults...)] }

func (r *run) rest() { r.Sleep(spread(r.Random, 20*time.Millisecond, 1500*time.Millisecond)) }

// faultLength straddles the core's timeouts: some faults pass unnoticed, some
// end in the middle of a failover, and some outlast it.
func (r *run) faultLength() time.Duration {
	return spread(r.Random, 40*time.Millisecond, 3*time.Second).Round(time.Millisecond)
}

// endure notes a fault that is now in force, and waits for it to be over.
func (r *run) endure(format string, arguments ...any) {
	length := r.faultLength()
	r.note(format+" for %v", append(arguments, length)...)
	r.Sleep(length)
}

func (r *run) loseFrames() {
	chance := pick(r.Random, 0.01, 0.05, 0.2, 0.5)
	r.Network.Loss = chance
	r.endure("lose %v of frames", chance)
	r.Network.Loss = 0
}

func (r *run) duplicateFrames() {
	r.Network.Duplication = pick(r.Random, 0.05, 0.5)
	r.note("duplicate %v of frames during the next fault", r.Network.Duplication)
	r.reorderFrames()
	r.Network.Duplication = 0
}

func (r *run) reorderFrames() {
	r.Network.Straggling = pick(r.Random, 0.02, 0.2, 1)
	r.Network.StraggleTime = spread(r.Random, time.Millisecond, 2*time.Second).Round(time.Millisecond)
	r.endure("hold %v of frames by up to %v", r.Network.Straggling, r.Network.StraggleTime)
	r.Network.Straggling = 0
}

func (r *run) cutRegion() {
	region, start := r.anyRegion(), r.Now()
	r.separate(r.in(region), r.except(r.in(region)))
	record := r.traffic.History()
	record.Faults = append(record.Faults, history.Fault{
		What: "cut", Start: start, End: r.Now(), Stranded: history.Places{r.Map.Regions[region]},
	})
}

func (r *run) cutPartly() { r.separate(r.twoSides()) }

func (r *run) isolateNode() {
	victim := []*world.Machine{r.victim()}
	r.separate(victim, r.except(victim))
}

func (r *run) separate(these, those []*world.Machine) {
	heal := r.Network.Separate(these, those)
	r.endure("cut between %v and %v", these, those)
	heal()
}

func (r *run) cutOneWay() {
	senders, receivers := r.twoSides()
	if r.Chance(0.5) {
		senders, receivers = receivers, senders
	}
	heal := r.Network.Cut(senders, receivers)
	r.endure("cut from %v to %v", senders, receivers)
	heal()
}

func (r *run) twoSides() (these, those []*world.Machine) {
	if r.Chance(0.4) {
		region := r.anyRegion()
		return r.in(region), r.in(region.Others()[0])
	}
	these = r.victims()
	if r.Chance(0.5) {
		return these, r.except(these)
	}
	return these, r.some(r.except(these))
}

func (r *run) lagNode() { r.lag(r.victim()) }

func (r *run) lag(victims ...*world.Machine) {
	lag := spread(r.Random, 10*time.Millisecond, 2*time.Second).Round(time.Millisecond)
	for _, victim := range victims {
		victim.Lag = lag
	}
	r.endure("%v lags by %v", victims, lag)
	for _, victim := range victims {
		victim.Lag = 0
	}
}

func (r *run) pauseNode() {
	victim, length := r.victim(), r.faultLength()
	if r.Chance(0.03) && !r.shape.patient() {
		length = 10 * time.Second
	}
	if victim.Up() && victim.LaneCount() > 1 && r.Chance(0.6) {
		lane := r.Random.IntN(victim.LaneCount())
		r.note("pause lane %d of %v for %v", lane, victim, length)
		r.Counters["simulator: lanes paused"]++
		victim.PauseLane(lane, length)
	} else {
		r.note("pause %v for %v", victim, length)
		victim.Pause(length)
	}
	r.Sleep(length)
}

func (r *run) skewClocks() {
	victims := r.victims()
	jump := pick(r.Random, -1, time.Duration(1)) *
		pick(r.Random, 500*time.Millisecond, time.Hour, spread(r.Random, time.Millisecond, time.Hour).Round(time.Millisecond))
	for _, victim := range victims {
		victim.Skew = jump
	}
	r.endure("clocks of %v are off by %v", victims, jump)
	for _, victim := range victims {
		victim.Skew = 0
	}
}

func (r *run) slowDisks() {
	victims, delay := r.victims(), spread(r.Random, 5*time.Millisecond, 400*time.Millisecond).Round(time.Millisecond)
	for _, victim := range victims {
		victim.DiskDelay = delay
	}
	r.endure("disks of %v are slower by %v", victims, delay)
	for _, victim := range victims {
		victim.DiskDelay = 0
	}
}

func (r *run) stickDisk() {
	victim, length := r.victim(), r.faultLength()
	r.note("disk of %v is stuck for %v", victim, length)
	victim.StickDisk(length)
	r.Sleep(length)
}

func (r *run) fillDisks() {
	victims := r.victims()
	for _, victim := range victims {
		victim.SetDiskFull(true)
	}
	r.endure("disks of %v are full", victims)
	for _, victim := range victims {
		victim.SetDiskFull(false)
	}
}

func (r *run) crashNode() { r.cycle(r.switchOff, r.victim()) }

func (r *run) crashMany() {
	r.cycle(r.switchOff, pick(r.Random, r.in(r.anyRegion()), r.some(r.Machines), r.Machines)...)
}

func (r *run) powerCycle(victims ...*world.Machine) { r.cycle(r.cutPower, victims...) }

func (r *run) cycle(stop func(...*world.Machine), victims ...*world.Machine) {
	if r.Chance(0.5) {
		// A healthy disk seldom has much unsynced to lose.
		stall := spread(r.Random, 5*time.Millisecond, 200*time.Millisecond).Round(time.Millisecond)
		r.note("disks of %v are stuck for %v", victims, stall)
		for _, victim := range victims {
			victim.StickDisk(stall)
		}
		r.Sleep(stall - time.Millisecond)
	}
	stop(victims...)
	r.switchOnLater(victims...)
}

// killBeside restarts processes again and again while one of their neighbours is away.
func (r *run) killBeside() {
	roster := r.shuffled(r.roster(r.anyShard(), r.anyRegion()))
	if len(roster) < 2 {
		return
	}
	r.switchOff(roster[0])
	for range 1 + r.Random.IntN(3) {
		r.cycle(r.kill, pick(r.Random, roster[1:]...))
		r.rest()
	}
	r.switchOn(roster[0])
}

func (r *run) retireNode() {
	victim := r.victim()
	r.note("retire %v", victim)
	r.Until(time.Second, func() (done bool) {
		victim.Visit(func(n *node.Node) { done = n.Retire() })
		return done
	})
	r.switchOff(victim)
	r.switchOnLater(victim)
}

// switchOff ends machines' nodes, and cuts the power of all, some or none. Each
// stays off until every fault that switched it off has switched it on.
func (r *run) switchOff(victims ...*world.Machine) {
	powerLoss := pick(r.Random, 0, 0.5, 1)
	for _, victim := range victims {
		if r.Chance(powerLoss) {
			r.cutPower(victim)
		} else {
			r.kill(victim)
		}
	}
}

func (r *run) kill(victims ...*world.Machine) {
	r.note("kill %v", victims)
	for _, victim := range victims {
		r.keptOff[victim.ID]++
		victim.Kill()
	}
}

func (r *run) cutPower(victims ...*world.Machine) {
	r.note("crash %v", victims)
	for _, victim := range victims {
		r.keptOff[victim.ID]++
		victim.Crash()
	}
}

func (r *run) switchOn(victim *world.Machine) {
	if r.keptOff[victim.ID]--; r.keptOff[victim.ID] == 0 {
		r.note("start %v", victim)
		victim.Start()
	}
}

func (r *run) switchOnLater(victims ...*world.Machine) {
	longest := r.faultLength()
	r.Together(len(victims), func(index int) {
		r.Sleep(r.Between(0, longest))
		r.switchOn(victims[index])
	})
}

// victim picks a machine, and favours leaders.
func (r *run) victim() *world.Machine {
	witness := pick(r.Random, r.Machines...)
	strong, regional := r.leaders(witness, r.anyShard())
	return pick(r.Random, witness, regional, regional, strong)
}

// victims picks one machine, a region, or any number.
func (r *run) victims() []*world.Machine {
	one := []*world.Machine{r.victim()}
	return pick(r.Random, one, one, r.in(r.anyRegion()), r.some(r.Machines))
}

func (r *run) anyRegion() hlc.Region { return hlc.Region(r.Random.IntN(hlc.Regions)) }
