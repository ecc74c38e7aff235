package agreed

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/once"
	"github.com/quayside/tidemark/internal/storage/table"
)

// This file has the rules that only version.First had. Nothing makes such entries any more, but a log that was stopped
// then has some to replay. Its members start from different checkpoints, so each must do exactly what the others have
// already done.
//
// The wait for accounts ended after a window, and only writes with ids were held to it. A struck region's lost strong
// write was settled here: it came back with a mark, unless its key had meanwhile taken a write with an id, which may
// have been its repeat.

// firstState is what a log keeps only until it leaves that version.
type firstState struct {
	// repeatable lists the keys that have taken writes with ids while a region was written off.
	repeatable *once.Ledger
	// listInDoubt means that the log may have lost entries since such a write-off, so that every key counts as listed.
	listInDoubt bool
}

var replyStillAway = []byte("-NOQUORUM a region that was struck may yet bring back a strong write to this key, " +
	"which this one may repeat; retry, or run tidemark status\r\n")

func (m *Machine) inFirstVersion() bool { return m.version == version.First }

func (m *Machine) enterFirstVersion() {
	m.first = firstState{repeatable: once.New(m.space.Sub(repeatableSpace), m.onceWindow, m.cache.MemoryKey())}
}

// leaveFirstVersion lets a wait for accounts that has not run out go on, with no limit.
func (m *Machine) leaveFirstVersion() {
	if !m.first.repeatable.Empty() || m.first.repeatable.Generation() > 1 {
		m.retired = []disk.Span{m.space.Sub(repeatableSpace).Span()}
	}
	m.first = firstState{}
	m.unclean.left = 0
	m.replaced.left = 0
}

func (o *orphanWatch) ageAsFirst(elapsed time.Duration) {
	for _, wait := range [...]*uncleanRecovery{&o.unclean, &o.replaced} {
		wait.left -= elapsed
		if wait.left <= 0 {
			*wait = uncleanRecovery{}
		}
	}
	o.watchFor -= elapsed
	if o.watchFor <= 0 {
		*o = orphanWatch{}
	}
}

// doubtList relies on a write-off's number, which is no less than the term of the unclean recovery that led to it, and less
// than any later one's.
func (m *Machine) doubtList(numbers regional.WriteOffs) {
	for region, number := range numbers {
		if m.vetted[region] < number && number < m.doubtedIn {
			m.first.listInDoubt = true
		}
	}
}

func (m *Machine) endList() {
	if m.writtenOff.Within(m.vetted) {
		m.first.repeatable.Forget()
		m.first.listInDoubt = false
	}
}

// recallAsFirst is recall. It also lists the key, if the write is new. Partial means that the offer counted on a
// write-off.
func (m *Machine) recallAsFirst(key, id []byte, partial bool) (reply []byte, found bool) {
	reply, found = m.ledger.Recall(key, id)
	if found || len(id) == 0 {
		return reply, found
	}
	anyAway := !m.writtenOff.Within(m.vetted)
	if m.anyMarked {
		reply, found = m.ledger.Recall(key, markID)
	}
	switch {
	case found && (partial || anyAway):
		reply = replyStillAway
	case !found && m.unclean.term != 0 && anyAway && !m.mayHaveRepeated(key):
		m.first.repeatable.Remember(key, markID, []byte{1})
	}
	return reply, found
}

func (m *Machine) mayHaveRepeated(key []byte) bool {
	_, found := m.first.repeatable.Recall(key, markID)
	return found || m.first.listInDoubt
}

func (m *Machine) applySettle(r *wire.Reader) {
	if m.effort.Spent() {
		m.outcome.Deferred = true
		return
	}
	for r.More() {
		m.delta.Decode(r)
		record := m.table.Record(m.delta.Key)
		if !m.mayHaveRepeated(m.delta.Key) && !m.wouldUndo(record, m.delta) {
			m.markOrphans(record, m.delta)
		} else if !m.outcome.Refused {
			m.outcome.Refused = m.HasLost(record, m.delta) // whose reads count towards the entry's effort
		}
		m.effort.Add(record)
	}
}

// wouldUndo reports whether a lost write would replace one that has been made since the unclean recovery.
func (m *Machine) wouldUndo(record *table.Record, cells cell.Delta) bool {
	return slices.ContainsFunc(cells.Parts, func(part cell.Part) bool {
		if part.Cell.Stamp() <= m.epoch {
			return false
		}
		held := record.Cell(part.Name)
		return m.epoch <= held.Stamp() && held.Stamp() < part.Cell.Stamp() && part.Cell.Origin() == cell.Strong
	})
}
