package main

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"
)

// These scenarios destroy disks, and some of them every copy of a write. Each says from when a region's
// weaker writes may have gone. The checks allow that only for a write which nothing that survives had shown.
func init() {
	watch(map[string]scenario{
		"region-emptied":      {play: (*run).regionEmptied, lossy: true},
		"once-after-wipe":     {play: (*run).onceAfterWipe},
		"two-regions-emptied": {play: (*run).twoRegionsEmptied},
		"two-regions-lost":    {play: (*run).twoRegionsLost, lossy: true},
		"restored-twice":      {play: func(r *run) { r.restoredTwice("snapshots", "empty disks", "snapshots", "empty disks") }, lossy: true},
		"abandoned-snapshot":  {play: func(r *run) { r.restoredTwice("own disks") }, lossy: true},
		"abandoned-machine":   {play: (*run).abandonedMachine, lossy: true},
		"operator-storm":      {play: (*run).operatorStorm, dur: 100 * second, args: []string{"--backlog-kib", "8"}},
		"strike":              {play: (*run).strikes, dur: 70 * second},
		"strike-loses":        {play: (*run).strikeLoses, lossy: true},
		"disk-storm":          {play: (*run).diskStorm, lossy: true, dur: 100 * second},
	})
}

// beforeLoss makes all copies equal, and says when. From then until destroyed, no weaker write is retried.
func (r *run) beforeLoss() time.Duration {
	r.wiping.Store(true)
	return r.settle()
}

// destroyed records that the regions may have lost, together, their weaker writes since all copies were equal.
// Their machines must be down.
func (r *run) destroyed(equal time.Duration, regs ...string) {
	r.mu.Lock()
	for _, reg := range regs {
		r.h.Faults = append(r.h.Faults, &Fault{Kind: "wipe", On: reg, Arg: strings.Join(regs, " "), From: equal, To: r.now()})
	}
	r.mu.Unlock()
	r.wiping.Store(false)
}

// dropIDs records that the regions may have lost the ONCE ids of their weaker writes since a time.
func (r *run) dropIDs(since time.Duration, regs ...string) {
	r.forgets.Add(1)
	for _, reg := range regs {
		r.record("forget", reg, since)
	}
}

func (r *run) asideKey(fam string) string {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.aside = append(r.aside, fmt.Sprint(fam, ":", r.serial.Add(1)))
	return r.aside[len(r.aside)-1]
}

// running lists the nodes of a region that are not stopped, hung or isolated.
func (r *run) running(reg string) []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.DeleteFunc(r.in(reg), func(n string) bool {
		return slices.ContainsFunc(r.open, func(f *Fault) bool { return f.On == n && slices.Contains([]string{"kill", "hang", "isolate"}, f.Kind) })
	})
}

// persist sends a request to running nodes of a region until it is answered, or 30 s have passed.
func (r *run) persist(reg string, o Op) *Op {
	for begun, try := r.now(), int(r.serial.Add(1)); ; try++ {
		attempt, nodes := o, r.running(reg)
		attempt.Node = nodes[try%len(nodes)]
		if r.send(&attempt); attempt.ok() || r.now() > begun+30*second || r.ctx.Err() != nil {
			return &attempt
		}
		r.sleep(100 * time.Millisecond)
	}
}

// plant writes n new keys of all types, on every shard, which no other client touches. It returns the writes.
func (r *run) plant(reg, level string, n int) []*Op {
	writes := make([]*Op, n)
	for i := range writes {
		v, fam := fmt.Sprint("v", r.serial.Add(1)), []string{"mixed", "thread", "cart", "views"}[i%4]
		key := r.asideKey(fam)
		cmd := map[string][]string{"mixed": {"SET", key, v}, "thread": {"XADD", key, "*", "m", v}, "cart": {"HSET", key, v, v}, "views": {"INCRBY", key, "4"}}[fam]
		writes[i] = &Op{Sess: "planter", Level: level, Token: "-", Once: v, Cmd: cmd}
	}
	each(writes, 64, func(o *Op) { *o = *r.persist(reg, *o) })
	if i := slices.IndexFunc(writes, func(o *Op) bool { return !o.ok() }); i >= 0 {
		r.giveUp("available "+map[bool]string{true: "P19", false: "P10"}[level == strong], "not answered in 30 s: %v", writes[i])
	}
	return writes
}

