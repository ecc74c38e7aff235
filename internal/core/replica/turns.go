package replica

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/agreed"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// longestTurn is enough for two more attempts from the furthest region, since the entries that were on their way when
// the turn began can spoil one. A transaction that has less than shortestTurn left could make no use of any.
const longestTurn, shortestTurn = 600 * time.Millisecond, 250 * time.Millisecond

// mostTurns bounds the keys that have any. A transaction that gets none is only likelier to fall short again.
const mostTurns = 1 << 12

// turns has the keys that the strong leader keeps for a transaction that has fallen short, so that their pasts stand
// still. The others of its region that have fallen short share its turn. Turns are not in the log's state.
//
// The region that has wanted a turn for longest gets the next, or the nearest would get them all. It begins only when
// that region falls short again, so whatever waited during the last turn is admitted in between.
type turns struct{ byKey map[string]*[hlc.Regions]turn }

// turn is one region's, on one key. It is zero if the region wants none.
type turn struct {
	wantedSince, until time.Duration
	begun              bool
	// call is the transaction that began it, or last wanted it. Only that ends it, or any other on the hot key would.
	call uint64
}

// end is for a transaction whose coverage has sufficed.
func (t *turns) end(region hlc.Region, c *agreed.Coverage) {
	for _, each := range c.Keys {
		if all := t.byKey[string(each.Key)]; all != nil && all[region].call == c.Retry.Call {
			all[region] = turn{}
		}
	}
}

// want is for one that has fallen short. It gets all of its keys or none, or two regions could each hold one that the other needs.
func (t *turns) want(region hlc.Region, c *agreed.Coverage, now time.Duration) {
	keys := c.Keys
	if len(t.byKey)+len(keys) > mostTurns || c.Retry.Within < shortestTurn {
		return
	}
	if t.byKey == nil {
		t.byKey = map[string]*[hlc.Regions]turn{}
	}
	since, rivalSince := now, now+1
	for _, each := range keys {
		all := t.byKey[string(each.Key)]
		if all == nil {
			all = new([hlc.Regions]turn)
			t.byKey[string(each.Key)] = all
		}
		for wanting, wanted := range all {
			switch {
			case wanted == turn{}:
			case hlc.Region(wanting) == region:
				since = min(since, wanted.wantedSince)
			case wanted.begun:
				rivalSince = -1
			default:
				rivalSince = min(rivalSince, wanted.wantedSince)
			}
		}
	}
	for _, each := range keys {
		if own := &t.byKey[string(each.Key)][region]; !own.begun {
			*own = turn{wantedSince: since, until: now + min(longestTurn, c.Retry.Within), begun: since <= rivalSince, call: c.Retry.Call}
		}
	}
}

// admit reports whether an encoded operation from a region is in no turn's way.
func (t *turns) admit(operation []byte, region hlc.Region) bool {
	if len(t.byKey) == 0 {
		return true
	}
	var holders [hlc.Regions]bool
	repeated := agreed.KeysOf(operation, func(key []byte) {
		if all := t.byKey[string(key)]; all != nil {
			for holder := range all {
				holders[holder] = holders[holder] || all[holder].begun
			}
		}
	})
	if repeated {
		holders[region] = false
	}
	return !slices.Contains(holders[:], true)
}

func (t *turns) expire(now time.Duration) {
	for key, all := range t.byKey {
		for region := range all {
			if now >= all[region].until {
				all[region] = turn{}
			}
		}
		if *all == [hlc.Regions]turn{} {
			delete(t.byKey, key)
		}
	}
}

// noteCoverage is told how the strong log has judged each coverage.
func (r *Replica) noteCoverage(origin hlc.Region, c *agreed.Coverage, covered bool) {
	switch {
	case covered:
		r.turns.end(origin, c)
	case r.strongLog.Leads():
		r.turns.want(origin, c, r.Clock.Elapsed())
	}
}
