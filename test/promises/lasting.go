package main

import (
	"fmt"
	"slices"
	"time"
)

// These scenarios demand service where nothing is in doubt: causal requests must keep working in any region that is reachable.
func init() {
	watch(map[string]scenario{
		"stopped-shard":            {play: (*run).stoppedShard, nodes: 5},
		"release":                  {play: (*run).releases, nodes: 5},
		"lone-voter":               {play: (*run).loneVoter, nodes: 5},
		"dead-and-lagging":         {play: (*run).deadAndLagging, dur: 100 * second},
		"hung-disk":                {play: (*run).hungDisks, dur: 80 * second},
		"late-hang":                {play: (*run).lateHang, dur: 30 * second},
		"cut-after-recovery":       {play: (*run).cutAfterRecovery},
		"trust-while-strong-waits": {play: (*run).trustWhileStrongWaits},
	})
}

func others(reg string) []string {
	return slices.DeleteFunc(slices.Clone(regions), func(s string) bool { return s == reg })
}

// stoppedShard takes the majority of a few shards in one region. The other shards must not notice, and the clients
// that stay in the other two regions must be served on every key, with their own tokens.
func (r *run) stoppedShard() {
	for i, reg := range shuffled(r, regions)[:2] {
		r.round(fmt.Sprintf("%d of a shard die in %s", 2+i, reg), func() {
			down, rest := r.shard(reg)[:2+i], others(reg)
			sound, _ := r.withoutMachines(down)
			r.all("crash", down...)
			r.sleep(grace)
			begun := r.now()
			r.owe(8*second, both(rest[0], rest[1])...)
			r.owed(begun, rest[0]+" "+eventual, rest[1]+" "+eventual, "P40")
			r.owed(begun, append(sound, causal, strong, "visitors", "P40")...)
			host := regions[(slices.Index(regions, reg)+2)%3] // whose visitors carry the faulty region's tokens
			r.expect("A1a", "P40", begun, reg+" "+strong, host+" visitors")
			if i == 1 {
				r.fault("cut", reg)
				r.regain(grace, both(rest[0], rest[1])...)
			}
		})
	}
}

// withoutMachines gives the probes' keys that keep a majority if some machines of one region die, and the shards that do not.
func (r *run) withoutMachines(down []string) (sound []string, stopped map[int]bool) {
	stopped = map[int]bool{}
	for _, key := range r.keysOf("hot") {
		if left := slices.DeleteFunc(r.holders(key, region(down[0])), func(n string) bool { return slices.Contains(down, n) }); len(left) < 2 {
			stopped[r.locate(key).Shard] = true
		} else {
			sound = append(sound, key)
		}
	}
	return sound, stopped
}

// releases demands all that stoppedShard may refuse, once the operator has released the stopped shards. When their
// machines are back, those must take fresh tokens again with no further word.
func (r *run) releases() {
	for _, reg := range shuffled(r, regions)[:2] {
		r.round("two of a shard die in "+reg+", and their shards are released", func() {
			down := r.shard(reg)[:2]
			sound, stopped := r.withoutMachines(down)
			r.all("crash", down...)
			r.sleep(2 * grace)
			for shard := range stopped {
				r.operate("release", fmt.Sprint(shard), reg)
			}
			r.sleep(grace)
			r.owe(6*second, append(sound, causal, strong, "visitors", "P87")...)
		})
		r.regain(remedy, causal, strong, "visitors", "P87")
	}
}

// loneVoter takes two of a shard's machines in turn. In the second round they still run and hear their clients,
// to whom they must give nothing stale while the third goes on publishing strong writes.
func (r *run) loneVoter() {
	for _, verb := range []string{"crash", "isolate"} {
		reg := one(r.rng, regions)
		h := r.shard(reg)
		r.round(fmt.Sprintf("%s %s, and then %s", verb, h[0], h[1]), func() {
			r.fault(verb, h[0])
			r.sleep(remedy + grace)
			r.fault(verb, h[1])
			r.regain(remedy, strong, "visitors", "P86")
			r.owe(4*second, append(both(others(reg)[0], others(reg)[1]), "P86")...)
		})
	}
	r.cutOffInTurn()
}

// cutOffInTurn is a round of loneVoter in which the two still hear each other. The second leads, and so never misses the first.
func (r *run) cutOffInTurn() {
	reg, key := one(r.rng, regions), one(r.rng, r.keysOf("hot"))
	h := r.holders(key, reg)
	if at := slices.Index(h, r.leader(key, reg, "regional_leader")); at >= 0 {
		h[at], h[1] = h[1], h[at]
	}
	lose := func(name string) {
		each(r.names, len(r.names), func(other string) {
			if !slices.Contains(h[:2], other) {
				r.fault("sever", name, other)
			}
		})
	}
	r.round(fmt.Sprintf("%s and then %s are cut off together", h[0], h[1]), func() {
		defer r.lasting("one-way", h[:2]...)() // which excuses their refusals, and no answer
		lose(h[0])
		r.sleep(remedy + grace)
		lose(h[1])
		r.regain(remedy, strong, "visitors", "P86")
		r.owe(4*second, append(both(others(reg)[0], others(reg)[1]), "P86")...)
	})
}

