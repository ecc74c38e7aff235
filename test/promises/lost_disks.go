package main

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"
)

func init() {
	watch(map[string]scenario{"wrong-disks": {play: (*run).wrongDisks}})
}

// diskOperator stands in for an operator who gives up lost disks when `status` asks, and who knows which were replaced.
type diskOperator struct {
	sync.Mutex
	watching sync.Once
	replaced []string // since the cluster was last healthy
	mended   []string // and before that
	away     bool     // the script is about to put the disks back
}

// noteReplaced is called for each node whose disk a script empties or rolls back.
func (r *run) noteReplaced(name string) {
	r.operator.Lock()
	defer r.operator.Unlock()
	r.operator.watching.Do(func() { go r.giveUpLostDisks() })
	r.operator.replaced = append(r.operator.replaced, name)
}

func (r *run) sendOperatorAway(away bool) {
	r.operator.Lock()
	defer r.operator.Unlock()
	r.operator.away = away
}

// giveUpLostDisks ignores a request that the script's faults do not explain. A needless wait so fails the run, as one that is stuck.
func (r *run) giveUpLostDisks() {
	for ; r.ctx.Err() == nil; r.sleep(second / 2) {
		r.operator.Lock()
		replacedBefore := len(r.operator.replaced)
		r.operator.Unlock()
		awaited, healthy := r.awaitedDisks()
		var shownByTokens []string
		if len(awaited) > 0 {
			shownByTokens, _ = r.disksAwaitedBy(func(onlyTokens bool) bool { return onlyTokens })
		}
		r.operator.Lock()
		if healthy {
			r.operator.mended = append(r.operator.mended, r.operator.replaced[:replacedBefore]...)
			r.operator.replaced = r.operator.replaced[replacedBefore:]
		}
		// A token can show a loss long after the cluster was healthy again.
		wasReplaced := func(name string) bool { return slices.Contains(r.operator.mended, name) }
		if !r.operator.away && (slices.ContainsFunc(awaited, r.explainsWait) || slices.ContainsFunc(shownByTokens, wasReplaced)) {
			out, _ := r.admin("strike", append(awaited, "--accept-loss")...)
			r.say("strike %v: %s", awaited, lastLine(out))
		}
		r.operator.Unlock()
	}
}

// explainsWait reports whether a node's disk was replaced, and so were enough others in its region to be most of a shard's.
func (r *run) explainsWait(name string) bool {
	const mostCopies = 3
	nodes := r.in(region(name))
	copies := min(len(nodes), mostCopies)
	lost := slices.DeleteFunc(nodes, func(other string) bool { return !slices.Contains(r.operator.replaced, other) })
	return slices.Contains(lost, name) && len(lost) > copies/2
}

// awaitedDisks returns the nodes for whose earlier disks `status` says that some shard waits, and whether it says that all is well.
func (r *run) awaitedDisks() (names []string, healthy bool) {
	return r.disksAwaitedBy(func(bool) bool { return true })
}

// disksAwaitedBy is awaitedDisks for some kinds of wait.
func (r *run) disksAwaitedBy(counts func(onlyTokens bool) bool) (names []string, healthy bool) {
	var overview struct {
		Healthy bool
		Blocked []struct {
			WaitingFor []string `json:"waiting_for"`
			LostDisks  bool     `json:"lost_disks"`
			OnlyTokens bool     `json:"only_tokens"`
		}
	}
	out, _ := r.admin("status", "--json")
	json.NewDecoder(strings.NewReader(out)).Decode(&overview)
	for _, blockage := range overview.Blocked {
		if blockage.LostDisks && counts(blockage.OnlyTokens) {
			names = append(names, blockage.WaitingFor...)
		}
	}
	slices.Sort(names)
	return slices.Compact(names), overview.Healthy
}

// strikeIfTakenForLost reports known issue A82 if `status` asks for the earlier disk of a machine that was only away.
// It then gives the strike that `status` prints, so that the caller can still demand every write.
func (r *run) strikeIfTakenForLost(away string) {
	for begun := r.now(); r.now() < begun+remedy && r.ctx.Err() == nil; r.sleep(second / 2) {
		out, err := r.admin("status")
		if err == nil {
			return
		}
		awaited, _ := r.awaitedDisks()
		if !slices.Contains(awaited, away) || !strings.Contains(out, "tidemark strike "+strings.Join(awaited, " ")) {
			continue
		}
		text := fmt.Sprintf("status asks for the earlier disks of %v, although %s was only away", awaited, away)
		r.mu.Lock()
		r.h.Notes = append(r.h.Notes, Violation{Check: "stuck", Promise: "P32", Text: text, Known: "A82"})
		r.mu.Unlock()
		r.operate("strike", append(awaited, "--accept-loss")...)
		return
	}
}

// wrongDisks starts a region on empty disks, while its own have writes that no other region has. Nothing may be lost.
func (r *run) wrongDisks() {
	reg := one(r.rng, regions)
	nodes, own := r.in(reg), map[string]string{}
	r.sendOperatorAway(true)
	r.round(reg+" starts on empty disks, and then on its own", func() {
		r.fault("cut", reg)
		writes := r.plant(reg, causal, 24)
		r.all("crash", nodes...)
		for _, n := range nodes {
			own[n] = r.copyOfStopped(n)
		}
		r.empty(nodes...)
		r.fault("heal")
		r.all("start", nodes...)
		r.waits(nodes...)
		if awaited, _ := r.awaitedDisks(); !slices.Equal(awaited, slices.Sorted(slices.Values(nodes))) {
			r.note("status P35", "it asks for the earlier disks of %v, and not of %v", awaited, nodes)
		}
		r.all("crash", nodes...)
		for _, n := range nodes {
			r.rollBack(n, own[n])
		}
		r.all("start", nodes...)
		r.reread(writes, causal, "P35", regions...)
	})
}
