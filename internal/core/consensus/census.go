package consensus

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/model/topology"
)

// Outsider is a machine that is not in a group's roster, but could be by another map.
type Outsider struct {
	Machine       topology.NodeID
	Dead, Removed bool // as the map says
}

// census is what the proposer of a recovery that may lose entries has heard from the outsiders. Package recovery says
// why it asks.
type census struct {
	*membership
	copies           map[topology.NodeID]heardCopy // nil unless a census is under way
	beganAt, askedAt time.Duration
	// asking has the removed machines to which a question is under way.
	asking   map[topology.NodeID]bool
	leftover leftoverFetch
	survey   unlistedSurvey
}

type heardCopy struct {
	recovery.Copy
	at time.Duration
	// silent means that a question to a removed machine has ended with no answer.
	silent bool
}

// end forgets all that has been heard.
func (c *census) end() { *c = census{membership: c.membership} }

// ask begins a census if none is under way, and repeats the questions that are due.
func (c *census) ask() {
	now := c.Clock.Elapsed()
	if c.copies == nil {
		c.copies = map[topology.NodeID]heardCopy{}
		c.asking = map[topology.NodeID]bool{}
		c.beganAt = now
		c.askedAt = now - time.Hour
	}
	if now < c.askedAt+c.config.Heartbeat {
		return
	}
	c.askedAt = now
	for _, outsider := range c.config.Outsiders {
		heard, answered := c.copies[outsider.Machine]
		// A machine that has nothing is asked less often, in case it is given another disk during a long wait.
		hasNothing := answered && !heard.InUse && heard.Last == raftlog.Genesis
		switch {
		case outsider.Removed:
			if !answered || now-heard.at > askRemovedEvery {
				c.askRemoved(outsider.Machine)
			}
		case !hasNothing || now-heard.at > c.patience():
			c.send(outsider.Machine, censusMessage, nil)
		}
	}
}

// hear takes the answer of an outsider that is still in the cluster.
func (c *census) hear(from topology.NodeID, theirs recovery.Copy) {
	if c.copies != nil {
		c.copies[from] = heardCopy{Copy: theirs, at: c.Clock.Elapsed()}
	}
}

const askRemovedEvery = 2 * time.Second

// askRemoved gives a late answer to the census that asked for it.
func (c *census) askRemoved(machine topology.NodeID) {
	copies, asking := c.copies, c.asking
	if asking[machine] {
		return
	}
	asking[machine] = true
	c.AskRemoved(machine, c.config.Address, func(theirs *recovery.Copy) {
		heard := heardCopy{at: c.Clock.Elapsed(), silent: theirs == nil}
		if theirs != nil {
			heard.Copy = *theirs
			// A strike lasts until the machine is heard from, and this is the only way in which a removed one is.
			c.LiftStrike(machine)
		}
		copies[machine] = heard
		asking[machine] = false
	})
}

func (c *census) patience() time.Duration { return absentBeats * c.config.Heartbeat }

// complete reports whether every outsider has answered, or has had the time to.
func (c *census) complete() bool {
	unanswered := func(outsider Outsider) bool {
		_, answered := c.copies[outsider.Machine]
		return !answered
	}
	// A question to a removed machine always ends, and may take longer than a frame does.
	if slices.ContainsFunc(c.config.Outsiders, func(outsider Outsider) bool { return outsider.Removed && unanswered(outsider) }) {
		return false
	}
	return c.copies != nil && (c.Clock.Waited(c.beganAt) > c.patience() || !slices.ContainsFunc(c.config.Outsiders, unanswered))
}

// among returns what becomes of a decision, given the outsiders' answers.
func (c *census) among(decision recovery.Decision) recovery.Decision {
	var outsiders []recovery.Outsider
	for _, outsider := range c.config.Outsiders {
		heard, answered := c.copies[outsider.Machine]
		if outsider.Removed {
			outsiders = append(outsiders, recovery.Outsider{
				Machine: outsider.Machine, Answered: !heard.silent, Copy: heard.Copy, Struck: c.Struck[outsider.Machine], Removed: true,
			})
			continue
		}
		running := c.Peers.Alive(outsider.Machine) || answered && c.Clock.Since(heard.at) < c.patience()
		// One that had the log in use, and can no longer take the map and say more, is as good as silent.
		if heard.InUse && (!running || c.Peers.Hung(outsider.Machine)) {
			heard, answered, running = heardCopy{}, false, false
		}
		outsiders = append(outsiders, recovery.Outsider{
			Machine: outsider.Machine, Answered: answered, Running: running, Copy: heard.Copy,
			Struck: c.Struck[outsider.Machine] && !running, Dead: outsider.Dead,
		})
	}
	return decision.Among(outsiders, recovery.Place{
		Slots: c.config.Seats, Moved: c.config.Version != 0, Strong: !c.regional(),
	})
}
