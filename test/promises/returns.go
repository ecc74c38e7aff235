package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
)

// In these scenarios a machine that the cluster went on without comes back, as sure of itself as when it left.
// A copy of every write survives, so nothing may be lost or stale.
func init() {
	watch(map[string]scenario{
		"replaced-returns":   {play: (*run).replacedReturns, dur: 90 * second},
		"old-region-returns": {play: (*run).oldRegionReturns},
		"swap-storm":         {play: (*run).swapStorm, dur: 120 * second},
		"strike-pair":        {play: (*run).strikePair, nodes: 5},
		"strike-running":     {play: (*run).strikeRunning, dur: 90 * second},
	})
}

// mementos is how the names of this cluster's files in /dev/shm begin, or "" if it was never founded.
func (r *run) mementos() string {
	text, _ := os.ReadFile(filepath.Join(r.dir, "cluster", "identity.json"))
	if id := regexp.MustCompile(`"id": *"(\w+)"`).FindSubmatch(text); id != nil {
		return "/dev/shm/tidemark-" + string(id[1]) + "-"
	}
	return ""
}

func (r *run) dropMementos() {
	if prefix := r.mementos(); prefix != "" {
		for _, file := range must(filepath.Glob(prefix + "*")) {
			os.Remove(file)
		}
	}
}

// putAside plays the replacement of a machine whose process was killed. It keeps its disk and its memento, and an
// empty machine, with another host identity, takes its name. The result swaps them back, once the new one is down.
func (r *run) putAside(name string) (putBack func()) {
	id := fmt.Sprint("old", r.serial.Add(1))
	data, old, memento := r.nodes()[name].Data, filepath.Join(r.dir, id), r.mementos()+name
	r.say("%s is put aside as %s, for an empty machine", name, id)
	r.must(errors.Join(os.Rename(data, old), os.Mkdir(data, 0o755), os.Rename(memento, memento+id)))
	hostFile := data + ".host"
	oldHost, _ := os.ReadFile(hostFile) // with none, it had this computer's
	r.must(os.WriteFile(hostFile, []byte("successor of "+id), 0o644))
	return func() {
		r.say("%s is put back as %s", id, name)
		r.must(os.WriteFile(hostFile, oldHost, 0o644))
		r.replace(data, old, false)
		r.must(os.Rename(memento+id, memento))
	}
}

// pester reads writes with their tokens in a region for a while. A refusal will do; the checks judge any answer.
func (r *run) pester(span time.Duration, reg string, writes []*Op) {
	for begun := r.now(); r.now() < begun+span && r.ctx.Err() == nil; r.sleep(50 * time.Millisecond) {
		nodes := r.running(reg)
		each(writes, 64, func(w *Op) {
			r.send(&Op{Sess: "planter", Node: nodes[int(r.serial.Add(1))%len(nodes)], Level: causal, Token: w.NewToken, After: []int{w.ID}, Cmd: readOf(w.key())})
		})
	}
}

// replacedReturns puts an old machine back beside one that missed the latest writes, while their one copy is down.
func (r *run) replacedReturns() {
	for _, blind := range []string{"saw the replacement", "had long been down"} {
		reg := one(r.rng, regions)
		h := r.shard(reg)
		r.round(fmt.Sprintf("the old %s returns beside %s, which %s", h[0], h[2], blind), func() {
			if blind == "had long been down" {
				r.fault("kill", h[2])
				r.sleep(20 * second)
			}
			r.fault("kill", h[0])
			putBack := r.putAside(h[0])
			r.fault("start", h[0])
			if blind == "had long been down" {
				r.regain(remedy, causal, strong, "P34")
			} else {
				r.mend()
				r.fault("kill", h[2])
			}
			r.fault("cut", reg)
			writes := r.plant(reg, causal, 24)
			r.all("crash", h[:2]...)
			putBack()
			if blind == "had long been down" { // it has missed an unclean recovery, and so looks as if its disk had gone back too
				r.noteMistaken(h[2], "A82")
			}
			r.all("start", h[0], h[2])
			r.pester(4*second, reg, writes)
			r.fault("heal")
			r.pester(6*second, reg, writes)
			r.fault("start", h[1])
			r.reread(writes, causal, "P35", regions...)
		})
		r.settle()
	}
	reg := one(r.rng, regions)
	var putBack []func()
	for _, n := range r.in(reg) {
		r.round(reg+" moves to new machines, one at a time", func() {
			r.fault("kill", n)
			putBack = append(putBack, r.putAside(n))
		})
	}
	r.goBack(reg, putBack)
}

