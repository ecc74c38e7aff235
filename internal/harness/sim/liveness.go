package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/harness/sim/availability"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/status"
	"github.com/quayside/tidemark/internal/model/topology"
)

const (
	// onset gives a fault time to bite, so that a probe cannot slip through ahead of it.
	onset = time.Second
	// minStreak is how many times in a row a probe must succeed. A group that flaps also answers now and then.
	minStreak = 2
	// maxProbedShards bounds the shards that each machine is asked for. A region's machines cover them all.
	maxProbedShards = 4
)

// An oracle checks that the cluster serves all that package availability says it owes, and explains the rest.
type oracle struct {
	*run
	model  *availability.Model
	failed bool
	// owesWhatIsHeldBack also demands the requests that need a region's writes to show elsewhere while one of its shards
	// is stopped. They are refused: see A1a in docs/known-issues.md.
	owesWhatIsHeldBack bool
	// stoppedInTwo means that shards have been stopped in two regions at once, and some still is. One of
	// those may then have passed the shard that holds the other back, and written what depends on that.
	stoppedInTwo bool
}

// newOracle needs a healthy cluster, and observe must then be called at every change in the faults.
func (r *run) newOracle() *oracle {
	return &oracle{run: r, model: availability.New(r.Map, r.Now(), r.facts())}
}

func (o *oracle) observe() {
	o.model.Observe(o.Now(), o.facts())
	heldBack := 0
	for region := range hlc.Region(hlc.Regions) {
		if !o.exports(region) {
			heldBack++
		}
	}
	o.stoppedInTwo = heldBack > 1 || o.stoppedInTwo && heldBack > 0
}

// facts reads the world's true state.
func (r *run) facts() availability.Facts {
	var facts availability.Facts
	for region := range hlc.Region(hlc.Regions) {
		facts.CutOff[region] = r.parted(r.in(region), r.except(r.in(region)))
	}
	for _, machine := range r.Machines {
		alone, history := []*world.Machine{machine}, machine.History()
		facts.Machines = append(facts.Machines, availability.Machine{
			Running: machine.Up(), Isolated: r.parted(alone, r.neighboursOf(machine)), Hung: machine.Hung(), Lag: lagOf(machine),
			Starts: history.Starts, PowerLosses: history.PowerLosses, Trusts: history.Trusts,
		})
	}
	facts.Foremost = r.foremostHungMembers()
	reachable := slices.DeleteFunc(slices.Clone(r.Machines), func(m *world.Machine) bool {
		return facts.CutOff[m.Region] || facts.Machines[m.ID].Isolated
	})
	facts.PairCut = !all(reachable, func(from *world.Machine) bool {
		return all(reachable, func(to *world.Machine) bool { return !r.Network.IsCut(from, to) })
	})
	return facts
}

// foremostHungMembers goes by what is durable, so a node that merely claims to be ahead excuses nothing.
func (r *run) foremostHungMembers() (seats []availability.Seat) {
	for _, hung := range slices.DeleteFunc(slices.Clone(r.Machines), func(m *world.Machine) bool { return !m.Hung() }) {
		for _, shard := range r.Map.Held(hung.ID) {
			for _, log := range []peers.Address{{Channel: peers.RegionalLog, Shard: shard}, {Channel: peers.StrongLog, Shard: shard}} {
				members, end := r.machines(r.Map.Holders(shard)), hung.DurableEnd(log)
				strong := log.Channel == peers.StrongLog
				trails := func(m *world.Machine) bool {
					return m == hung || !strong && m.Region != hung.Region || m.DurableEnd(log).Before(end)
				}
				if all(members, trails) {
					seats = append(seats, availability.Seat{Shard: shard, Strong: strong, Machine: hung.ID})
				}
			}
		}
	}
	return seats
}

// lagOf counts a slow disk twice, since a write must first wait for the sync that is under way.
func lagOf(machine *world.Machine) time.Duration { return machine.Lag + 2*machine.DiskDelay }

// parted reports whether nothing passes between two sets of machines, in one direction at least.
func (r *run) parted(these, those []*world.Machine) bool {
	silenced := func(senders, receivers []*world.Machine) bool {
		return all(senders, func(from *world.Machine) bool {
			return all(receivers, func(to *world.Machine) bool { return r.Network.IsCut(from, to) })
		})
	}
	return silenced(these, those) || silenced(those, these)
}

