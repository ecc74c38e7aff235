package admin

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/quayside/tidemark/internal/model/topology"
)

// These are how long Discover may wait for the rest, once most nodes have answered.
const (
	Briefly = 300 * time.Millisecond
	Fully   = callTimeout
)

// Discover returns a cluster's members, given a list that may be out of date, such as a configuration's.
//
// They are those of the latest shard map. A listed node that is only in another map stays too, since the nodes may
// disagree on which map counts. If no node answers, the list is all that there is to go by.
func Discover(ctx context.Context, listed []Member, patience time.Duration) []Member {
	known := map[Member]*topology.Map{} // nil for a node that did not answer
	members := listed
	for unasked := listed; len(unasked) > 0; {
		maps.Copy(known, askForMaps(ctx, unasked, patience))
		members = membersBy(known, listed)
		unasked = slices.DeleteFunc(slices.Clone(members), func(member Member) bool {
			_, asked := known[member]
			return asked
		})
	}
	return members
}

func askForMaps(ctx context.Context, members []Member, patience time.Duration) map[Member]*topology.Map {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var mutex sync.Mutex
	var asking sync.WaitGroup
	known, answered := map[Member]*topology.Map{}, 0
	for _, member := range members {
		asking.Go(func() {
			layout := new(topology.Map)
			err := ask(ctx, member.Address, "MAP", layout)
			mutex.Lock()
			defer mutex.Unlock()
			if known[member] = nil; err != nil || !layout.WellFormed() {
				return
			}
			known[member] = layout
			if answered++; answered == len(members)/2+1 {
				time.AfterFunc(patience, cancel)
			}
		})
	}
	asking.Wait()
	return known
}

func membersBy(known map[Member]*topology.Map, listed []Member) []Member {
	var latest *topology.Map
	inSomeMap := map[string]bool{}
	for _, holder := range slices.Concat(listed, slices.Collect(maps.Keys(known))) { // of equal maps, the first listed
		layout := known[holder]
		if layout == nil {
			continue
		}
		if latest == nil || layout.Knows(latest) && (layout.Version > latest.Version || !latest.Knows(layout)) {
			latest = layout
		}
		for _, member := range MembersOf(layout) {
			inSomeMap[member.Name] = true
		}
	}
	if latest == nil {
		return listed
	}
	members := MembersOf(latest)
	for _, member := range listed {
		index := slices.IndexFunc(members, func(other Member) bool { return other.Name == member.Name })
		if index < 0 && inSomeMap[member.Name] {
			members = append(members, member)
		}
		if index < 0 {
			continue
		}
		// The operator may reach a node only by another address, as through a tunnel.
		theirs, asked := known[members[index]]
		if own := known[member]; asked && theirs == nil && own != nil && own.Version == latest.Version {
			members[index] = member
		}
	}
	return members
}
