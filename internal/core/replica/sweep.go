package replica

import (
	"bytes"
	"time"

	"github.com/quayside/tidemark/internal/core/agreed"
	"github.com/quayside/tidemark/internal/core/call"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/storage/table"
)

const (
	// sweepDelay gives a coordinator, and then its stream, time to deliver an outcome.
	sweepDelay = 500 * time.Millisecond
	// A round of housekeeping handles this many keys, so as not to hold up requests.
	roundKeys = 96
	// To find them it looks at this many places in the journal, where a hot key may have many in a row.
	mostExamined = 64 * roundKeys
	// In a busy lane it handles only this many, so long as that keeps up.
	gentleRoundKeys = 12
	// housekeepingPatience bounds one step of a round.
	housekeepingPatience = 2 * time.Second
)

// housekeepingDeadline is when to give up on a step that starts now.
func (l *shardLogs) housekeepingDeadline() time.Duration {
	return l.Clock.Elapsed() + housekeepingPatience + max(l.regionalLog.Slowness(), l.strongLog.Slowness())
}

// roundSize returns how many keys a round of housekeeping may handle. Its work falls due a period's worth at a time,
// and in all shards together. Full rounds would then triple a busy lane's load until they were done.
// Behind is the time between the key in hand and the last that is due.
func (l *shardLogs) roundSize(behind, period time.Duration) int {
	if l.Busy && behind < 2*period {
		return gentleRoundKeys
	}
	return roundKeys
}

// delayed yields the values given to it, at least a delay late.
type delayed struct {
	ripe, next hlc.Timestamp
	takenAt    time.Duration
}

func (d *delayed) follow(value hlc.Timestamp, now, delay time.Duration) hlc.Timestamp {
	if now-d.takenAt >= delay {
		d.ripe, d.next, d.takenAt = d.next, value, now
	}
	return d.ripe
}

// sweeper publishes the strong outcomes whose coordinators died before they could.
type sweeper struct {
	*shardLogs
	publisher
	sweepProgress
}

// sweepProgress holds for one term of the regional log.
type sweepProgress struct {
	term               uint64
	written            delayed
	checked, confirmed hlc.Timestamp // points in the journal
	confirmedAt        time.Duration
	busy               bool
	// skipped is a past that includes the outcomes which this leader has passed without checking them.
	skipped hlc.Vector
	ahead   journalFetch
}

func (s *sweeper) tick() {
	now := s.Clock.Elapsed()
	if s.busy {
		return
	}
	if s.term != s.regionalLog.Term() {
		s.sweepProgress = sweepProgress{term: s.regionalLog.Term()}
	}
	// The word covers all that the journal has dropped, which a region with a gap may lack.
	if _, anyOpen := s.regional.Gaps(); !anyOpen && s.checked > s.confirmed && now-s.confirmedAt > 2*sweepDelay {
		s.confirm()
	}
	if max(s.agreed.DroppedThrough(), s.agreed.SweptBy(s.region)) > s.checked {
		s.skipped = s.agreed.SweptPast()
	}
	ripe := s.written.follow(s.agreed.Clock(), now, sweepDelay)
	after := max(s.checked, s.agreed.SweptBy(s.region))
	keys, through := s.journalRound(after, s.fetchJournal(after, ripe), ripe)
	if len(keys) == 0 {
		return
	}
	s.busy = true
	s.publishAll(keys, command.Eventual, func(ok bool) {
		s.busy = false
		if ok {
			s.checked = through
		}
	})
}

// journalFetch is the keys that have been sent for, ahead of the sweep.
type journalFetch struct {
	through hlc.Timestamp
	pending *int // a new count for each fetch, since an earlier term's may still end
}