// oldRegionReturns replaces all of a region's machines at one moment, so that no old one has heard of a new one.
// The new ones must refuse for as long as the old ones could return with their mementos.
func (r *run) oldRegionReturns() {
	reg := one(r.rng, regions)
	replaceAll := func() (putBack []func()) {
		r.quietly(func() { r.all("kill", r.in(reg)...) })
		for _, n := range r.in(reg) {
			putBack = append(putBack, r.putAside(n))
		}
		r.all("start", r.in(reg)...)
		r.waits(r.in(reg)...)
		r.blames(r.in(reg)...)
		return putBack
	}
	r.round(reg+" moves to new machines all at once, and the old ones are put back in a cut", func() {
		writes := append(r.plant(reg, causal, 24), r.plant(reg, strong, 24)...)
		putBack := replaceAll()
		r.all("crash", r.in(reg)...)
		r.fault("cut", reg)
		for _, f := range putBack {
			f()
		}
		r.all("start", r.in(reg)...)
		r.reread(writes, causal, "P33", reg)
	})
	var putBack []func()
	r.round(reg+" moves again, and the old machines are powered off and struck", func() {
		putBack = replaceAll()
		r.dropIDs(0, reg)
		for _, memento := range must(filepath.Glob(r.mementos() + "*old*")) {
			r.must(os.Truncate(memento, 0))
		}
		r.strikeEarlierHosts(reg)
		r.regain(remedy, causal, strong, "P38")
	})
	r.goBack(reg, putBack)
}

// strikeEarlierHosts does as `status` advises while a region waits for hosts whose names others have taken.
// Those must be powered off.
func (r *run) strikeEarlierHosts(reg string) {
	for begun := r.now(); r.now() < begun+remedy && r.ctx.Err() == nil; r.sleep(second / 2) {
		out, err := r.admin("status")
		if err == nil {
			return
		}
		if !strings.Contains(out, "other hosts have taken the names") {
			continue
		}
		for _, name := range r.in(reg) {
			// The wait may end before the last of them, which is then refused. The caller demands service.
			answer, _ := r.admin("strike", name, "--powered-off", "--accept-loss")
			r.say("strike %s: %s", name, lastLine(answer))
		}
	}
}

// goBack returns a region to its old machines, with the network whole, once its writes have spread.
func (r *run) goBack(reg string, putBack []func()) {
	r.round(reg+" goes back to its old machines", func() {
		writes := append(r.plant(reg, causal, 24), r.plant(reg, strong, 24)...)
		r.quietly(func() { r.all("crash", r.in(reg)...); r.dropIDs(0, reg) })
		for _, f := range putBack {
			f()
		}
		r.all("start", r.in(reg)...)
		r.pester(4*second, reg, writes)
		r.strikeEarlierHosts(reg)
		r.reread(writes, causal, "P35", regions...)
	})
}

// strikeUnseen strikes one or two machines that run. They are frozen meanwhile, as one that answers the operator cannot be struck.
func (r *run) strikeUnseen(nodes ...string) {
	r.frozen(nodes[0], func(node) {
		r.frozen(nodes[len(nodes)-1], func(node) {
			for _, n := range nodes {
				r.operate("strike", n, "--accept-loss")
			}
		})
	})
}

// cutOffPair strikes two of a shard's machines that have heard only each other for a while.
func (r *run) cutOffPair(g []string, while time.Duration) {
	r.round("two of a shard are cut off together, and struck", func() {
		h := r.shard(g[0])
		r.quietly(func() {
			each(r.names, len(r.names), func(n string) {
				if !slices.Contains(h[:2], n) {
					r.fault("sever", h[0], n)
					r.fault("sever", h[1], n)
				}
			})
			r.sleep(while)
			r.strikeUnseen(h[:2]...)
		})
		r.owe(12*second, both(g[1], g[2])...)
	})
}

