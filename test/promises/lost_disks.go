package main

import (
	"encoding/json"
	"fmt"
	"maps"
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
	// mistaken has, for a node whose own disk a known issue takes for an old one, that issue's code.
	mistaken map[string]string
	// exposed has the nodes that a shard has had reason to take for snapshots. Their other shards doubt them too.
	exposed []string
	away    bool // the script is about to put the disks back
}

// A diskWait is one log's wait for the earlier disks of the named nodes.
type diskWait struct {
	region         string // empty for a strong log
	holders, named []string
	onlyTokens     bool
}

// isMost reports whether some nodes include a quorum of the log's.
func (w diskWait) isMost(nodes []string) bool {
	const copies = 3
	if w.region == "" {
		return len(among(w.holders, nodes)) > len(regions)*copies/2
	}
	return len(among(w.holders, nodes)) > copies/2
}

func among(nodes, others []string) []string {
	return slices.DeleteFunc(slices.Clone(nodes), func(name string) bool { return !slices.Contains(others, name) })
}

// noteReplaced is called for each node whose disk a script empties or rolls back.
func (r *run) noteReplaced(name string) {
	r.operator.Lock()
	defer r.operator.Unlock()
	r.operator.watching.Do(func() { go r.giveUpLostDisks() })
	r.operator.replaced = append(r.operator.replaced, name)
}

// noteMistaken says that by a known issue a node's own disk may be taken for an old one, until the cluster is next healthy.
func (r *run) noteMistaken(name, issue string) {
	r.operator.Lock()
	defer r.operator.Unlock()
	r.operator.mistaken = map[string]string{name: issue}
}

func (r *run) sendOperatorAway(away bool) {
	r.operator.Lock()
	defer r.operator.Unlock()
	r.operator.away = away
}

// giveUpLostDisks ignores a request that the script's faults do not explain. A needless wait so fails the run, as one that is stuck.
func (r *run) giveUpLostDisks() {
	o := &r.operator
	for ; r.ctx.Err() == nil; r.sleep(second / 2) {
		o.Lock()
		replacedBefore := len(o.replaced)
		o.Unlock()
		waits, shards, healthy := r.diskWaits()
		o.Lock()
		if healthy {
			o.mended, o.replaced = append(o.mended, o.replaced[:replacedBefore]...), o.replaced[replacedBefore:]
		}
		if healthy && replacedBefore > 0 && len(o.replaced) == 0 {
			o.mistaken, o.exposed = nil, nil
		}
		var struck []string
		for _, wait := range waits {
			if !o.away {
				struck = append(struck, r.answer(wait, waits, shards)...)
			}
		}
		if struck = sortedOnce(struck); len(struck) > 0 {
			out, _ := r.admin("strike", append(struck, "--accept-loss")...)
			r.say("strike %v: %s", struck, lastLine(out))
		}
		o.Unlock()
	}
}

// answer returns the nodes to strike for a wait, which are none if nothing explains it.
func (r *run) answer(w diskWait, waits, shards []diskWait) []string {
	o := &r.operator
	if w.onlyTokens {
		// A token can show a loss long after the cluster was healthy again. It does not say which shard its write was in.
		everReplaced := slices.Concat(o.mended, o.replaced)
		destroyed := func(other diskWait) bool { return other.region == w.region && other.isMost(everReplaced) }
		if destroyed(w) {
			return among(w.named, everReplaced)
		}
		if slices.ContainsFunc(waits, destroyed) || !slices.ContainsFunc(shards, destroyed) {
			return nil
		}
		r.noteKnownWait("R2a", "status asks for the earlier disks of %v, although the shard that lost its disks has been struck", w.named)
		return w.named
	}
	lost, mistaken := among(w.named, o.replaced), among(w.named, slices.Collect(maps.Keys(o.mistaken)))
	switch {
	case len(lost) > 0 && w.isMost(o.replaced):
	case len(lost) > 0 && w.isMost(slices.Concat(lost, mistaken)):
		r.noteKnownWait(o.mistaken[mistaken[0]], "status asks for the earlier disks of %v, although only those of %v were replaced", w.named, lost)
	case w.region != "" && len(among(w.holders, o.exposed)) > 0:
		return w.named
	default:
		return nil
	}
	if w.region != "" {
		o.exposed = sortedOnce(slices.Concat(o.exposed, w.named))
	}
	return lost
}

