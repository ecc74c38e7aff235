package cell

import "github.com/quayside/tidemark/internal/model/hlc"

// An origin's earlier term keeps its later writes too, so it must end with the writes that it was for. A DEL says how many of a
// region's it took, by its vector. But no vector names strong writes, and a DEL does not find one that was removed before it.
// So from version.Sixth a region that has such a term, and therefore every strong write before it, ends it if none of those is left.

// StrongTermInForce returns the stamp of the strong log's latest earlier term that covers anything while no choice runs, or zero.
func (c *Cell) StrongTermInForce() hlc.Timestamp {
	if c.leases.orZero().additions[Strong].earlier == nil {
		return 0
	}
	var s standing
	s.load(c, hlc.Never)
	for added := range s.terms(Strong) {
		if added != &s.additions[Strong] && s.coversFrom(added) != hlc.Never && !s.anyChoiceRuns() {
			return added.stamp
		}
	}
	return 0
}

// FirstStrongWrite returns a stamp that none of the cell's strong writes is before, of those that have not been removed, or hlc.Never.
func (c *Cell) FirstStrongWrite() hlc.Timestamp {
	first := hlc.Never
	if c.present && c.origin == Strong {
		first = c.stamp
	}
	for _, t := range c.tallies {
		if t.origin == Strong && t.live() {
			first = min(first, max(t.born, t.reset.stamp+1))
		}
	}
	return first
}

// EndingStrongTerms returns the write that ends those from before the key's FirstStrongWrite. It is zero if there are none.
func (c *Cell) EndingStrongTerms(first hlc.Timestamp) Cell {
	for added := c.leases.additions[Strong].earlier; added != nil; added = added.earlier {
		if c.leases.deletion.took[Strong] < added.stamp && added.stamp < first {
			var written leases
			written.deletion.took[Strong] = added.stamp
			return Cell{leases: written.stored()}
		}
	}
	return Cell{}
}