// strikePair does so once spare machines have been given the pair's places, so that both sides could be a majority.
func (r *run) strikePair() {
	r.configure(`dead_after = "8s"`)
	r.cutOffPair(shuffled(r, regions), 25*second)
}

// strikeRunning strikes, or trusts around, machines that are only cut off, and which clients still reach. It never
// says that they are powered off. All earlier writes have spread, and none that is acknowledged afterwards may be lost.
func (r *run) strikeRunning() {
	g := shuffled(r, regions)
	r.cutOffPair(g, 0)
	r.settle()
	takenForLost := false
	for i, how := range []string{"struck", "trusted around", "struck as one of two voters", "struck before the third has its vote back"} {
		reg := g[i%3]
		h := r.shard(reg)
		r.round(fmt.Sprintf("%s is cut off and %s, and returns beside an empty disk", h[0], how), func() {
			if i == 2 {
				r.fault("crash", h[2])
				r.sleep(18 * second)
				r.fault("start", h[2])
				r.fault("isolate", h[0])
			} else if i == 3 { // so that it still believes itself to be in every quorum
				r.fault("kill", h[2])
				r.sleep(20 * second)
				r.fault("isolate", h[0])
				r.fault("start", h[2])
			} else {
				r.quietly(func() { r.fault("isolate", h[0]) })
				r.reboot(h[1:]...)
			}
			if r.sleep(3 * second); how == "trusted around" {
				r.trust(reg)
			} else {
				r.strikeUnseen(h[0])
			}
			r.regain(remedy, causal, strong, map[bool]string{true: "P37", false: "P38"}[i == 1])
			r.fault("cut", reg)
			writes := r.plant(reg, causal, 24)
			r.all("crash", h[1:]...)
			r.empty(h[1])
			r.fault("heal")
			r.fault("start", h[1])
			r.pester(10*second, reg, writes)
			r.fault("start", h[2])
			takenForLost = r.strikeIfTakenForLost(h[0]) || takenForLost
			r.reread(writes, causal, "P35", regions...)
		})
		r.settle()
	}
	if !takenForLost && r.ctx.Err() == nil {
		r.note("progress", "known issue A82 did not show; if it is fixed, remove its mark")
	}
}

// swapStorm has several machines take turns under one name, each keeping its disk and its memento, while
// the shard's other two fail. Those keep their disks, and one of them has each write, so nothing may be lost.
func (r *run) swapStorm() {
	for i := range 4 {
		reg := one(r.rng, regions)
		h := r.shard(reg)
		r.round(fmt.Sprint("machines take turns as ", h[0]), func() {
			var shelf []func()
			down := map[string]bool{}
			stop := func(verb, n string) {
				if !down[n] {
					r.fault(verb, n)
				}
				down[n] = true
			}
			start := func(n string) { r.fault("start", n); down[n] = false }
			if i%2 == 1 { // so that it loses its vote
				stop("kill", one(r.rng, h))
				r.sleep(17 * second)
			}
			for begun := r.now(); r.now() < begun+20*second && r.ctx.Err() == nil; r.sleep(time.Duration(r.rng.Intn(1800)) * time.Millisecond) {
				switch dice, n := r.rng.Intn(12), one(r.rng, h[1:]); {
				case dice < 4:
					if stop("kill", h[0]); len(shelf) == 0 || dice == 0 {
						shelf = append(shelf, r.putAside(h[0]))
					} else {
						at := r.rng.Intn(len(shelf))
						putBack := shelf[at]
						shelf[at] = r.putAside(h[0])
						putBack()
					}
					start(h[0])
				case dice < 6:
					stop(one(r.rng, []string{"kill", "crash"}), n)
				case dice < 9:
					start(n)
				case dice == 9:
					r.fault("cut", reg)
				default:
					r.fault("heal")
				}
			}
		})
		r.settle()
	}
}