// sound returns those of the machines that have no fault of their own. Clients can be expected to use these.
func (o *oracle) sound(machines []*world.Machine) []*world.Machine {
	return slices.DeleteFunc(slices.Clone(machines), func(m *world.Machine) bool {
		state := o.model.Facts().Machines[m.ID]
		return !state.Present() || state.Lag > 0
	})
}

// freeze leaves the faults as they are, for at least hold, and reports whether the cluster did all that it owes.
// A long hold is checked at both ends, since timers that run out in it can stop what was working.
func (o *oracle) freeze(hold time.Duration) bool {
	end := o.Now() + hold
	o.Sleep(onset)
	if !o.check() {
		return false
	}
	if o.Now() >= end {
		return true
	}
	o.Sleep(end - o.Now())
	return o.check()
}

func (o *oracle) check() bool {
	o.note("the faults are frozen")
	o.Counters["simulator: freezes"]++
	deadline := max(o.model.Deadline(), o.Now()+o.probeTimeout())
	duties, waits := o.duties(), o.waits()
	o.Together(len(duties)+len(waits), func(index int) {
		if index < len(duties) {
			o.expectServed(duties[index], deadline)
		} else {
			o.expectExplained(waits[index-len(duties)], deadline)
		}
	})
	return !o.failed
}

// fail records only the first failure, since one stopped group fails many probes.
func (o *oracle) fail(kind string, cause error) {
	if !o.failed {
		o.Failf(kind, "%v\n%s", cause, o.describe())
	}
	o.failed = true
}

// probeTimeout allows for a strong request whose every step must wait for the machine that lags.
func (o *oracle) probeTimeout() time.Duration { return 2*time.Second + 4*o.model.Facts().MaxLag() }

// A duty is a few requests, each of which carries the token of the one before, that must all be served.
type duty struct {
	name  string
	steps []step
}

type step struct {
	machine *world.Machine
	level   command.Level
	words   []string
}

func (r *run) probeKey(shard topology.ShardID, name string) string {
	return "{" + r.probeKeys[shard] + "}" + name
}

// write returns a step on a key that only the machine's region writes, so that its token names no other.
func (o *oracle) write(machine *world.Machine, level command.Level, shard topology.ShardID) step {
	return step{machine, level, []string{"SET", o.probeKey(shard, o.Map.Regions[machine.Region]), "v"}}
}

func (o *oracle) read(machine *world.Machine, level command.Level, shard topology.ShardID) step {
	return step{machine, level, []string{"GET", o.probeKey(shard, o.Map.Regions[machine.Region])}}
}

// sell returns a strong write to a key that all regions share.
func (o *oracle) sell(machine *world.Machine, shard topology.ShardID) step {
	return step{machine, command.Strong, []string{"INCRBY", o.probeKey(shard, "stock"), "-1"}}
}

// duties lists what every sound machine owes.
func (o *oracle) duties() (duties []duty) {
	var whole []topology.ShardID
	for shard := range topology.ShardID(o.shape.Shards) {
		if o.model.Whole(shard) {
			whole = append(whole, shard)
		}
	}
	shardsEach := min(o.shape.Shards, maxProbedShards)
	for index, machine := range o.sound(o.Machines) {
		for offset := range shardsEach {
			shard := topology.ShardID((index*shardsEach + offset) % o.shape.Shards)
			duties = append(duties, o.dutiesWithin(machine, shard)...)
			if slices.Contains(whole, shard) {
				duties = append(duties, o.dutiesAcross(machine, shard, pick(o.Random, whole...))...)
			}
		}
	}
	return duties
}

// exports reports whether a region's writes must show in the others.
func (o *oracle) exports(region hlc.Region) bool {
	return o.owesWhatIsHeldBack || o.model.Exports(region)
}

