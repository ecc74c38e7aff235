package cell

import (
	"time"

	"github.com/quayside/tidemark/internal/model/hlc"
)

// A rate limiter gives its count a TTL only when INCR answers 1. A log that has the count and not yet the TTL answers 2, and its
// client gives none. If the deadline has passed by then, nobody will ever end that increment. So from version.Sixth:
//
//  1. A choice is a window if it gives a deadline to a count that has just been made, or replaces a window that is running.
//  2. A tally has joined its count if the first of its live increments found the count there, made of increments alone.
//  3. A log whose joined increments have outlived a window without knowing of it gives them the window's length, from
//     when it finds that out. It does so by a lease of its own, which takes nothing from any other write or choice.

// justMade is how long after a count's first increment its TTL is taken to belong to it.
const justMade = time.Second

// showsValue reports whether a SET is shown, and not only increments.
func (c *Cell) showsValue(cover *Cover) bool {
	return c.present && c.origin <= Strong && c.stamp >= cover.From[c.origin]
}

func (t *tally) shownBy(cover *Cover) bool {
	return t.live() && t.origin <= Strong && t.total.stamp >= cover.From[t.origin]
}

// opensWindow is rule 1, for a choice with a deadline.
func (s *standing) opensWindow(c *Cell, cover *Cover, stamp hlc.Timestamp) bool {
	for _, chosen := range s.choices() {
		if chosen.window && !chosen.come {
			return true
		}
	}
	for _, t := range c.tallies {
		if t.shownBy(cover) && !t.joined && max(t.born, cover.From[t.origin]) > stamp.Add(-justMade) {
			return !c.showsValue(cover)
		}
	}
	return false
}

// missedWindow returns the length of the window that all of a count has outlived.
// It is zero if there is none, or if anything that is shown was meant to last.
func (s *standing) missedWindow(c *Cell, cover *Cover) (length hlc.Timestamp) {
	var last standingChoice
	for _, chosen := range s.choices() {
		if !chosen.come {
			return 0
		}
		if chosen.stamp > last.stamp {
			last = chosen
		}
	}
	if !last.window || c.showsValue(cover) || s.lastRemoval() >= last.stamp {
		return 0
	}
	for origin := range Strong + 1 {
		for added := range s.terms(origin) {
			if added.until == hlc.Never && added.knew > last.stamp && s.coversFrom(added) != hlc.Never {
				return 0
			}
		}
	}
	for _, t := range c.tallies {
		if t.shownBy(cover) && !t.joined {
			return 0
		}
	}
	return last.until - last.stamp
}

// withinWindow returns an endless addition to a count as rule 3 has it, and whether that applies.
func (s *standing) withinWindow(c *Cell, cover *Cover, own Origin, added addition) (addition, bool) {
	length := s.missedWindow(c, cover)
	if length == 0 {
		return added, false
	}
	added.until = added.stamp + length
	if last := &s.additions[own]; last.until != hlc.Never && last.earlier == nil && s.additionFrom(own) != hlc.Never {
		added.until = last.until // or a busy count would never end
	}
	return added, true
}

// OutlivesWindow reports whether an origin has increments for rule 3 in this plain cell.
func (c *Cell) OutlivesWindow(own Origin) bool {
	come := false
	for _, chosen := range &c.leases.orZero().choices {
		come = come || (chosen.window && chosen.until <= c.leases.passed)
	}
	if !come {
		return false
	}
	var s standing
	s.load(c, hlc.Never)
	cover := s.cover()
	for _, t := range c.tallies {
		if t.origin == own && t.shownBy(&cover) && s.end(own, t.total.stamp) == hlc.Never {
			return s.missedWindow(c, &cover) != 0
		}
	}
	return false
}
