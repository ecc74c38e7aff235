package cell

import "github.com/quayside/tidemark/internal/model/hlc"

// LastStrongIncrementBeyond returns the stamp of the cell's last strong increment that held lacks, reset or not, or
// zero. It looks only at tallies that were begun before a time.
func (c Cell) LastStrongIncrementBeyond(held Cell, begunBefore hlc.Timestamp) (last hlc.Timestamp) {
	for _, t := range c.tallies {
		if t.origin == Strong && t.born < begunBefore && t.total.stamp > held.countedThrough(t) {
			last = max(last, t.total.stamp)
		}
	}
	return last
}
