package replica

import (
	"fmt"
	"strings"
	"time"

	"github.com/quayside/tidemark/internal/core/frontier"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
)

// repliesAbroad waits for the other regions' ledgers, as an eraser does for its own. A region keeps a reply from when it
// got it, which after a cut is long after the others did. Until it forgets, a strong request there can copy the reply to all nine replicas.
type repliesAbroad struct {
	*shardLogs
	marks ReplyMarks

	number    uint64 // random, as a probe's is
	askedAt   time.Duration
	forgotten frontier.Origins
}

// abroadMarks begins the names of a shard's marks for other regions. Each goes on with the name that its own region gives it.
func (l *shardLogs) abroadMarks() string { return fmt.Sprintf("abroad %d ", l.shard) }

// keepAbroad copies all of those, since one that no longer holds is never looked up.
func (l *shardLogs) keepAbroad(from, to ReplyMarks) {
	for name, generation := range from {
		if strings.HasPrefix(name, l.abroadMarks()) {
			to[name] = generation
		}
	}
}

// gone reports whether both regions have forgotten the replies of the writes in a past, and otherwise asks them again.
func (a *repliesAbroad) gone(past hlc.Vector) bool {
	if a.forgotten.With(a.region) == everyRegion || a.Peers.Version() < version.Sixth {
		return true
	}
	if a.number == 0 {
		a.number = a.Random.Uint64() | 1
	} else if a.Clock.Since(a.askedAt) < reaskAfter {
		return false
	}
	a.askedAt = a.Clock.Elapsed()
	for _, region := range a.region.Others() {
		for _, holder := range a.Cluster.HoldersIn(a.shard, region) {
			if !a.forgotten.Has(region) {
				a.sendProbing(holder, repliesQuestionMessage, a.number, past, func(*wire.Writer) {})
			}
		}
	}
	return false
}

// answerOfReplies has a leader say how far its ledger has aged, and must yet, once that has every reply in a past.
func (r *Replica) answerOfReplies(asker topology.NodeID, number uint64, past hlc.Vector) {
	if !r.regionalLog.Leads() {
		return
	}
	r.Peers.Work()
	r.Frontier.Await(past)
	r.Settle(past, reaskAfter, func(response command.Response) {
		if response.Error != nil || r.regional.HoldsSpans() || r.regional.Copying() {
			return
		}
		ledger, markName := r.ledgerOf(regionalReplies)
		if goneAt, known := ledger.QuotesGoneAt(false); known {
			r.sendProbing(asker, repliesAnswerMessage, number, hlc.Vector{}, func(w *wire.Writer) {
				w.Blob([]byte(markName))
				w.Uint(goneAt)
				w.Uint(ledger.Generation())
			})
		}
	})
}

// takeAnswer may be called on nil.
func (a *repliesAbroad) takeAnswer(from topology.NodeID, number uint64, r *wire.Reader) error {
	theirName, goneAt, generation := r.Blob(), r.Uint(), r.Uint()
	if r.Err() != nil || a == nil || number != a.number {
		return r.Err()
	}
	region := a.Cluster.Nodes[from].Region
	if generation >= a.marks.note(fmt.Sprintf("%s%d %s", a.abroadMarks(), region, theirName), goneAt) {
		a.forgotten = a.forgotten.With(region)
	}
	return nil
}