// dutiesWithin lists a machine's duties that involve one shard and no other region's token.
func (o *oracle) dutiesWithin(at *world.Machine, shard topology.ShardID) (duties []duty) {
	if o.model.Weak(shard, at.Region) {
		for _, level := range []command.Level{command.Eventual, command.Causal} {
			steps := []step{o.write(at, level, shard), o.read(at, level, shard)}
			duties = append(duties, duty{fmt.Sprint(level, " requests"), steps})
		}
	}
	// If a shard has stopped in both other regions, each lets the other's strong writes depend on what this one cannot show.
	others := at.Region.Others()
	if o.model.Strong(shard, at.Region) && slices.ContainsFunc(others[:], o.exports) {
		steps := []step{o.sell(at, shard)}
		if o.exports(at.Region) { // the read has weaker writes to offer
			steps = append(steps, o.read(at, command.Strong, shard))
		}
		duties = append(duties, duty{"strong requests", steps})
	}
	return duties
}

// dutiesAcross lists a machine's duties that take a token from one whole shard to another, or to itself.
func (o *oracle) dutiesAcross(at *world.Machine, shard, source topology.ShardID) (duties []duty) {
	if others := at.Region.Others(); o.stoppedInTwo && !all(others[:], o.exports) {
		return nil
	}
	if o.model.Strong(shard, at.Region) && o.exports(at.Region) {
		steps := []step{o.write(at, command.Causal, source), o.sell(at, shard)}
		duties = append(duties, duty{"strong requests with a token", steps})
	}
	abroad := slices.DeleteFunc(o.sound(o.Machines), func(m *world.Machine) bool {
		return m.Region == at.Region || !o.model.Connected(m.Region, at.Region) || !o.exports(m.Region)
	})
	if len(abroad) > 0 {
		steps := []step{o.write(pick(o.Random, abroad...), command.Causal, source), o.read(at, command.Causal, shard)}
		duties = append(duties, duty{"tokens from another region", steps})
	}
	return duties
}

// expectServed fails a duty that is refused when begun at or after the deadline.
func (o *oracle) expectServed(owed duty, deadline time.Duration) {
	const rest = 200 * time.Millisecond
	for streak := 0; streak < minStreak && !o.failed; {
		// An attempt that may fail is cut short, so that the one which may not begins on time.
		timeout, left := o.probeTimeout(), deadline-o.Now()
		if left > 0 {
			timeout = min(timeout, max(left, rest))
		}
		err := o.attempt(owed.steps, timeout)
		switch {
		case err == nil:
			streak++
		case left <= 0:
			o.fail("unavailable: "+owed.name+o.circumstances(), fmt.Errorf("owed since %v: %w", deadline, err))
			return
		default:
			streak = 0
			o.Sleep(min(rest, max(deadline-o.Now(), 0)))
		}
	}
	o.Counters["simulator: duties served under lasting faults"]++
}

func (o *oracle) attempt(steps []step, timeout time.Duration) error {
	var past command.Past
	for _, next := range steps {
		request := parse(next.level, next.words...)
		request.Past, request.Timeout = past, timeout
		if request.Operation.Writes() && o.Chance(0.5) {
			// The core gives up sooner on an attempt that it may repeat.
			request.Once = fmt.Append(nil, "probe-", o.Random.Uint64())
		}
		response := next.machine.Call(&request)
		if response.Error != nil {
			shard := o.Map.ShardOf(request.Key)
			err := fmt.Errorf("at %v, %v %s of shard %d: %w", next.machine, next.level, next.words, shard, response.Error)
			o.Tracef("probe", "%v", err)
			return err
		}
		past = response.Past
	}
	return nil
}

// A place is one region's copy of a shard.
type place struct {
	shard  topology.ShardID
	region hlc.Region
}

// A wait is a log that need not serve in a place, as long as status says why.
type wait struct {
	place
	strong bool
}

func (o *oracle) waits() (waits []wait) {
	for shard := range topology.ShardID(o.shape.Shards) {
		for region := range hlc.Region(hlc.Regions) {
			here := place{shard, region}
			switch {
			case len(o.sound(o.roster(shard, region))) == 0: // nobody is left to say anything
			case !o.model.Weak(shard, region):
				waits = append(waits, wait{here, false})
			case o.model.Facts().CutOff[region], o.model.Paired(shard, region) && !o.model.StrongLogWorks(shard):
				waits = append(waits, wait{here, true})
			}
		}
	}
	return waits
}

