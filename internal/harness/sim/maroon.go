package sim

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// maroonRegion restarts a whole region in a cut, on its own disks.
func (r *run) maroonRegion() {
	region := r.anyRegion()
	r.cutPower(r.in(region)...)
	r.maroon(region)
}

// rollBackMarooned is maroonRegion on old disks that show no sign of it. Both other regions have all that is lost.
func (r *run) rollBackMarooned() {
	region := r.anyRegion()
	r.Sleep(r.Between(0, 6*time.Second))
	reopen, safe := r.evacuate(region.Others()[0], region)
	if safe {
		reopen, safe = r.evacuate(region.Others()[1], region)
	}
	if !safe {
		reopen()
		return
	}
	r.cutPower(r.in(region)...)
	reopen()
	backup := pick(r.Random, r.backups...)
	r.note("%s gets its disks of %v", r.Map.Regions[region], backup.at.Round(time.Millisecond))
	for _, machine := range r.in(region) {
		machine.ReplaceDisk(backup.of(machine))
		r.restored[machine.ID] = true
	}
	r.noteDestruction(region)
	r.Counters["simulator: rollbacks in a cut"]++
	r.maroon(region)
	r.Until(recoveryBound, r.allHealthy)
}

// trustDisks gives the operator's word for a region, unless that would be false.
func (r *run) trustDisks(region hlc.Region) {
	if slices.ContainsFunc(r.in(region), func(m *world.Machine) bool { return r.restored[m.ID] }) {
		return
	}
	r.note("trust the disks of %s", r.Map.Regions[region])
	for _, machine := range r.in(region) {
		machine.TrustDisk()
	}
}

// maroon starts a region that is off, perhaps with wrong clocks, and keeps it from the others
// for a while, in which an operator may vouch for its disks. Its two links need not come back together.
func (r *run) maroon(region hlc.Region) {
	machines := r.in(region)
	skew := pick(r.Random, 0, -time.Hour, -spread(r.Random, 100*time.Millisecond, time.Minute), 500*time.Millisecond).Round(time.Millisecond)
	r.note("%s is cut off, with its clocks off by %v", r.Map.Regions[region], skew)
	var heals []func()
	for _, other := range region.Others() {
		heals = append(heals, r.Network.Separate(machines, r.in(other)))
	}
	for _, machine := range machines {
		machine.Mislead(skew)
	}
	r.switchOnLater(machines...)
	r.Go(func() {
		r.Sleep(r.Between(0, 6*time.Second))
		r.trustDisks(region)
	})
	r.Sleep(r.Between(2*time.Second, 5*time.Second))
	r.Together(len(heals), func(index int) {
		r.Sleep(pick(r.Random, 0, r.faultLength()))
		r.note("%s reaches %s", r.Map.Regions[region], r.Map.Regions[region.Others()[index]])
		heals[index]()
	})
	for _, machine := range machines {
		machine.Skew = 0
	}
}