// reread reads each write's key with its token, in each of the regions. The checks judge the replies.
func (r *run) reread(writes []*Op, level, promise string, regs ...string) {
	var once sync.Once
	each(regs, len(regs), func(reg string) {
		each(writes, 64, func(w *Op) {
			if r.ctx.Err() != nil {
				return
			}
			o := r.persist(reg, Op{Sess: "planter", Level: level, Token: w.NewToken, After: []int{w.ID}, Cmd: readOf(w.key())})
			if !o.ok() && r.ctx.Err() == nil {
				once.Do(func() {
					r.note("available "+promise, "for 30 s %s did not answer the token of %v, as in %v", reg, w, o)
				})
			}
		})
	})
}

// regionEmptied takes all of a region's disks while its clients are writing: with the network whole, from
// the home of the strong leaders, and after a cut has kept its last writes from one or both other regions.
func (r *run) regionEmptied() {
	g := shuffled(r, regions)
	for _, cut := range [][]string{{g[0]}, {"eu"}, {g[1], "cut", g[1]}, {g[2], "cut", g[2], g[0]}} {
		reg := cut[0]
		r.round(fmt.Sprint(reg, " is emptied under load ", cut[1:]), func() {
			equal := r.beforeLoss()
			rest := others(reg)
			strongs, weak := r.plant(reg, strong, 24), r.plant(reg, causal, 24)
			r.reread(weak[:12], strong, "P19", reg) // which makes them as safe
			if len(cut) > 1 {
				r.fault(cut[1:]...)
			}
			r.sleep(second + time.Duration(r.rng.Intn(1000))*time.Millisecond)
			weak = append(weak, r.plant(reg, causal, 24)...)
			r.all("crash", r.in(reg)...)
			r.empty(r.in(reg)...)
			r.destroyed(equal, reg)
			r.dropIDs(0, reg)
			r.fault("heal")
			r.regain(grace, append(both(rest[0], rest[1]), "P41")...)
			r.all("start", r.in(reg)...)
			r.reread(append(strongs, weak...), causal, "P39", regions...)
			r.regain(remedy, causal, strong, "P35")
		})
	}
}

// onceAfterWipe repeats writes under their ids, after their region has come back from empty disks.
// Every one of them had reached the other regions, so none may take effect again.
func (r *run) onceAfterWipe() {
	reg := one(r.rng, regions)
	var writes []*Op
	r.round(reg+" is emptied once its writes have spread", func() {
		writes = slices.Concat(r.plant(reg, strong, 16), r.plant(reg, causal, 16), r.plant(reg, eventual, 16))
		r.quietly(func() { r.all("crash", r.in(reg)...); r.dropIDs(0, reg) })
		r.empty(r.in(reg)...)
		r.all("start", r.in(reg)...)
	})
	r.round("their ids are repeated", func() {
		each(writes, 16, func(w *Op) {
			r.persist(reg, Op{Sess: "planter", Level: w.Level, Token: w.NewToken, After: []int{w.ID}, Once: w.Once, Cmd: w.Cmd})
		})
		r.count("ONCE writes repeated after a wipe", len(writes))
	})
}

// twoRegionsEmptied takes every disk of two regions, when the third has all writes. Nothing may be lost.
func (r *run) twoRegionsEmptied() {
	for _, left := range shuffled(r, regions)[:2] {
		lost := others(left)
		r.round(fmt.Sprint(lost, " are emptied together"), func() {
			writes := slices.Concat(r.plant(lost[0], strong, 24), r.plant(lost[1], causal, 24))
			r.quietly(func() { r.all("crash", r.inAll(lost...)...); r.dropIDs(0, lost...) })
			r.empty(r.inAll(lost...)...)
			r.regain(grace, left+" "+causal)
			r.all("start", r.inAll(lost...)...)
			r.reread(writes, causal, "P35", regions...)
			r.regain(remedy, causal, strong, "P35")
		})
		r.settle()
	}
}