// expectExplained fails a log that by the deadline neither serves nor names what it waits for.
func (o *oracle) expectExplained(w wait, deadline time.Duration) {
	const rest = 500 * time.Millisecond
	for !o.failed {
		late := o.Now() >= deadline
		if o.explained(w) {
			o.Counters["simulator: waits explained"]++
			return
		}
		at := pick(o.Random, o.sound(o.roster(w.shard, w.region))...)
		probe, log := o.write(at, command.Eventual, w.shard), "regional"
		if w.strong {
			probe, log = o.sell(at, w.shard), "strong"
		}
		err := o.attempt([]step{probe}, o.probeTimeout())
		if err == nil {
			return
		}
		if late {
			o.fail("status does not say what a "+log+" log waits for"+o.circumstances(), err)
		}
		o.Sleep(rest)
	}
}

// explained reports whether some holder's status names a machine that is truly out of reach, or the other regions.
func (o *oracle) explained(w wait) bool {
	facts := o.model.Facts()
	missing := func(name string) bool {
		machine := o.Machines[o.Map.Find(name)]
		parted := machine.Region != w.region && !o.model.Connected(machine.Region, w.region)
		return parted || !facts.Machines[machine.ID].Present()
	}
	explains := func(replica status.Replica) bool {
		switch {
		case replica.Shard != int(w.shard):
			return false
		case w.strong:
			return slices.ContainsFunc(replica.Strong.WaitingFor, missing)
		}
		awaitsRegions := replica.Regional.AwaitsRegions || replica.Repairing
		return awaitsRegions || slices.ContainsFunc(replica.Regional.WaitingFor, missing)
	}
	return slices.ContainsFunc(o.roster(w.shard, w.region), func(m *world.Machine) bool {
		return facts.Machines[m.ID].Present() && slices.ContainsFunc(m.Status().Replicas, explains)
	})
}

// servingTogether lists the places that owe service outside any region that is cut off.
func (o *oracle) servingTogether() (places []place) {
	for shard := range topology.ShardID(o.shape.Shards) {
		for region := range hlc.Region(hlc.Regions) {
			if !o.model.Facts().CutOff[region] && o.model.Weak(shard, region) {
				places = append(places, place{shard, region})
			}
		}
	}
	return places
}

// expectNoGap fails any refusal of a weak request in the places, for a while. A read must not even be kept waiting.
func (o *oracle) expectNoGap(places []place, length time.Duration) bool {
	const rest, readTimeout = 50 * time.Millisecond, 100 * time.Millisecond
	end := o.Now() + length
	o.Together(len(places), func(index int) {
		shard, machines := places[index].shard, o.sound(o.in(places[index].region))
		for ; !o.failed && o.Now() < end; o.Sleep(rest) {
			at := pick(o.Random, machines...)
			probe, timeout := o.read(at, command.Eventual, shard), readTimeout
			if o.Chance(0.2) {
				probe, timeout = o.write(at, command.Causal, shard), o.probeTimeout()
			}
			if err := o.attempt([]step{probe}, timeout); err != nil {
				o.fail("unavailable: a region that stayed, after a heal", err)
			}
		}
	})
	return !o.failed
}

// circumstances names the kinds of fault in force, so that failures with different causes are listed apart.
func (o *oracle) circumstances() string {
	facts := o.model.Facts()
	some := func(holds func(availability.Machine) bool) bool { return slices.ContainsFunc(facts.Machines, holds) }
	var names []string
	for name, inForce := range map[string]bool{
		"death":    some(func(m availability.Machine) bool { return !m.Running || m.Isolated }),
		"hang":     some(func(m availability.Machine) bool { return m.Hung }),
		"lag":      facts.MaxLag() > 0,
		"cut":      slices.Contains(facts.CutOff[:], true),
		"pair cut": facts.PairCut,
	} {
		if inForce {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return " (" + strings.Join(names, ", ") + ")"
}

// describe gives the nodes' own account, for whoever reads a failure.
func (o *oracle) describe() string {
	var text strings.Builder
	for _, machine := range o.Machines {
		if report := machine.Status(); machine.Up() && (!report.Ready || report.Unwell != "") {
			fmt.Fprintf(&text, "  %v: unwell %q, %+v\n", machine, report.Unwell, report.Replicas)
		}
	}
	return text.String()
}
