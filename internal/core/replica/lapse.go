package replica

import (
	"time"

	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// fetchLead is how long before its deadline a key is sent for.
const fetchLead = 200 * time.Millisecond

var (
	errExpiring    = command.Errorf(command.Behind, "this key is just expiring; retry")
	errTimeInDoubt = command.Errorf(command.NoQuorum, "this key may have expired while its replicas were off, and they cannot tell yet; retry, or run tidemark status")
)

// marker has deadlines marked as lapsed (rule 3 in evaluate/expiry.go).
//
// The leader marks them in rounds, at a pace that leaves the node to its clients. So when very many come due together,
// most are marked late. Nobody sees that: a read that finds its key overdue has that key marked first.
type marker struct {
	*shardLogs
	listener *listener
	mayMark  func() bool

	own, others dueReader
	pace        roundPace
}

// expiryTime returns the time by which deadlines come due. Timestamps may be ahead of it.
func (l *shardLogs) expiryTime() hlc.Timestamp {
	return l.Clock.Physical()
}

// mayMark leaves a lone voter to the other regions' marks, since nobody may be shown a write that only one disk has.
// A disk that is too full for clients' writes still has room for marks.
func (r *Replica) mayMark() bool {
	return r.Serving() && r.fit() && !r.regionalLog.Alone() && r.regionalLog.Room() <= peers.Full
}

// tick runs on every replica, so that each has the keys cached by the time that their marks are applied.
func (m *marker) tick() {
	if !m.mayMark() {
		return
	}
	now := m.expiryTime()
	keys := m.regional.Table()
	deadlines := keys.Deadlines()
	earliest := min(deadlines.Own.Earliest(), deadlines.Others.Earliest())
	if earliest > now.Add(2*peers.RestingBeat) {
		return
	}
	m.Peers.Work() // a node that rests has too few ticks
	m.own.fetchAhead(m.State, deadlines.Own, now.Add(fetchLead), keys)
	m.others.fetchAhead(m.State, deadlines.Others, now.Add(fetchLead), keys)
	if !m.regionalLog.Leads() || !m.pace.allows(m.Clock.Elapsed()) {
		return
	}
	// Each region begins with its own third, so three that are behind do not all mark the same keys.
	var round dueRound
	if m.listener.inBacklog() {
		round.waits = func(key []byte) bool { return !keys.Cached(key) || m.listener.awaitsBacklog(m.regional.Record(key)) }
	}
	now = m.listener.markTime()
	m.own.gather(&round, now, keys)
	m.others.gather(&round, now, keys)
	if len(round.keys) > 0 {
		m.submitRound(&m.pace, regional.Lapse(now, round.keys...), "keys expired")
	}
	m.restAfter(&m.pace, round, now.Sub(earliest))
}

// awaitDeadline has a write sent again once a deadline has come.
func (r *Replica) awaitDeadline(c *Call, deadline hlc.Timestamp) {
	reason := errExpiring
	if !r.Clock.Reading().Sure {
		reason = errTimeInDoubt
	}
	r.when(c, func() { c.Reroute(c, reason) }, func() *command.Error {
		if r.expiryTime() < deadline {
			return reason
		}
		return nil
	})
}

// sendWriteAgain is sendAgain for a weaker write, which may have been put off since its key's deadline is in doubt.
func (r *Replica) sendWriteAgain(c *Call) {
	if deadline := evaluate.Doubtful(r.regional.Table().Known(c.Key), r.Clock.Reading(), r.Peers.Version()); deadline != 0 {
		r.awaitDeadline(c, deadline)
	} else {
		r.sendAgain(c)
	}
}
