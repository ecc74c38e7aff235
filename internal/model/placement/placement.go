// Package placement decides where shards should be. It is a function from one
// map to the next, and knows nothing of how a move is made.
//
// In order of priority it empties the nodes that are dead or draining, parts a
// shard's copies that share a rack, and evens out replicas and then leaders.
// It moves nothing else, and gives each node only a few new replicas at a time.
package placement

import (
	"cmp"
	"slices"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
)

// Improve is ImproveBy for one replica at a time.
func Improve(layout *topology.Map) (changed bool) { return ImproveBy(layout, 1) }

// ImproveBy starts what moves it can in a map, and reports whether it changed anything.
// It gives no replica to a node that already has atOnce of shards that are moving.
func ImproveBy(layout *topology.Map, atOnce int) (changed bool) {
	for region := range hlc.Region(hlc.Regions) {
		p := newPlan(layout, region, atOnce)
		if len(layout.Shards[0].Rosters[region]) == topology.CopiesPerRegion {
			p.eachSeat(p.vacateUnusable)
			p.eachSeat(p.partRacks)
			p.eachSeat(p.evenReplicas)
		}
		p.evenLeaders()
		changed = changed || p.changed
	}
	return changed
}

// plan is the work on one region.
type plan struct {
	*topology.Map
	region   hlc.Region
	usable   []topology.NodeID
	replicas map[topology.NodeID]int
	atOnce   int
	busy     map[topology.NodeID]int // how many shards it is sending or receiving
	// busyHere leaves out the shards that are moving in another region too. Those may be done here, and waiting there.
	busyHere map[topology.NodeID]int
	changed  bool
}

func newPlan(layout *topology.Map, region hlc.Region, atOnce int) *plan {
	p := &plan{
		Map: layout, region: region, atOnce: atOnce,
		replicas: map[topology.NodeID]int{}, busy: map[topology.NodeID]int{}, busyHere: map[topology.NodeID]int{},
	}
	p.usable = slices.DeleteFunc(layout.NodesIn(region), func(id topology.NodeID) bool { return !layout.Nodes[id].Usable() })
	for index, shard := range layout.Shards {
		moving := len(layout.HoldersIn(topology.ShardID(index), region)) > len(shard.Rosters[region])
		abroad := slices.ContainsFunc(shard.Leaving, func(id topology.NodeID) bool { return layout.Nodes[id].Region != region })
		for _, id := range shard.Rosters[region] {
			p.replicas[id]++
			if moving {
				p.busy[id]++
			}
			if moving && !abroad {
				p.busyHere[id]++
			}
		}
	}
	return p
}

// seat is one node's place in one shard's roster.
type seat struct {
	shard  *topology.Shard
	holder topology.NodeID
	others []topology.NodeID
}

func (p *plan) eachSeat(visit func(seat)) {
	for index := range p.Shards {
		shard := &p.Shards[index]
		for place := range slices.Backward(shard.Rosters[p.region]) {
			roster := shard.Rosters[p.region]
			visit(seat{shard, roster[place], slices.Delete(slices.Clone(roster), place, place+1)})
		}
	}
}

// vacateUnusable does not wait for a move under way if the holder is dead, since that move may be waiting for it.
func (p *plan) vacateUnusable(s seat) {
	holder := p.Nodes[s.holder]
	if heir := p.heir(s); !holder.Usable() && heir != topology.Nobody && (holder.Dead && (len(s.shard.Leaving) > 0 || p.busyHere[heir] < p.atOnce) || p.free(s, heir)) {
		p.move(s, heir)
	}
}

func (p *plan) partRacks(s seat) {
	if p.rackMates(s, s.holder) > 0 {
		if heir := p.heir(s); heir != topology.Nobody && p.rackMates(s, heir) < p.rackMates(s, s.holder) && p.free(s, heir) {
			p.move(s, heir)
		}
	}
}

func (p *plan) evenReplicas(s seat) {
	if heir := p.heir(s); heir != topology.Nobody && p.replicas[s.holder] > p.replicas[heir]+1 &&
		p.rackMates(s, heir) <= p.rackMates(s, s.holder) && p.free(s, heir) {
		p.move(s, heir)
	}
}

func (p *plan) free(s seat, heir topology.NodeID) bool {
	return len(s.shard.Leaving) == 0 && p.busy[heir] < p.atOnce
}

func (p *plan) rackMates(s seat, id topology.NodeID) (count int) {
	for _, other := range s.others {
		if rack := p.Nodes[id].Rack; rack != "" && rack == p.Nodes[other].Rack {
			count++
		}
	}
	return count
}

// heir returns the best other node for a seat. Among equals it is the one that
// already shares most with the others, so that few pairs of failures meet in a shard.
func (p *plan) heir(s seat) topology.NodeID {
	candidates := slices.DeleteFunc(slices.Clone(p.usable), func(id topology.NodeID) bool { return id == s.holder || slices.Contains(s.others, id) })
	if len(candidates) == 0 {
		return topology.Nobody
	}
	shared := map[topology.NodeID]int{}
	for _, shard := range p.Shards {
		roster := shard.Rosters[p.region]
		for _, other := range s.others {
			if slices.Contains(roster, other) {
				for _, id := range roster {
					shared[id]++
				}
			}
		}
	}
	return slices.MinFunc(candidates, func(a, b topology.NodeID) int {
		return cmp.Or(cmp.Compare(p.rackMates(s, a), p.rackMates(s, b)), cmp.Compare(p.replicas[a], p.replicas[b]), cmp.Compare(shared[b], shared[a]))
	})
}

// move puts the heir last, so that it is not asked to lead before it has the data.
func (p *plan) move(s seat, heir topology.NodeID) {
	s.shard.Rosters[p.region] = append(s.others, heir)
	s.shard.Leaving = append(slices.DeleteFunc(s.shard.Leaving, func(id topology.NodeID) bool { return id == heir }), s.holder)
	s.shard.Since = p.Version
	p.replicas[s.holder]--
	p.replicas[heir]++
	p.busy[heir]++
	p.busyHere[heir]++
	p.changed = true
}

// evenLeaders waits until nothing is moving, or leaders would change at every step.
func (p *plan) evenLeaders() {
	led := map[topology.NodeID]int{}
	for _, shard := range p.Shards {
		if led[shard.Rosters[p.region][0]]++; len(shard.Leaving) > 0 {
			return
		}
	}
	for again := true; again; {
		again = false
		for _, id := range p.usable {
			if p.shedLead(id, led[id]-2, led, map[topology.NodeID]bool{}) {
				again, p.changed = true, true
			}
		}
	}
}

// shedLead passes one of a node's leads on, and perhaps one of the receiver's,
// and so on until it reaches a node that leads no more than most.
func (p *plan) shedLead(id topology.NodeID, most int, led map[topology.NodeID]int, asked map[topology.NodeID]bool) bool {
	asked[id] = true
	for _, shard := range p.Shards {
		roster := shard.Rosters[p.region]
		for place := 1; place < len(roster) && roster[0] == id; place++ {
			if next := roster[place]; !asked[next] && p.Nodes[next].Usable() && (led[next] <= most || p.shedLead(next, most, led, asked)) {
				roster[0], roster[place] = next, id
				led[id]--
				led[next]++
				return true
			}
		}
	}
	return false
}
