package replica

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/agreed"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// longestTurn is enough for two more attempts from the furthest region, since the entries that were on their way when
// the turn began can spoil one. It matters only if the coordinator has gone.
const longestTurn = 600 * time.Millisecond

// mostTurns bounds the keys that have any. A transaction that gets none is only likelier to fall short again.
const mostTurns = 1 << 12

// turns has the keys that the strong leader keeps for one region's transactions, so that their pasts stand still.
// They are not in the log's state.
//
// The region that has wanted a turn for longest gets the next, or the nearest would get them all. It begins only when
// that region falls short again, so whatever waited during the last turn is admitted in between.
type turns struct{ byKey map[string]*[hlc.Regions]turn }

// turn is one region's, on one key. It is zero if the region wants none.
type turn struct {
	wantedSince, until time.Duration
	begun              bool
}

// end is for a transaction whose coverage has sufficed.
func (t *turns) end(region hlc.Region, keys []agreed.CoveredKey) {
	for _, each := range keys {
		if all := t.byKey[string(each.Key)]; all != nil {
			all[region] = turn{}
		}
	}
}

// want is for one that has fallen short. It gets all of its keys or none, or two regions could each hold one that the other needs.
func (t *turns) want(region hlc.Region, keys []agreed.CoveredKey, now time.Duration) {
	if len(t.byKey)+len(keys) > mostTurns {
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
			*own = turn{wantedSince: since, until: now + longestTurn, begun: since <= rivalSince}
		}
	}
}

// admit reports whether an encoded operation from a region is in no turn's way.
func (t *turns) admit(operation []byte, region hlc.Region) bool {
	if len(t.byKey) == 0 {
		return true
	}
	var holders [hlc.Regions]bool
	isTransaction := agreed.KeysOf(operation, func(key []byte) {
		if all := t.byKey[string(key)]; all != nil {
			for holder := range all {
				holders[holder] = holders[holder] || all[holder].begun
			}
		}
	})
	if isTransaction {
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
func (r *Replica) noteCoverage(origin hlc.Region, keys []agreed.CoveredKey, covered bool) {
	switch {
	case covered:
		r.turns.end(origin, keys)
	case r.strongLog.Leads():
		r.turns.want(origin, keys, r.Clock.Elapsed())
	}
}