// twoRegionsLost does the same while the third region's own copy has stopped, and only one machine there still
// follows the strong logs. The last strong writes are made with five of nine running, so that one surely has them.
func (r *run) twoRegionsLost() {
	g := shuffled(r, regions)
	lost, stopped := g[:2], shuffled(r, r.in(g[2]))[:2]
	r.round(fmt.Sprint(lost, " are emptied while ", stopped, " are down"), func() {
		equal := r.beforeLoss()
		r.all("kill", stopped...)
		r.sleep(3 * second)
		resume := r.silence()
		spare := []string{one(r.rng, r.in(g[0])), one(r.rng, r.in(g[1]))}
		r.all("kill", spare...)
		writes := append(r.plant(g[0], strong, 48), r.plant(g[1], strong, 48)...)
		r.sleep(2 * second) // for their publication
		r.all("crash", append(r.running(g[0]), r.running(g[1])...)...)
		r.empty(r.inAll(lost...)...)
		r.destroyed(equal, lost...)
		r.dropIDs(0, lost...)
		resume()
		r.all("start", append(r.inAll(lost...), stopped...)...)
		r.reread(writes, causal, "P35", regions...)
		r.reread(writes[:16], strong, "P35", g[2]) // shows that they did survive
	})
}

// restoredTwice snapshots a region in a cut, with its clocks an hour fast, and loses its disks. It recovers and writes,
// and then one machine is put back on its snapshot. Each argument is a round, and says what the others return on.
func (r *run) restoredTwice(rounds ...string) {
	for round, rest := range rounds {
		rebooted, emptied := r.rng.Intn(2) == 0, (int(r.h.Seed)+round)%2 == 0
		reg := one(r.rng, regions)
		nodes, earlier, fast := shuffled(r, r.in(reg)), map[string]string{}, map[string]string{}
		ahead := func(entry *Op) time.Duration {
			return time.Until(time.UnixMilli(int64(num(before(entry.value(), "-"))))).Round(time.Minute)
		}
		r.round(fmt.Sprintf("%s is snapshotted with fast clocks (rebooted: %v), and is lost (emptied: %v)", reg, rebooted, emptied), func() {
			for _, n := range nodes {
				earlier[n] = r.copyOf(n)
			}
			equal := r.beforeLoss()
			defer r.silence()() // or tokens from the fast clocks would move the region's later timestamps forward too
			r.fault("cut", reg)
			each(nodes, len(nodes), func(n string) { r.fault("skew", n, fmt.Sprint(round+1, "h")) }) // the last round's hour may have spread
			if rebooted {                                                                            // either way, since a node that has heard the other regions' clocks does not believe its own
				r.reboot(nodes...)
				r.trust(reg)
			} else {
				r.bounce(nodes...)
			}
			r.say("its timestamps are %v ahead", ahead(r.plant(reg, causal, 24)[1]))
			for _, n := range nodes {
				fast[n] = r.copyOf(n)
			}
			r.all("crash", nodes...)
			for _, n := range nodes {
				if r.empty(n); !emptied {
					r.rollBack(n, earlier[n])
				}
			}
			r.destroyed(equal, reg)
			r.dropIDs(0, reg)
			r.fault("heal")
			r.all("start", nodes...)
		})
		r.round(fmt.Sprintf("it writes, and then %s returns on that snapshot, and the others on their %s", nodes[0], rest), func() {
			writes := append(r.plant(reg, causal, 24), r.plant(reg, strong, 24)...)
			r.say("its timestamps are %v ahead", ahead(writes[1]))
			if rest == "own disks" { // one of which has each write, even those that have not spread
				r.fault("cut", reg)
				writes = append(writes, r.plant(reg, causal, 24)...)
				r.all("crash", nodes...)
				r.fault("heal")
			} else {
				r.quietly(func() { r.all("crash", nodes...); r.dropIDs(0, reg) })
			}
			for j, n := range nodes {
				if j == 0 || rest == "snapshots" {
					r.rollBack(n, fast[n])
				} else if rest == "empty disks" {
					r.empty(n)
				}
			}
			r.all("start", nodes...)
			r.reread(writes, causal, "P35", regions...)
		})
		r.settle()
	}
}

