package check

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/quayside/tidemark/internal/harness/verify/history"
	"github.com/quayside/tidemark/internal/model/command"
)

// faultClasses are the errors that a well-formed request may get.
var faultClasses = []string{
	string(command.NoQuorum), string(command.Behind), string(command.Overloaded), string(command.Unknown),
	history.Unsent, history.Lost,
}

// replyKinds gives the RESP2 types that each command may answer with.
var replyKinds = map[string]string{
	"GET": "$", "HGET": "$", "XADD": "$",
	"DEL": ":", "DELIFEQ": ":", "HSET": ":", "HDEL": ":", "HLEN": ":", "XLEN": ":", "INCRBY": ":",
	"PEXPIRE": ":", "PERSIST": ":", "SADD": ":",
	"HGETALL": "*", "XRANGE": "*", "XREVRANGE": "*", "INCREX": "*",
	"RESERVE": "*", "CONFIRM": ":", "RELEASE": ":",
}

// checkReplies checks the form of every outcome.
func (c *checker) checkReplies() {
	sources := c.sources()
	stayed := func(a *attempt) bool {
		return !slices.ContainsFunc(sources[a.ID], func(source string) bool { return source != a.Region })
	}
	coverage := &c.report.Coverage
	coverage.Operations = len(c.attempts)
	for _, a := range c.attempts {
		switch {
		case a.Answered():
			coverage.Answered++
		case a.InDoubt():
			coverage.InDoubt++
		default:
			coverage.Refused++
		}
		switch {
		case !a.Answered() && !slices.Contains(faultClasses, a.Class()):
			c.violate(Protocol, just(a), "#%d was well formed, but was blamed for its failure", a.ID)
		case a.Class() == string(command.Behind) && a.Fresh != 0: // it waits for every region, whatever its token
		case a.Class() == string(command.Behind) && !a.covers():
			c.violate(Protocol, just(a), "#%d is an eventual read, and must not wait for its token", a.ID)
		case a.Class() == string(command.Behind) && a.Level == command.Eventual && stayed(a):
			c.violate(Protocol, just(a), "#%d is eventual, and has no token from another region to wait for", a.ID)
		case a.Answered() && !a.wellFormed():
			c.violate(Protocol, just(a), "#%d has the wrong type of reply", a.ID)
		case a.TokenLength > maxTokenLength:
			c.violate(Protocol, just(a), "#%d got a token of %d characters", a.ID, a.TokenLength)
		}
	}
	if coverage.Answered == 0 {
		c.undecided("nothing was answered, so there is nothing to check")
	}
}

func (a *attempt) wellFormed() bool {
	if a.Words[0] == "SET" {
		return a.reply.Text == "OK" || a.reply.Nil && len(a.Words) > 3
	}
	return slices.Contains([]byte(replyKinds[a.Words[0]]), a.reply.Kind)
}

// checkOnce checks that a repeated write gets the first result. That it has
// one effect follows from the other checks, which treat its attempts as one write.
// It may be redone only when its earlier effect has been destroyed.
func (c *checker) checkOnce() {
	for _, a := range c.attempts {
		if w := a.write; w != nil && w.attempt == a && w.previous != nil && w.RedoneAt < w.previous.destroyedAt {
			c.violate(Once, just(slices.Concat(w.previous.attempts, w.attempts)...),
				"#%d took effect while a copy of #%d, which has the same id, was left", w.ID, w.previous.ID)
		}
		if a.write != nil && a.Answered() && a.Reply != a.write.answer.Reply {
			c.violate(Once, just(a.write.attempts...), "#%d repeats #%d, but got another result", a.ID, a.write.answer.ID)
		}
	}
}

// checkMinority checks that no strong request was answered without a majority, and none at all from disks that may have gone back.
func (c *checker) checkMinority() {
	for _, fault := range c.record.Faults {
		for _, a := range c.attempts {
			barred := a.strong() && fault.Stranded.Include(a.Operation) || fault.Unproven.Include(a.Operation)
			if barred && a.Answered() && a.Call > fault.Start && a.Return < fault.End {
				c.violate(Minority, just(a), "#%d was answered during %q, from %.3f to %.3f s", a.ID, fault.What, fault.Start.Seconds(), fault.End.Seconds())
			}
		}
	}
}

// checkTimeouts checks that every node that was running answered or failed in time.
func (c *checker) checkTimeouts() {
	for _, a := range c.attempts {
		if a.Return-a.Call <= a.Timeout+TimeoutSlack {
			continue
		}
		if !slices.ContainsFunc(c.record.Faults, func(fault history.Fault) bool {
			return fault.Down.Include(a.Operation) && a.overlaps(began(fault), settled(fault))
		}) {
			c.violate(Timely, just(a), "#%d took %v, with a timeout of %v", a.ID, a.Return-a.Call, a.Timeout)
		}
	}
}

