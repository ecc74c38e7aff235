package consensus

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/core/raftlog"
)

// If most disks go back to before a machine was added, no map on them names it, though it may have the only copy of a write.
// The nodes' configuration still does. So a strong log makes no recovery that may lose entries until each such machine has
// said that it has nothing of the log, or has brought the later map. A regional log needs the strong one for such a recovery.

// Unlisted reaches the machines that are in a node's configuration and not in its map.
type Unlisted interface {
	// Names lists them. Any lane may call it.
	Names() []string
	// Ask is like Host.AskRemoved. One that an operator has struck, and that is silent, has nothing.
	Ask(name string, log peers.Address, done func(*recovery.Copy))
	// Strike takes that order, or reports false if none has the name. Any goroutine may call it.
	Strike(name string) bool
}

// unlistedSurvey is what the proposer of such a recovery has heard from them.
type unlistedSurvey map[string]*unlistedAnswer

type unlistedAnswer struct {
	asking bool
	// awaited means that the machine was silent, or had a copy.
	awaited bool
	at      time.Duration // zero until a question has ended
}

// unlisted returns those that this log must hear.
func (c *census) unlisted() []string {
	if c.Unlisted == nil || c.regional() {
		return nil
	}
	return c.Unlisted.Names()
}

// clearOfUnlisted reports whether all have said that they have nothing, and asks those that have not.
func (c *census) clearOfUnlisted() bool {
	const askEvery = 500 * time.Millisecond
	cleared := true
	for _, name := range c.unlisted() {
		if c.survey == nil {
			c.survey = unlistedSurvey{}
		}
		if c.survey[name] == nil {
			c.survey[name] = new(unlistedAnswer)
		}
		answer := c.survey[name]
		if answer.at != 0 && !answer.awaited {
			continue
		}
		if cleared = false; !answer.asking && (answer.at == 0 || c.Clock.Since(answer.at) > askEvery) {
			answer.asking = true
			c.Unlisted.Ask(name, c.config.Address, func(theirs *recovery.Copy) {
				*answer = unlistedAnswer{awaited: theirs == nil || raftlog.Genesis.Before(theirs.Last), at: c.Clock.Elapsed()}
			})
		}
	}
	return cleared
}

// awaitedUnlisted returns those that are known to hold the recovery up.
func (c *census) awaitedUnlisted() []string {
	return slices.DeleteFunc(c.unlisted(), func(name string) bool { return c.survey[name] == nil || !c.survey[name].awaited })
}