// abandonedMachine restores nothing. A machine whose clock was fast is struck, and the region goes on without it.
// It returns on its own disk just as the other two, which hold new writes, come back from a loss of power.
func (r *run) abandonedMachine() {
	reg := one(r.rng, regions)
	h := r.shard(reg)
	r.round(fmt.Sprintf("%v run with fast clocks in a cut; one loses its disk, and the other is struck", h[:2]), func() {
		equal := r.beforeLoss()
		resume := r.silence()
		r.fault("cut", reg)
		r.fault("kill", h[2])
		each(h[:2], 2, func(n string) { r.fault("skew", n, "1h") })
		r.bounce(h[:2]...)
		r.plant(reg, causal, 24)
		r.gone[h[0]] = true
		r.all("crash", h[:2]...)
		r.empty(h[1])
		r.fault("heal")
		r.all("start", h[1:]...)
		r.destroyed(equal, reg)
		r.dropIDs(equal, reg)
		resume()
		r.sleep(2 * second)
		r.strike(h[0])
	})
	r.round("the other two take writes in a cut and lose power, and all three start", func() {
		r.fault("cut", reg)
		writes := r.plant(reg, causal, 24)
		r.all("crash", h[1:]...)
		r.fault("heal")
		r.all("start", h...)
		r.setGone(false, h[0])
		r.reread(writes, causal, "P35", regions...)
	})
}

// operatorStorm overlaps every fault that spares the disks with an operator who is quick to act. Every word for
// trust-disks is true, and only one dead machine of a region is ever struck, so nothing may be lost.
func (r *run) operatorStorm() {
	for range 4 {
		r.round("storm", func() {
			var wg sync.WaitGroup
			var down []string
			expendable := []string{one(r.rng, r.in("us")), one(r.rng, r.in("eu")), one(r.rng, r.in("ap"))}
			for begun := r.now(); r.now() < begun+r.dur/5 && r.ctx.Err() == nil; r.sleep(time.Duration(r.rng.Intn(900)) * time.Millisecond) {
				g, n := shuffled(r, regions), one(r.rng, expendable)
				up := slices.DeleteFunc(shuffled(r, r.names), func(n string) bool { return slices.Contains(down, n) })
				switch dice := r.rng.Intn(20); {
				case dice < 4 && len(down) < 4:
					victims := up[:1+r.rng.Intn(2)]
					if dice < 2 {
						victims = slices.DeleteFunc(up, func(n string) bool { return region(n) != g[0] })
					}
					r.all(one(r.rng, []string{"kill", "crash", "crash"}), victims...)
					down = append(down, victims...)
				case dice < 8:
					stay := slices.DeleteFunc(slices.Clone(down), func(m string) bool { return m != n })
					r.all("start", slices.DeleteFunc(down, func(m string) bool { return m == n })...)
					down = stay
				case dice < 10:
					r.fault("heal")
				case dice < 13:
					regs := g[:1+r.rng.Intn(3)]
					r.say("trust-disks %v", regs)
					wg.Go(func() { r.admin("trust-disks", append(regs[:len(regs):len(regs)], "--yes", "--timeout", "1s")...) })
				case dice < 15 && slices.Contains(down, n):
					r.say("strike %s", n)
					r.admin("strike", n, "--accept-loss")
				case dice == 15:
					r.fault("pause", up[0], one(r.rng, []string{"500ms", "2s"}))
				default:
					r.fault(one(r.rng, [][]string{{"cut", g[0]}, {"cut", g[0]}, {"cut", g[0], g[1]}, {"isolate", up[0]}, {"lag", up[0], "1s"},
						{"sever", up[0], up[1]}, {"skew", up[0], "-1h"}, {"skew", up[0], "1h"}})...)
				}
			}
			wg.Wait()
		})
	}
}

