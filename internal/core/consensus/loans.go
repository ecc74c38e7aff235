package consensus

import (
	"math"

	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/table"
)

// A member that has the old rows of a key which is about to be written lends them to the others (see table.Table.Lend).
// A follower lends to its leader, with its proposals, and the leader to its followers, with its entries. So a loan takes
// no frame of its own. Nobody waits for one, and one that is lost, late or refused costs only the fetch that it would have saved.

// mostLentAbroad keeps a loan in a strong log to about the size of an entry, since links between regions are thin and dear.
const mostLentAbroad = 256

// loans is some rows that have been the same in the lender's table from one point of the log to another.
type loans struct {
	// id is the lender's, and term that of the last entry that it has applied. Together they name one history of the log.
	id, term       uint64
	table          uint64
	since, through uint64
	rows           []byte
}

func (l loans) encode(w *wire.Writer) {
	w.Fixed(l.id)
	w.Fixed(l.term)
	w.Uint(l.table)
	w.Uint(l.since)
	w.Uint(l.through)
	w.Raw(l.rows)
}

func decodeLoans(r *wire.Reader) loans {
	return loans{r.Fixed(), r.Fixed(), r.Uint(), r.Uint(), r.Uint(), r.Rest()}
}

// holdFor reports whether the rows are also those of a member which has not changed them from one index to its last entry.
func (l loans) holdFor(saved uint64, applied raftlog.Point) bool {
	return l.term == applied.Term && l.since <= applied.Index && saved <= l.through
}

// lendable returns the machine's table, or nil if this member can neither lend nor borrow now.
// One that has not caught up may have applied entries that will be dropped.
func (g *Group) lendable() (keys *table.Table, number uint64) {
	if g.config.Expected == nil || g.version < version.Sixth || !g.CaughtUp() {
		return nil, 0
	}
	if keys, number = g.config.Expected(); !keys.MayLend() {
		return nil, 0
	}
	return keys, number
}

// lendFor calls expect and lends what it names. It reports false, and does neither, if there is no need or no way to lend.
func (g *Group) lendFor(expect func()) bool {
	keys, _ := g.lendable()
	if keys == nil {
		return false
	}
	keys.Offer(g.Leads(), expect)
	g.sendLoans()
	return true
}

// sendLoans must be followed by a message to the same members.
func (g *Group) sendLoans() {
	keys, number := g.lendable()
	if keys == nil || !keys.HasOffers() {
		return
	}
	keyBytes := math.MaxInt
	if !g.regional() {
		keyBytes = mostLentAbroad
	}
	g.lent.Bytes = g.lent.Bytes[:0]
	g.Counters["keys lent"] += uint64(keys.Lend(&g.lent, keyBytes, g.ChunkBytes))
	if len(g.lent.Bytes) == 0 {
		return
	}
	lent := loans{g.member.id, g.applied.Term, number, g.checkpoints.saved, g.applied.Index, g.lent.Bytes}
	if g.amidEntry { // its later commands can yet change the rows
		lent.through--
	}
	for _, other := range g.config.Roster {
		if other != g.self && (other == g.member.leader || g.member.leader == g.self) {
			g.send(other, loansMessage, lent.encode)
		}
	}
}

func (g *Group) onLoans(from topology.NodeID, r *wire.Reader) error {
	lent := decodeLoans(r)
	keys, number := g.lendable()
	if r.Err() != nil || keys == nil || lent.table != number || lent.id != g.voterOn(from) {
		return r.Err()
	}
	if !lent.holdFor(g.checkpoints.saved, g.applied) {
		g.Counters["loans out of step"]++
		return nil
	}
	borrowed, err := keys.Borrow(g.State, lent.rows)
	g.Counters["keys borrowed"] += uint64(borrowed)
	return err
}