func sortedOnce(names []string) []string { return slices.Compact(slices.Sorted(slices.Values(names))) }

func (r *run) noteKnownWait(issue, format string, a ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if note := (Violation{Check: "stuck", Promise: "P32", Text: fmt.Sprintf(format, a...), Known: issue}); !slices.ContainsFunc(r.h.Notes, note.sameText) {
		r.h.Notes = append(r.h.Notes, note)
	}
}

func (v Violation) sameText(other Violation) bool { return v.Text == other.Text }

// awaitedDisks returns the nodes for whose earlier disks `status` says that some shard waits.
func (r *run) awaitedDisks() (names []string) {
	waits, _, _ := r.diskWaits()
	for _, wait := range waits {
		names = append(names, wait.named...)
	}
	return sortedOnce(names)
}

// diskWaits returns what `status` says: the logs that wait, the holders of every regional log, and whether all is well.
func (r *run) diskWaits() (waits, shards []diskWait, healthy bool) {
	var overview struct {
		Healthy bool
		Nodes   []struct {
			Name   string
			Status struct{ Replicas []struct{ Shard int } }
		}
		Blocked []struct {
			Region     string
			Shards     []int
			WaitingFor []string `json:"waiting_for"`
			LostDisks  bool     `json:"lost_disks"`
			OnlyTokens bool     `json:"only_tokens"`
		}
	}
	out, _ := r.admin("status", "--json")
	json.NewDecoder(strings.NewReader(out)).Decode(&overview)
	holders := map[int][]string{}
	for _, node := range overview.Nodes {
		for _, replica := range node.Status.Replicas {
			holders[replica.Shard] = append(holders[replica.Shard], node.Name)
		}
	}
	for _, nodes := range holders {
		for _, reg := range regions {
			shards = append(shards, diskWait{region: reg, holders: among(nodes, r.in(reg))})
		}
	}
	for _, blockage := range overview.Blocked {
		for _, shard := range blockage.Shards {
			wait := diskWait{blockage.Region, holders[shard], blockage.WaitingFor, blockage.OnlyTokens}
			if wait.region != "" {
				wait.holders = among(wait.holders, r.in(wait.region))
			}
			// A blockage of tokens names the machines of all its shards together.
			if wait.named = among(wait.named, wait.holders); blockage.LostDisks {
				waits = append(waits, wait)
			}
		}
	}
	return waits, shards, overview.Healthy
}

// strikeIfTakenForLost reports known issue A82 if `status` asks for the earlier disk of a machine that was only away.
// It then gives the strike that `status` prints, so that the caller can still demand every write.
func (r *run) strikeIfTakenForLost(away string) (taken bool) {
	for begun := r.now(); r.now() < begun+remedy && r.ctx.Err() == nil; r.sleep(second / 2) {
		out, err := r.admin("status")
		if err == nil {
			return false
		}
		awaited := r.awaitedDisks()
		if !slices.Contains(awaited, away) || !strings.Contains(out, "tidemark strike "+strings.Join(awaited, " ")) {
			continue
		}
		r.noteKnownWait("A82", "status asks for the earlier disks of %v, although %s was only away", awaited, away)
		r.operate("strike", append(awaited, "--accept-loss")...)
		return true
	}
	return false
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
		if awaited := r.awaitedDisks(); !slices.Equal(awaited, slices.Sorted(slices.Values(nodes))) {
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