// deadAndLagging leaves a shard with one sound machine and one that hears late. Requests are given 10 s.
func (r *run) deadAndLagging() {
	const patience = 10 * second
	for i, lag := range []string{"200ms", "2s", "2s", "1s"} {
		reg, key := one(r.rng, regions), one(r.rng, r.keysOf("hot"))
		h := r.holders(key, reg)
		if leader := r.leader(key, reg, "regional_leader"); slices.Contains(h, leader) { // it dies, lags, or neither
			at := slices.Index(h, leader)
			h[at], h[i%3] = h[i%3], h[at]
		}
		r.round(fmt.Sprintf("%s is dead, and %s hears %s late", h[0], h[1], lag), func() {
			r.patience.Store(int64(patience))
			defer r.patience.Store(0)
			faults := [][]string{{"crash", h[0]}, {"lag", h[1], lag}}
			first := r.rng.Intn(2)
			r.fault(faults[first]...)
			r.sleep(3 * second)
			r.fault(faults[1-first]...)
			r.sleep(remedy)
			r.owe(patience+4*second, append(both(others(reg)[0], others(reg)[1]), reg+" "+causal, "P45")...)
		})
	}
}

// hungDisks makes writes to stores wait for ever. That also shows that no write is acknowledged before its disks have it.
// Each round starts on fresh processes, so that it does not depend on what late-hang tests.
func (r *run) hungDisks() {
	g, key := shuffled(r, regions), one(r.rng, r.keysOf("hot"))
	round := func(title string, part func()) {
		r.round("every process restarts", func() { r.bounce(r.names...) })
		r.round(title, part)
	}
	round("a regional leader's disk hangs", func() {
		n := r.leader(key, g[0], "regional_leader")
		r.fault("hang", n)
		r.regain(grace, causal, strong, "P43")
		r.blames(n)
	})
	round("a strong leader's disk hangs for long, and a neighbour reboots", func() {
		n := r.leader(key, g[0], "strong_leader")
		r.fault("hang", n)
		r.sleep(grace)
		r.blames(n)
		r.owe(35*second, causal, strong, "P43")
		r.reboot(slices.DeleteFunc(r.holders(key, region(n)), func(m string) bool { return m == n })[0])
		r.regain(time.Minute, causal, strong, "P34")
	})
	round("all but one of a region's disks hang", func() {
		r.all("hang", shuffled(r, r.in(g[1]))[1:]...)
		r.refuse(4*second, "writes", "P5", g[1])
	})
	round("all disks of two regions hang", func() {
		r.all("hang", r.inAll(g[:2]...)...)
		r.refuse(4*second, strong, "P4", regions...)
	})
	for _, nodes := range [][]string{r.in(g[2]), r.names} {
		round(fmt.Sprint("the disks of ", nodes, " hang, and they lose power with those writes unmade"), func() {
			r.all("hang", nodes...)
			r.sleep(second)
			r.all("crash", nodes...)
			r.fault("heal")
			r.all("start", nodes...)
			r.regain(remedy, causal, strong, "P35")
		})
	}
}

// lateHang hangs disks that have taken some megabytes. A write that is acknowledged then was either not on two
// disks, or the fault did not act, and then no test that relies on it shows anything.
func (r *run) lateHang() {
	for _, reg := range shuffled(r, regions) {
		r.round("all but one of the disks of "+reg+" hang, after 20 MB more", func() {
			r.fill(reg, 20)
			r.all("hang", shuffled(r, r.in(reg))[1:]...)
			r.refuse(3*second, "writes", "P55", reg)
		})
	}
}

// cutAfterRecovery reboots a region, and cuts it or another off as soon as all of its shards take writes again.
func (r *run) cutAfterRecovery() {
	for i := range 6 {
		g, delay := shuffled(r, regions), time.Duration(i/2*r.rng.Intn(300))*time.Millisecond
		r.round(fmt.Sprintf("%s recovers from a reboot, and %v later %s is cut off", g[0], delay, g[i%2]), func() {
			r.reboot(r.in(g[0])...)
			each(r.keysOf("hot"), 64, func(key string) {
				if o := r.persist(g[0], Op{Sess: "first", Level: eventual, Token: "-", Cmd: []string{"INCR", key}}); !o.ok() {
					r.giveUp("stuck P35", "not answered in 30 s: %v", o)
				}
			})
			r.sleep(delay)
			r.fault("cut", g[i%2])
			r.regain(grace, causal)
		})
	}
}

// trustWhileStrongWaits vouches for a region's disks while only four of nine machines run. Strong requests
// cannot work, but two regions have a majority and can reach each other.
func (r *run) trustWhileStrongWaits() {
	g := shuffled(r, regions)
	r.round(fmt.Sprintf("%s is dead, %s lacks a machine, and %s returns from a power cut short of one", g[2], g[1], g[0]), func() {
		h := shuffled(r, r.in(g[0]))
		r.all("crash", append(r.in(g[2]), one(r.rng, r.in(g[1])))...)
		r.sleep(3 * second)
		r.all("crash", h...)
		r.all("start", h[1:]...)
		r.waits(h...)
		r.trust(g[0])
		r.regain(remedy, g[0]+" "+causal, g[1]+" "+causal, "P37")
		writes := append(r.plant(g[0], causal, 24), r.plant(g[1], causal, 24)...)
		r.reread(writes, causal, "P10 P37", g[0], g[1])
	})
}
