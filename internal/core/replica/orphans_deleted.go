package replica

import (
	"bytes"

	"github.com/quayside/tidemark/internal/core/agreed"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// deletionSearch looks for strong writes that the log has lost, and of which only a tombstone is left.
//
// Below its floor, the agreed state cannot tell such a tombstone from one that it has dropped, and would not mark the key.
// So after a loss a region raises the floor only once it has offered them all.
type deletionSearch struct {
	// It holds for one loss of the strong log, and until the region's streams have another gap.
	doubtedIn, gaps uint64
	checked         hlc.Timestamp // a place in the queue of deletions
	done            bool
	deletionFetcher
}

// searchDeletions takes a round of the search, and reports whether that has ended. Gaps is how many have been opened.
func (c *collector) searchDeletions(gaps uint64) bool {
	s := &c.search
	if s.doubtedIn != c.agreed.DoubtedIn() || s.gaps != gaps {
		*s = deletionSearch{doubtedIn: c.agreed.DoubtedIn(), gaps: gaps}
	}
	if s.done || !c.agreed.MarksOrphans() {
		return true
	}
	if c.reclaimer.pace.awaited > 0 || c.unvetted() || len(c.unaccounted()) > 0 || !c.hasRevealed(c.accounted()) {
		return false
	}
	var lost [][]byte
	keys, tombstones, waiting := c.agreed.Table(), 0, 0
	hasRoom := func() bool { return tombstones < mostScouted && waiting < roundKeys }
	c.regional.DeletionsAfter(s.checked, func(deletion regional.Deletion) bool {
		tombstones += max(1, len(deletion.Delta.Parts))
		switch key := deletion.Delta.Key; {
		case !agreed.HasStrongWrite(deletion.Delta):
		case s.awaits(c.State, keys, deletion):
			waiting++
		case c.agreed.HasLost(c.agreed.Record(key), deletion.Delta):
			lost = append(lost, bytes.Clone(key))
			waiting++
		}
		if waiting == 0 {
			s.checked = deletion.Place
		}
		return hasRoom()
	})
	for _, key := range lost {
		c.reclaimer.readStrongly(key)
	}
	if s.done = waiting == 0 && hasRoom(); !s.done {
		c.Peers.Work()
	}
	return s.done
}