// fetchJournal sends for the keys of the next rounds, and returns how far the sweep can go without holding up the core.
// A strong read from another region is in the journal too, and nothing else brings its key into this region's cache.
func (s *sweeper) fetchJournal(after, ripe hlc.Timestamp) (fetched hlc.Timestamp) {
	tables, ahead := [...]*table.Table{s.agreed.Table(), s.regional.Table()}, &s.ahead
	if !tables[0].Partial() && !tables[1].Partial() {
		return ripe
	}
	if ahead.pending == nil || ahead.through <= after {
		pending, keys, examined := new(int), 0, 0
		*ahead = journalFetch{through: after, pending: pending}
		most := min(roundKeys, tables[0].RoomAhead()/len(tables), tables[1].RoomAhead()/len(tables))
		var previous []byte
		s.agreed.Journal(after, func(written hlc.Timestamp, key []byte) bool {
			if written > ripe {
				return false
			}
			ahead.through = written
			examined++
			if bytes.Equal(key, previous) {
				return examined < mostExamined
			}
			previous = append(previous[:0], key...)
			keys++
			for _, each := range tables {
				if each.LoadsLittle(key) && !each.Cached(key) {
					*pending++
					each.Fetch(s.State, key, func() { *pending-- })
				}
			}
			return keys < most && examined < mostExamined
		})
	}
	if *ahead.pending > 0 {
		return after
	}
	return ahead.through
}

// journalRound returns a round's keys from the part of the journal between two points, and how far they reach. It goes
// faster the further it is behind ripe.
func (l *shardLogs) journalRound(after, limit, ripe hlc.Timestamp) (keys [][]byte, through hlc.Timestamp) {
	l.touchJournal(after, limit)
	examined, effort := 0, 0
	l.agreed.Journal(after, func(written hlc.Timestamp, key []byte) bool {
		if written > limit {
			return false
		}
		through = written
		if len(keys) == 0 || !bytes.Equal(key, keys[len(keys)-1]) {
			keys = append(keys, bytes.Clone(key))
			effort += l.effortToCompare(key)
		}
		examined++
		most := l.roundSize(ripe.Sub(written), sweepDelay)
		return len(keys) < most && examined < mostExamined && effort < table.EntryEffort
	})
	return keys, through
}

// touchJournal readies both copies of a gentle round's keys, which would each be two waits for memory.
func (l *shardLogs) touchJournal(after, limit hlc.Timestamp) {
	touched := 0
	l.agreed.Journal(after, func(written hlc.Timestamp, key []byte) bool {
		if written <= limit {
			l.agreed.Table().Touch(key)
			l.regional.Table().Touch(key)
			touched++
		}
		return written < limit && touched < gentleRoundKeys
	})
	if touched > 0 {
		l.agreed.Table().Touched()
	}
}

// effortToCompare bounds a round, which compares all its keys in one event and holds what they lack.
func (l *shardLogs) effortToCompare(key []byte) int {
	return l.agreed.Record(key).EffortToCompare(l.regional.Record(key))
}

// publishAll does for each key, of which there must be some, what the last step of a strong read would.
// Only at the Strong level is that worth passing a stopped shard for.
func (r *Replica) publishAll(keys [][]byte, level command.Level, finished func(ok bool)) {
	remaining, ok := len(keys), true
	done := func(response command.Response) {
		if ok && response.Error != nil {
			ok = false
			r.noteFailure(sweepWork, response.Error)
		}
		if remaining--; remaining == 0 {
			finished(ok)
		}
	}
	deadline := r.housekeepingDeadline()
	for _, key := range keys {
		request := &command.Request{Level: level, Command: command.Command{Operation: command.Exists, Key: key}}
		r.publish(&Call{Call: call.Call{Request: request, Deadline: deadline, Done: done}}, []byte("+"))
	}
}

func (s *sweeper) confirm() {
	through := s.checked
	s.confirmedAt = s.Clock.Elapsed()
	// To wait for what was skipped would let the journal grow for as long as a region that has those writes is away.
	var awaited hlc.Vector
	if !s.hasRevealed(s.skipped) {
		awaited = s.skipped
	}
	swept := agreed.Swept(s.region, s.regional.Position(s.region).Epoch, through, s.regional.Visible(), awaited)
	s.submitInBackground(sweepWork, s.strongLog, swept, func(applied bool) {
		if applied && !s.agreed.Outcome().Refused {
			s.confirmed = max(s.confirmed, through)
		}
	})
}

// hasRevealed reports whether the table has all the other regions' writes in a past, but for any lost in a gap.
func (l *shardLogs) hasRevealed(past hlc.Vector) bool {
	for _, origin := range l.region.Others() {
		if past[origin] > l.regional.Position(origin).Revealed {
			return false
		}
	}
	return true
}
