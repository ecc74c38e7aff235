package main

import (
	"cmp"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

// These scenarios are watched (see watch.go) and follow a script, so -duration only sets the sessions' pace.
// Where the store cannot tell a sound disk from one that has gone back, they demand that it refuse, that it
// serve again after the documented remedy, and as always that nothing be lost or stale.
func init() {
	watch(map[string]scenario{
		"reboot":            {play: (*run).reboots},
		"reboot-in-cut":     {play: (*run).rebootsInCut, dur: 90 * second},
		"crash-loop":        {play: (*run).crashLoops, dur: 90 * second},
		"dead":              {play: (*run).dead},
		"last-copy":         {play: (*run).lastCopies},
		"snapshot":          {play: (*run).snapshots},
		"slow-node":         {play: (*run).slowNodes},
		"slow-region":       {play: (*run).slowRegions},
		"clocks":            {play: (*run).clocks, dur: 90 * second},
		"flap":              {play: (*run).flaps},
		"storm":             {play: (*run).storm, nodes: 5, dur: 61 * second},
		"blocked-neighbour": {play: (*run).blockedNeighbour},
		"second-reboot":     {play: (*run).secondReboot},
		"no-show":           {play: (*run).noShow},
		"majority-reboots":  {play: (*run).majorityReboots},
		"two-dead":          {play: (*run).twoDead, nodes: 5},
		"rollback-in-cut":   {play: (*run).rollbackInCut, nodes: 5},
	})
}

func watch(scripts map[string]scenario) {
	for name, sc := range scripts {
		sc.dur, sc.play = cmp.Or(sc.dur, 60*second), watched(sc.play)
		scenarios[name] = sc
	}
}

// round runs one part of a script, ends its faults, and waits for full service.
func (r *run) round(title string, part func()) {
	if r.ctx.Err() != nil {
		return
	}
	r.say("== %s", title)
	part()
	r.fault("heal")
	for name, n := range r.nodes() {
		if n.Pid == 0 && !r.gone[name] {
			if !slices.ContainsFunc(r.open, func(f *Fault) bool { return f.On == name && f.Kind == "kill" }) {
				r.giveUp("crashed", "%s stopped by itself", name)
			}
			r.fault("start", name)
		}
	}
	r.mend()
	r.say("mended")
}

func (r *run) reboot(nodes ...string) {
	r.all("crash", nodes...)
	r.sleep(2 * second)
	r.all("start", nodes...)
}

// shard picks a shard, and gives its three holders in a region.
func (r *run) shard(reg string) []string { return r.holders(one(r.rng, r.keysOf("hot")), reg) }

func (r *run) setGone(gone bool, nodes ...string) {
	r.gate.Lock()
	defer r.gate.Unlock()
	for _, n := range nodes {
		if r.gone[n] = true; !gone {
			delete(r.gone, n)
		}
	}
}

// reboots takes the power from more and more machines, with the network whole.
func (r *run) reboots() {
	g := shuffled(r, regions)
	for _, c := range []struct {
		title string
		nodes []string
	}{
		{"one machine", r.shard(g[0])[:1]}, {"two of a shard", r.shard(g[1])[:2]}, {"one in each region", []string{r.in("us")[0], r.in("eu")[0], r.in("ap")[0]}},
		{"the home region", r.in("eu")}, {"another region", r.in("us")}, {"two regions", append(r.in(g[0]), r.in(g[1])...)}, {"everything", r.names},
	} {
		r.round("reboot "+c.title, func() {
			r.reboot(c.nodes...)
			r.regain(remedy, causal, strong, "P35")
		})
	}
}

// both is what two regions that can reach each other owe.
func both(a, b string) []string {
	return []string{a + " " + causal, b + " " + causal, a + " " + strong, b + " " + strong}
}

func (r *run) trust(regs ...string) {
	r.remedyWith("--risk-strong-writes", "trust-disks", append(slices.Clone(regs), "--yes")...)
}

// strike gives up on machines that are not running.
func (r *run) strike(nodes ...string) {
	for _, n := range nodes {
		r.remedyWith("--powered-off", "strike", n, "--accept-loss")
	}
}

// rebootsInCut reboots more and more machines during a cut. One is no matter. Two of a shard must wait for a word.
func (r *run) rebootsInCut() {
	g := shuffled(r, regions)
	for _, c := range []struct {
		title string
		nodes []string
		trust []string
	}{
		{"one of the minority", r.shard(g[0])[:1], nil}, {"two of the minority", r.shard(g[0])[:2], g[:1]}, {"all of the minority", r.in(g[0]), g[:1]},
		{"one of the majority", r.shard(g[1])[:1], nil}, {"two of the majority", r.shard(g[1])[:2], g[1:2]},
		{"a region of the majority", r.in(g[2]), g[2:]}, {"everything", r.names, g},
	} {
		r.round("in a cut, reboot "+c.title, func() {
			r.fault("cut", g[0])
			r.sleep(2 * second)
			r.reboot(c.nodes...)
			promise := "P33"
			if c.trust != nil {
				r.admin("trust-disks", c.trust...) // without --yes, so it must change nothing
				r.waits(c.nodes...)
				r.trust(c.trust...)
				promise = "P37"
			}
			r.regain(remedy, append(both(g[1], g[2]), g[0]+" "+causal, promise)...)
		})
	}
	r.round("the minority reboots, and only the heal ends its wait", func() {
		r.fault("cut", g[0])
		r.sleep(2 * second)
		r.reboot(r.in(g[0])...)
		begun := r.now()
		r.waits(r.in(g[0])...)
		r.owed(begun, both(g[1], g[2])...)
		r.fault("heal")
		r.regain(remedy, causal, strong, "P35")
	})
}

// dead leaves one machine in each region dead for good, and carries on.
func (r *run) dead() {
	g := shuffled(r, regions)
	h := map[string][]string{}
	key := one(r.rng, r.keysOf("hot"))
	for _, reg := range g {
		h[reg] = r.holders(key, reg)
	}
	lose := func(reg string) {
		r.setGone(true, h[reg][0])
		r.fault("crash", h[reg][0])
		r.sleep(2 * second)
		r.owe(3*second, causal, strong)
	}
	restart := func(n string) {
		r.bounce(n)
		r.sleep(grace)
	}
	r.round("one machine dies", func() { lose(g[0]) })
	r.round("a process beside it restarts", func() { restart(h[g[0]][1]); r.owe(3*second, causal, strong) })
	r.round("its region is cut off, and the process restarts again", func() {
		r.fault("cut", g[0])
		r.sleep(second)
		restart(h[g[0]][1])
		r.owe(3*second, causal, g[1]+" "+strong, g[2]+" "+strong)
	})
	r.round("another region is cut off", func() {
		r.fault("cut", g[1])
		r.sleep(grace)
		r.owe(3*second, causal, g[0]+" "+strong, g[2]+" "+strong)
	})
	r.round("another region reboots", func() { r.reboot(r.in(g[1])...); r.sleep(grace); r.owe(3*second, causal, strong) })
	r.round("one dies in each of the other regions", func() { lose(g[1]); lose(g[2]) })
	r.round("a process beside it is paused", func() { r.fault("pause", h[g[1]][1], "3s"); r.sleep(2 * second); r.owe(3*second, causal, strong) })
}

// crashLoops has processes die again as soon as they have started, as when they run out of memory.
func (r *run) crashLoops() {
	g, key := shuffled(r, regions), one(r.rng, r.keysOf("hot"))
	loop := func(verb string, longest int, nodes ...string) {
		for range 10 {
			r.all(verb, nodes...)
			r.all("start", nodes...)
			r.sleep(time.Duration(r.rng.Intn(longest)) * time.Millisecond)
		}
		r.sleep(grace)
	}
	r.round("one process, beside a dead machine", func() {
		h := r.holders(key, g[0])
		r.fault("crash", h[0])
		r.sleep(2 * second)
		loop("kill", 1000, h[1])
		r.owe(8*second, causal, strong)
	})
	r.round("two processes of the majority, in a cut", func() {
		r.fault("cut", g[0])
		r.sleep(2 * second)
		loop("kill", 1000, r.holders(key, g[1])[0], r.holders(key, g[2])[0])
		r.owe(8*second, causal, g[1]+" "+strong, g[2]+" "+strong, "P33")
	})
	r.round("every process of a region that is cut off", func() {
		r.fault("cut", g[0])
		r.sleep(2 * second)
		loop("kill", 4000, r.in(g[0])...)
		r.owe(8*second, causal, g[1]+" "+strong, g[2]+" "+strong, "P33")
	})
	r.round("every process of a region, while another is cut off", func() {
		r.fault("cut", g[0])
		r.sleep(2 * second)
		loop("kill", 4000, r.in(g[1])...)
		r.owe(8*second, causal, g[1]+" "+strong, g[2]+" "+strong, "P33")
	})
}

// secondReboot reboots a machine while another of its shard is dead.
func (r *run) secondReboot() {
	soon := func(title string, mend func(h []string)) {
		r.round("a machine dies, a second reboots soon after, and "+title, func() {
			h := r.shard(one(r.rng, regions))
			r.fault("crash", h[0])
			r.sleep(3 * second)
			r.reboot(h[1])
			r.waits(h[:2]...)
			r.blames(h[0])
			mend(h)
		})
	}
	soon("the first returns on an empty disk", func(h []string) {
		r.empty(h[0])
		r.fault("start", h[0])
		r.regain(remedy, causal, strong, "P36")
	})
	soon("the operator vouches for the disks", func(h []string) {
		r.trust(region(h[0]))
		r.regain(remedy, causal, strong, "P37")
	})
	r.round("a machine has been dead for 20 s, and each of the others reboots in turn", func() {
		h := r.shard(one(r.rng, regions))
		r.fault("crash", h[0])
		r.sleep(20 * second)
		for _, n := range h[1:] {
			r.reboot(n)
			r.regain(remedy, causal, strong, "P34")
			r.sleep(5 * second)
		}
	})
}

// noShow has one machine fail to boot after a loss of power.
func (r *run) noShow() {
	g := shuffled(r, regions)
	for n := 1; n <= 3; n++ {
		r.round(fmt.Sprint(g[:n], " reboot, but for one machine"), func() {
			absent, nodes := r.shard(g[0])[0], r.inAll(g[:n]...)
			r.all("crash", nodes...)
			r.sleep(2 * second)
			r.all("start", slices.DeleteFunc(slices.Clone(nodes), func(n string) bool { return n == absent })...)
			if len(r.in(g[0])) == 3 {
				r.waits(nodes...)
			}
			r.blames(absent)
			r.trust(g[:n]...)
			r.regain(remedy, causal, strong, "P37")
		})
	}
}

func (r *run) inAll(regs ...string) []string {
	return slices.DeleteFunc(slices.Clone(r.names), func(n string) bool { return !slices.Contains(regs, region(n)) })
}

// blockedNeighbour reboots a whole region, with its disks intact, while another has lost its majority.
func (r *run) blockedNeighbour() {
	g := shuffled(r, regions)
	for _, down := range []int{2, 3} {
		r.round(fmt.Sprintf("%s reboots while %d of a shard are down in %s", g[1], down, g[0]), func() {
			r.all("crash", r.shard(g[0])[:down]...)
			r.sleep(3 * second)
			r.reboot(r.in(g[1])...)
			begun := r.now()
			if len(r.in(g[0])) == 3 {
				r.waits(r.in(g[1])...)
				r.owed(begun, g[2]+" "+causal)
			}
			r.trust(g[1])
			r.regain(remedy, append(both(g[1], g[2]), "P37")...)
		})
	}
}

// majorityReboots demands strong service from two whole regions, after restarts among them.
func (r *run) majorityReboots() {
	g, key := shuffled(r, regions), one(r.rng, r.keysOf("hot"))
	r.round("a region is dead, and one machine reboots in each of the others", func() {
		r.all("crash", r.in(g[0])...)
		r.regain(grace, append(both(g[1], g[2]), "P41")...)
		r.reboot(r.holders(key, g[1])[0], r.holders(key, g[2])[0])
		r.regain(grace, g[1]+" "+causal, g[2]+" "+causal)
		r.trust(g[1:]...)
		r.regain(remedy, append(both(g[1], g[2]), "P37")...)
	})
	r.round("a region is cut off, and every other process restarts", func() {
		r.fault("cut", g[0])
		r.sleep(3 * second)
		r.bounce(r.inAll(g[1:]...)...)
		r.regain(remedy, append(both(g[1], g[2]), g[0]+" "+causal, "P33")...)
	})
}

// twoDead loses two machines of one shard, once their writes have spread, in a region that has more to spare.
func (r *run) twoDead() {
	r.configure(`dead_after = "10s"`)
	h := r.shard(one(r.rng, regions))
	r.round("two of a shard die, and are struck", func() {
		r.quietly(func() { r.all("crash", h[:2]...) })
		r.sleep(15 * second)
		r.blames(h[:2]...)
		r.strike(h[:2]...)
		r.regain(2*remedy, causal, strong, "P38")
	})
}

// copyOf copies a node's folder while its process is frozen.
func (r *run) copyOf(name string) string {
	old := filepath.Join(r.dir, fmt.Sprint("old", r.serial.Add(1)))
	r.frozen(name, func(n node) { r.must(exec.Command("cp", "-a", n.Data, old).Run()) })
	return old
}

// copyOfStopped is copyOf for a node that is not running.
func (r *run) copyOfStopped(name string) string {
	old := filepath.Join(r.dir, fmt.Sprint("old", r.serial.Add(1)))
	r.must(exec.Command("cp", "-a", r.nodes()[name].Data, old).Run())
	return old
}

// rollBack puts a stopped node back on a copy of its folder, which can be used again.
func (r *run) rollBack(name, old string) {
	r.empty(name)
	r.must(exec.Command("cp", "-a", old+"/.", r.nodes()[name].Data).Run())
}

func (r *run) empty(nodes ...string) {
	for _, n := range nodes {
		r.replace(r.nodes()[n].Data, "", true)
	}
}

// lastCopies leaves a region's newest writes on one machine alone, which is down, while the other two
// are back from a reboot: one never had them, and one has lost its disk or gone back to an old one.
func (r *run) lastCopies() {
	for _, how := range shuffled(r, []string{"an empty disk", "an old disk", "an old disk and its memento"}) {
		r.round("the last copy, beside "+how, func() {
			reg := one(r.rng, regions)
			h := r.shard(reg)
			old := r.copyOf(h[1])
			r.fault("cut", reg)
			r.fault("crash", h[2])
			r.expose(reg, 3*second)
			r.fault("crash", h[0])
			r.fault(map[bool]string{true: "kill", false: "crash"}[strings.HasSuffix(how, "memento")], h[1])
			r.replace(r.nodes()[h[1]].Data, old, how == "an empty disk")
			r.noteMistaken(h[2], "N25") // it has fallen behind, and beside a disk that went back it looks like another
			r.all("start", h[1], h[2])
			r.waits(h...)
			r.fault("heal")
			if how == "an empty disk" { // the word is true, and must not make a majority of an empty disk
				r.admin("trust-disks", reg, "--yes", "--timeout", "1s")
			}
			r.waits(h...)
			r.fault("start", h[0])
		})
		r.settle()
	}
}

// snapshots rolls machines back without a trace, with the other regions in reach.
func (r *run) snapshots() {
	g := shuffled(r, regions)
	for _, nodes := range [][]string{r.shard(g[0])[:1], r.shard(g[1])[:2], r.in(g[2])} {
		r.round(fmt.Sprint("roll back ", nodes), func() {
			old := map[string]string{}
			for _, n := range nodes {
				old[n] = r.copyOf(n)
			}
			r.sleep(4 * second)
			if len(nodes) == 1 {
				r.fault("crash", nodes[0])
			} else {
				r.quietly(func() { r.all("crash", nodes...) })
			}
			if len(nodes) > 2 {
				r.dropIDs(0, region(nodes[0]))
			}
			for _, n := range nodes {
				r.rollBack(n, old[n])
			}
			r.all("start", nodes...)
			r.regain(remedy, causal, strong, "P35")
		})
	}
}

// rollbackInCut restores a region, while it is cut off, from snapshots that were taken two seconds
// apart. Every write had reached the other regions first. One client wrote between the snapshots.
func (r *run) rollbackInCut() {
	reg, key, old := one(r.rng, regions), r.ownKey("value"), map[string]string{}
	r.round("roll back "+reg+" in a cut", func() {
		s := r.session("between", reg, "home")
		for _, nodes := range [][]string{r.holders(key, reg), r.in(reg)} {
			for _, n := range nodes {
				if old[n] == "" {
					old[n] = r.copyOf(n)
				}
			}
			if len(s.held) == 0 {
				s.do(causal, "SET", key, "v")
			}
			r.sleep(2 * second)
		}
		r.quietly(func() {
			r.fault("cut", reg)
			r.all("crash", r.in(reg)...)
			r.dropIDs(0, reg)
		})
		for _, n := range r.in(reg) {
			r.rollBack(n, old[n])
		}
		r.all("start", r.in(reg)...)
		r.waits(r.in(reg)...)
		s.do(causal, "GET", key)
		r.fault("heal")
		for range 40 {
			r.sleep(second / 10)
			s.do(causal, "GET", key)
		}
		r.regain(remedy, causal, strong, "P35")
	})
}

// slowNodes makes nodes hear everything 2 s late, and reports what their own clients get. Others are owed service.
func (r *run) slowNodes() {
	slow := func(debts []string, nodes ...string) {
		for _, n := range nodes {
			r.fault("lag", n, "2s")
		}
		r.sleep(3 * second)
		begun := r.now()
		r.owe(10*second, append(debts, "P13")...)
		r.compare(nodes, begun)
	}
	key, all := one(r.rng, r.keysOf("hot")), []string{causal, strong}
	r.round("a regional leader is slow", func() { slow(all, r.leader(key, "us", "regional_leader")) })
	r.round("a strong leader is slow", func() { slow(all, r.leader(key, "us", "strong_leader")) })
	r.round("one in each region is slow", func() { slow(all, r.holders(key, "us")[0], r.holders(key, "eu")[0], r.holders(key, "ap")[0]) })
	r.round("one is slow beside a dead one", func() {
		h := r.holders(key, "ap")
		r.fault("crash", h[0])
		slow([]string{"us " + causal, "eu " + causal, "us " + strong, "eu " + strong}, h[1])
		r.fault("start", h[0])
	})
	r.round("one of the majority is slow in a cut", func() {
		r.fault("cut", "ap")
		slow([]string{causal, "us " + strong, "eu " + strong}, r.holders(key, "us")[0])
	})
}

// slowRegions delays all that a region's machines hear, as a congested network would.
func (r *run) slowRegions() {
	reg := one(r.rng, regions)
	for _, lag := range []string{"50ms", "100ms", "200ms", "400ms"} {
		r.round("all of a region hears "+lag+" late", func() {
			each(r.in(reg), 3, func(n string) { r.fault("lag", n, lag) })
			r.sleep(3 * second)
			begun := r.now()
			r.sleep(7 * second)
			r.compare(r.in(reg), begun)
		})
	}
	r.round("a region is paused", func() {
		each(r.in(reg), len(r.names), func(n string) { r.fault("pause", n, "5s") })
		r.sleep(2 * second)
		r.owe(3*second, causal, strong)
	})
}

// clocks puts whole regions an hour out, as a bad time server would.
func (r *run) clocks() {
	g := shuffled(r, regions)
	skew := func(by string, nodes ...string) {
		each(nodes, len(nodes), func(n string) { r.fault("skew", n, by) })
		r.sleep(3 * second)
	}
	after := func() { r.fault("heal"); r.regain(grace, causal, strong, "P14"); r.replay() }
	r.round("a region is an hour slow", func() { skew("-1h", r.in(g[0])...); r.owe(4*second, causal, strong, "P14"); after() })
	r.round("a region is an hour fast", func() { skew("1h", r.in(g[0])...); r.owe(4*second, causal, strong, "P14"); after() })
	r.round("a cut-off region restarts an hour slow, and then reboots", func() {
		r.fault("cut", g[1])
		skew("-1h", r.in(g[1])...)
		r.bounce(r.in(g[1])...)
		r.regain(remedy, causal, "P14 P33")
		r.reboot(r.in(g[1])...)
		r.waits(r.in(g[1])...)
		r.trust(g[1])
		r.regain(remedy, causal, "P14 P37")
		after()
	})
	r.round("a cut-off region is an hour fast", func() { r.fault("cut", g[2]); skew("1h", r.in(g[2])...); r.owe(8*second, causal); after() })
	r.round("everything reboots an hour fast", func() {
		r.all("crash", r.names...)
		skew("1h", r.names...)
		r.all("start", r.names...)
		r.sleep(grace)
		r.owe(3*second, causal, strong)
		after()
	})
	r.round("every clock is an hour fast", func() { skew("1h", r.names...); r.owe(8*second, causal, strong); after() })
}

// flaps moves cuts about faster than anything can settle.
func (r *run) flaps() {
	g := shuffled(r, regions)
	flap := func(cut func() []string) {
		begun := r.now()
		for r.now() < begun+15*second && r.ctx.Err() == nil {
			r.fault(cut()...)
			r.sleep(time.Duration(200+r.rng.Intn(1500)) * time.Millisecond)
			r.fault("heal")
			r.sleep(time.Duration(r.rng.Intn(600)) * time.Millisecond)
		}
		r.owed(begun, causal)
	}
	r.round("one region flaps", func() { flap(func() []string { return []string{"cut", g[0]} }) })
	r.round("one link flaps", func() { flap(func() []string { return []string{"cut", g[0], g[1]} }) })
	r.round("the cut moves", func() { flap(func() []string { return []string{"cut", one(r.rng, regions)} }) })
	r.round("one node flaps", func() { n := one(r.rng, r.names); flap(func() []string { return []string{"isolate", n} }) })
	r.round("all three are apart, and rejoin in another order", func() {
		r.fault("cut", g[0])
		r.sleep(2 * second)
		r.fault("cut", g[1])
		r.owe(4*second, causal)
		r.fault("heal")
		r.fault("cut", g[2])
		r.sleep(grace)
		r.owe(4*second, causal, g[0]+" "+strong, g[1]+" "+strong)
	})
}

// storm overlaps random faults, moves and backups, with no time to recover, and loses one disk in
// each round. Only safety, and recovery between the rounds, are owed.
func (r *run) storm() {
	spare := len(r.names) > 9
	if spare {
		r.configure(`dead_after = "4s"`)
	}
	for range 3 {
		r.round("storm", func() {
			var wg sync.WaitGroup
			var down []string
			victim, drained, how := one(r.rng, r.names), one(r.rng, r.names), r.rng.Intn(2)
			old, from := r.copyOf(victim), one(r.rng, regions)
			wg.Go(func() { r.sleep(r.dur / 6); r.backup(false, from, "") })
			if spare {
				wg.Go(func() { r.sleep(second); r.admin("drain", drained); r.admin("add", drained) })
			}
			for begun := r.now(); r.now() < begun+r.dur/3 && r.ctx.Err() == nil; r.sleep(time.Duration(r.rng.Intn(800)) * time.Millisecond) {
				g := shuffled(r, regions)
				up := slices.DeleteFunc(shuffled(r, r.names), func(n string) bool { return slices.Contains(down, n) })
				switch dice := r.rng.Intn(14); {
				case dice < 3 && len(down) < 4:
					victims := up[:1+r.rng.Intn(2)]
					if dice == 0 {
						victims = slices.DeleteFunc(up, func(n string) bool { return region(n) != g[0] })
					}
					r.all(one(r.rng, []string{"kill", "crash"}), victims...)
					down = append(down, victims...)
				case dice < 6:
					r.all("start", down...)
					down = nil
				case dice < 8:
					r.fault("heal")
				case dice == 8:
					r.fault("pause", up[0], one(r.rng, []string{"500ms", "2s"}))
				case dice == 9 && old != "" && slices.Contains(up, victim):
					r.fault("crash", victim)
					r.say("%s gets %s", victim, []string{"an empty disk", "an old disk"}[how])
					r.replace(r.nodes()[victim].Data, old, how == 0)
					down, old = append(down, victim), ""
				default:
					r.fault(one(r.rng, [][]string{{"cut", g[0]}, {"cut", g[0]}, {"cut", g[0], g[1]}, {"isolate", up[0]}, {"lag", up[0], "2s"},
						{"skew", up[0], "-500ms"}, {"skew", up[0], "500ms"}, {"sever", up[0], up[1]}})...)
				}
			}
			r.fault("heal")
			r.all("start", down...)
			wg.Wait()
		})
	}
}
