package check

import (
	"fmt"
	"slices"
	"strings"
)

// checkOrder checks that one order of a key's writes fits all that was seen.
func (c *checker) checkOrder(key *key) {
	switch key.kind {
	case redisStream:
		c.checkEntryOrder(key)
	case value, hash:
		c.checkWinners(key)
	}
}

// checkEntryOrder checks that ids are unique, and that a reply sorts after what it answers.
func (c *checker) checkEntryOrder(key *key) {
	for _, first := range key.writes {
		for _, second := range key.writes {
			if first == second || first.entryBy == nil || second.entryBy == nil {
				continue
			}
			order := first.entry.compare(second.entry)
			if order == 0 || order > 0 && first.precedes(second) {
				c.violate(OneOrder, func() []*attempt {
					return append(second.why(first, second.after), first.entryBy, second.entryBy)
				}, "entry %s has id %s, which is not before the %s of %s", first.value, first.entry, second.entry, second.value)
				return
			}
		}
	}
}

// checkWinners looks for a ring of writes to one field, each of which must
// have a later timestamp than the one before.
func (c *checker) checkWinners(key *key) {
	losesTo := make([][]*write, len(key.writes))
	for _, loser := range key.writes {
		for _, winner := range key.writes {
			rivals := loser != winner && loser.stamped && winner.stamped && loser.field == winner.field
			if rivals && (loser.precedes(winner) || key.wins[[2]*write{loser, winner}] != nil) {
				losesTo[loser.number] = append(losesTo[loser.number], winner)
			}
		}
	}
	var ring []*write
	for _, start := range key.writes {
		if found := shortestRing(start, losesTo); found != nil && (ring == nil || len(found) < len(ring)) {
			ring = found
		}
	}
	if ring == nil {
		return
	}
	var evidence []*attempt
	var steps []string
	for index, loser := range ring {
		winner := ring[(index+1)%len(ring)]
		if read := key.wins[[2]*write{loser, winner}]; read != nil && !loser.precedes(winner) {
			evidence = append(evidence, read.why(loser, read.actsOn())...)
			steps = append(steps, fmt.Sprintf("#%d saw #%d beat #%d", read.ID, winner.ID, loser.ID))
		} else {
			evidence = append(evidence, winner.why(loser, winner.after)...)
			steps = append(steps, fmt.Sprintf("#%d came after #%d", winner.ID, loser.ID))
		}
	}
	c.violate(OneOrder, just(evidence...), "no order of the writes to %s fits: %s", key.name, strings.Join(steps, "; "))
}

// shortestRing searches breadth first for a way from start back to itself.
func shortestRing(start *write, next [][]*write) []*write {
	reachedFrom := make([]*write, len(next))
	for queue := []*write{start}; len(queue) > 0; queue = queue[1:] {
		for _, w := range next[queue[0].number] {
			if w == start {
				var ring []*write
				for step := queue[0]; step != nil; step = reachedFrom[step.number] {
					ring = append(ring, step)
				}
				slices.Reverse(ring)
				return ring
			}
			if reachedFrom[w.number] == nil {
				reachedFrom[w.number] = queue[0]
				queue = append(queue, w)
			}
		}
	}
	return nil
}

// checkConvergence checks that a key's final reads came in time and agree.
// Whether they agree on the right thing is for judge to say.
func (c *checker) checkConvergence(key *key) {
	var first *attempt
	for _, read := range key.attempts {
		switch {
		case !read.Final:
			continue
		case !read.Answered():
			c.violate(Convergent, just(read), "%s could not be read at %s after the faults ended", key.name, read.Node)
			return
		case first == nil:
			first = read
		case read.Reply != first.Reply && !read.expiredSince(first):
			c.violate(Convergent, just(first, read), "%s still differs between %s and %s, %.0f s after faults and writes ended",
				key.name, first.Node, read.Node, (read.Call - c.record.Quiet).Seconds())
			return
		}
	}
	switch {
	case first != nil && first.Call > c.record.Quiet+ConvergenceLimit+TimeoutSlack:
		c.undecided("the copies of %s agree, but were compared too late to say that they did in time", key.name)
	case first != nil:
		c.report.Coverage.ConvergedKeys++
	case c.settled && len(key.writes) > 0:
		c.undecided("%s was written but has no final read", key.name)
	}
}