// sources lists, for each attempt, regions that between them hold all that it carries.
// A region holds all of a token that it has answered a covering request with.
func (c *checker) sources() [][]string {
	sources := make([][]string, len(c.attempts))
	for _, a := range c.attempts {
		var regions []string
		for _, giver := range a.carries {
			if regions = append(regions, giver.Region); !giver.covers() {
				regions = append(regions, sources[giver.ID]...)
			}
		}
		slices.Sort(regions)
		sources[a.ID] = slices.Compact(regions)
	}
	return sources
}

// checkAvailability checks that each region gave every answer that it owed.
func (c *checker) checkAvailability() {
	type stretch struct {
		during string
		region string
		level  command.Level
	}
	var stretches []stretch
	owed, missed := map[stretch]int{}, map[stretch][]*attempt{}
	sources, failovers := c.sources(), c.failovers()
	for _, a := range c.attempts {
		during, isOwed := c.owed(a, sources[a.ID], failovers)
		if !isOwed {
			continue
		}
		at := stretch{during, a.Region, a.Level}
		if owed[at]++; owed[at] == 1 {
			stretches = append(stretches, at)
		}
		c.report.Coverage.Owed++
		if !a.Answered() {
			missed[at] = append(missed[at], a)
			c.report.Coverage.Missed++
		}
	}
	for _, at := range stretches {
		if failures := missed[at]; len(failures) > 0 {
			c.violate(Available, just(failures[0], failures[len(failures)/2], failures[len(failures)-1]),
				"%s failed %d of %d %s requests %s", at.region, len(failures), owed[at], at.level, at.during)
		}
	}
}

// awaitsExtension is in the refusal of a write to an expired key, which needs the other regions until the cluster has leases.
const awaitsExtension = "unless another region extended it"

// failover is a fault, by its index, and a region in which it takes machines down.
type failover struct {
	fault  int
	region string
}

func (c *checker) failovers() map[failover]bool {
	found := map[failover]bool{}
	for index, fault := range c.record.Faults {
		for _, a := range c.attempts {
			if fault.Down.Include(a.Operation) {
				found[failover{index, a.Region}] = true
			}
		}
	}
	return found
}

// owed reports whether the store was bound to answer, and names the stretch of the run.
func (c *checker) owed(a *attempt, sources []string, failovers map[failover]bool) (during string, isOwed bool) {
	local := !a.strong() && a.Fresh == 0 && !slices.ContainsFunc(sources, func(source string) bool { return source != a.Region })
	local = local && (c.record.Leases || !strings.Contains(a.Error, awaitsExtension))
	var latest time.Duration
	during = "before any fault"
	for index := range c.record.Faults {
		fault := &c.record.Faults[index]
		inGrace := a.overlaps(began(*fault), fault.Start+fault.Grace) || a.overlaps(fault.End, settled(*fault))
		if inGrace && (!local || failovers[failover{index, a.Region}]) {
			return "", false
		}
		inForce := a.overlaps(fault.Start, fault.End)
		weakened := fault.Weakened.Include(a.Operation) || fault.Stranded.Include(a.Operation)
		crosses := slices.ContainsFunc(sources, func(source string) bool {
			return source != a.Region && (slices.Contains(fault.Apart, source) || slices.Contains(fault.Apart, a.Region))
		})
		if inForce && (fault.Down.Include(a.Operation) || (a.strong() && weakened) || (crosses && a.stoppedByToken())) {
			return "", false
		}
		if inForce && a.Fresh != 0 && len(fault.Apart) > 0 {
			return "", false
		}
		if inForce && fault.Start >= latest {
			latest, during = fault.Start, "during "+fault.What
		} else if fault.End < a.Call && fault.End >= latest {
			latest, during = fault.End, "after "+fault.What
		}
	}
	return fmt.Sprintf("%s (from %.1f s)", during, latest.Seconds()), !a.Final
}

// stoppedByToken reports whether a token from across a cut would excuse an attempt's outcome.
// It lets an eventual write get BEHIND and no other error, and excuses no eventual read.
func (a *attempt) stoppedByToken() bool {
	if a.Level == command.Eventual {
		return a.covers() && a.Class() == string(command.Behind)
	}
	return true
}

func began(fault history.Fault) time.Duration {
	if fault.Began == 0 {
		return fault.Start
	}
	return fault.Began
}

func settled(fault history.Fault) time.Duration { return max(fault.End, fault.Mended) + fault.Grace }

func (a *attempt) overlaps(from, until time.Duration) bool {
	return a.Call <= until && a.Return >= from
}
