package client

import (
	"hash/maphash"
	"slices"
	"sync"
	"time"

	"github.com/quayside/tidemark/internal/security/token"
)

const (
	// freeOverlaps is how many tokens the responses of one group set before they begin to replace each other's.
	freeOverlaps = 4
	// A cookie is removed by the next maxOutdone responses that move on, since responses may arrive out of order.
	maxOutdone = 6
	// All groups are forgotten at either of these, which costs a few cookies. The time keeps a group from handing out
	// a token long after its signing key has been retired.
	maxGroups       = 1 << 14
	groupsForgotten = 30 * time.Second
)

// overlaps keeps the responses to requests that overlap from leaving a cookie each. Such requests bring the same
// cookies, and so form a group. A response sets tokens that cover its group's, and removes the earlier ones.
//
// It removes only what it covers, so no order of arrival loses a token. A group must be one browser's, since a stranger's
// token could have her refused in a cut. journal/bugs/F24-cookies-locked-users-out.md has the other designs.
type overlaps struct {
	mutex  sync.Mutex
	since  time.Time
	groups map[uint64][]string // the tokens that each has set, oldest first
}

var groupSeed = maphash.MakeSeed()

// join takes the tokens that a response is about to set, which must have come from a node.
// It returns those to set in their place, and those to remove.
func (o *overlaps) join(group string, own []string) (set, outdone []string) {
	own, unknown := token.Cover(own)
	if len(own) == 0 {
		return unknown, nil
	}
	key := maphash.String(groupSeed, group)
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if len(o.groups) >= maxGroups || time.Since(o.since) > groupsForgotten {
		o.groups, o.since = map[uint64][]string{}, time.Now()
	}
	earlier := without(o.groups[key], own)
	if all := slices.Concat(earlier, own); len(all) <= freeOverlaps {
		o.groups[key] = all
		return union(own, unknown), nil
	}
	set, _ = token.Cover(slices.Concat(earlier, own))
	outdone = without(o.groups[key], set)
	outdone = outdone[max(len(outdone)-maxOutdone, 0):]
	o.groups[key] = slices.Concat(outdone, set)
	return union(set, unknown), outdone
}
