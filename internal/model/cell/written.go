package cell

// AddAll is Add for every value, increment and deadline of which the cell has a trace, even one that has been removed.
// A removal itself does not count, since it may have found nothing.
func (l *Latest) AddAll(c Cell) {
	if c.origin <= Strong {
		l[c.origin] = max(l[c.origin], c.stamp)
	}
	if c.deadline.origin <= Strong {
		l[c.deadline.origin] = max(l[c.deadline.origin], c.deadline.stamp)
	}
	for origin, chosen := range c.leases.orZero().choices {
		l[origin] = max(l[origin], chosen.stamp)
	}
	for _, t := range c.tallies {
		if t.origin <= Strong {
			l[t.origin] = max(l[t.origin], t.total.stamp)
		}
	}
}