// strikes gives up on machines whose writes all have another copy, so nothing may be lost. Each later returns.
func (r *run) strikes() {
	g := shuffled(r, regions)
	r.round("a machine dies, and a second reboots", func() {
		h := r.shard(g[0])
		r.fault("crash", h[0])
		r.sleep(3 * second)
		r.reboot(h[1])
		r.admin("strike", h[0]) // without --accept-loss, so it must change nothing
		r.waits(h[:2]...)
		r.strike(h[0])
		r.regain(remedy, causal, strong, "P38")
	})
	r.round("a region loses power, and one machine stays off", func() {
		h := r.shard(g[1])
		r.all("crash", r.in(g[1])...)
		r.all("start", slices.DeleteFunc(r.in(g[1]), func(n string) bool { return n == h[0] })...)
		r.sleep(3 * second)
		r.strike(h[0])
		r.regain(remedy, causal, strong, "P38")
	})
	r.round("a machine that lost its vote returns only after a second has died", func() {
		h := r.shard(g[2])
		r.fault("crash", h[0])
		r.sleep(18 * second)
		r.fault("crash", h[1])
		r.fault("start", h[0])
		r.sleep(3 * second)
		r.strike(h[1])
		r.regain(remedy, causal, strong, "P38")
	})
	r.round("a region is dead, and one machine reboots in each of the others", func() {
		r.quietly(func() { r.all("crash", r.in(g[0])...) })
		r.sleep(3 * second)
		key := one(r.rng, r.keysOf("hot"))
		r.reboot(r.holders(key, g[1])[0], r.holders(key, g[2])[0])
		r.sleep(3 * second)
		r.strike(r.in(g[0])...)
		r.regain(remedy, append(both(g[1], g[2]), "P38")...)
	})
}

// strikeLoses strikes the machine with the last copy of some writes, which later returns with them.
func (r *run) strikeLoses() {
	for _, reg := range shuffled(r, regions)[:2] {
		r.round("the last copy in "+reg+" is struck, and returns", func() {
			h, equal := r.shard(reg), r.beforeLoss()
			r.fault("cut", reg)
			r.fault("crash", h[2])
			r.expose(reg, 2*second)
			writes := r.plant(reg, causal, 24)
			r.all("crash", h[0], h[1])
			r.empty(h[1])
			r.all("start", h[1], h[2])
			r.fault("heal")
			r.waits(h...)
			r.destroyed(equal, reg)
			r.dropIDs(equal, reg)
			r.strike(h[0])
			r.regain(remedy, causal, strong, "P38")
			r.reread(writes, causal, "P39", regions...)
			r.fault("start", h[0])
			r.sleep(3 * second)
			r.reread(writes, causal, "P39", regions...)
		})
	}
}

// diskStorm takes a region's power under load, again and again. Each machine returns on its own disk, an empty one or
// any of its earlier snapshots, and other faults fall on the recovery. Safety, and recovery once they end, are owed.
func (r *run) diskStorm() {
	snapshots := map[string][]string{}
	jiffy := func(most int) { r.sleep(time.Duration(r.rng.Intn(most)) * time.Millisecond) }
	for range 6 {
		g := shuffled(r, regions)
		reg, nodes := g[0], shuffled(r, r.in(g[0]))
		r.round(reg+" loses power and disks", func() {
			equal := r.beforeLoss()
			if trouble := one(r.rng, [][]string{nil, {"cut", reg}, {"cut", reg, g[1]}, {"cut", g[1]}, {"lag", one(r.rng, r.in(g[1])), "2s"}}); trouble != nil {
				r.fault(trouble...)
			}
			for _, n := range nodes {
				jiffy(500)
				snapshots[n] = append(snapshots[n], r.copyOf(n))
			}
			jiffy(2000)
			for _, n := range nodes {
				jiffy(200)
				r.fault("crash", n)
			}
			spoilt := 0
			for _, n := range nodes {
				if dice := r.rng.Intn(5); dice == 0 {
					continue
				} else if spoilt++; dice == 1 {
					r.say("%s gets an empty disk", n)
					r.empty(n)
				} else {
					i := r.rng.Intn(len(snapshots[n]))
					r.say("%s gets its snapshot %d of %d", n, i+1, len(snapshots[n]))
					r.rollBack(n, snapshots[n][i])
				}
			}
			if spoilt > 1 {
				r.destroyed(equal, reg)
				r.dropIDs(map[bool]time.Duration{true: equal}[spoilt < 3], reg)
			}
			r.wiping.Store(false)
			r.all("start", nodes...)
			for range 4 {
				jiffy(1500)
				switch r.rng.Intn(7) {
				case 0:
					r.fault("cut", one(r.rng, regions))
				case 1:
					r.bounceBy(one(r.rng, []string{"kill", "crash"}), one(r.rng, r.names))
				case 2:
					r.bounceBy(one(r.rng, []string{"kill", "crash"}), r.in(one(r.rng, regions))...)
				case 3:
					r.fault("pause", one(r.rng, r.names), "2s")
				default:
					r.fault("heal")
				}
			}
		})
	}
}
