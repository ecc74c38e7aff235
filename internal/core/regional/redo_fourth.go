package regional

import (
	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/storage/table"
)

// This file is frozen. It applies the commands of a redo in a log of version.Fourth, which only a leader of release 18d0064d has write anything.
//
//  1. A key is redone only if the old table has had every write that the present one has had. So nobody has since
//     overwritten, removed or repeated anything there. The key's vector shows that, whatever has been collected. A copy
//     raises every vector, so the source's are judged as they come. A missing key goes by all that were dropped whole.
//  2. Nor is it redone if the lost stream has a publication for it, if one of its ids has been used since, or if it
//     depends on another region's writes that were given up. Nor if it has become strong-only, or evaluate.MayRedo objects.
//  3. A write that is still on its way must win. So the new cells bear the start of the present epoch as their stamp, and
//     the redo waits until the region shows all that was written by then. Until it ends, the region claims to have
//     settled only what came before, so no horizon passes those cells. A removal on its way is concurrent with them.
//  4. The ids are streamed as doubtful before any write, and with their replies after their own.
//  5. Any other copy ends the redo. Whatever is not redone stays in the stores that were set aside.

// redoStamp returns the stamp that a redo gives to its cells.
func (m *Machine) redoStamp() hlc.Timestamp { return m.streams.positions[m.region].Epoch }

// SettledForGood is Settled, but short of any stamp that a redo has yet to use. Horizons go by this.
func (m *Machine) SettledForGood() hlc.Timestamp {
	if settled := m.Settled(); !m.repair.Redoing() || m.version > version.Fourth || settled < m.redoStamp() || settled == 0 {
		return settled
	}
	return m.redoStamp() - 1
}

func (m *Machine) applyRedoInFourth(verdicts []byte) {
	h, lost := &m.repair.redo, &m.repair.lost
	for ; len(verdicts) > 0 && !m.data.effort.Spent(); verdicts = verdicts[1:] {
		lost.stream.Read(h.after, func(stamp hlc.Timestamp, record []byte) bool {
			h.after = stamp
			m.data.effort.AddRow(len(record))
			write := m.streams.decodeRecord(m.region, record)
			if verdict(verdicts[0]) == leftAside && lost.verdictOn(write.delta.Key) == undecided {
				lost.decide(write.delta.Key, leftAside)
			}
			m.takeLost(write)
			return false
		})
	}
	switch {
	case h.after < lost.stream.Last():
	case h.step == redoingKeys:
		m.repair.endRedo()
	default:
		h.step, h.after, lost.fetched = h.step+1, 0, 0
	}
}

// takeLost does with a record of the lost stream what the present pass is for.
func (m *Machine) takeLost(write *queuedWrite) {
	lost, key, answered := &m.repair.lost, write.delta.Key, write.receipt
	decided := lost.verdictOn(key)
	if decided == leftAside {
		return
	}
	record := m.Record(key)
	defer m.data.effort.Add(record)
	switch m.repair.redo.step {
	case screening:
		if m.streams.isPublication(write.stamp(), write.delta, answered) || m.mayHaveUsed(key, answered.id) || !m.untouched(record) {
			lost.decide(key, leftAside)
		}
	case doubtingIDs:
		if m.mayHaveUsed(key, answered.id) || !m.untouched(record) {
			lost.decide(key, leftAside)
		} else {
			m.commitReceipt(record, key, receipt{id: answered.id})
		}
	case redoingKeys:
		if decided == undecided {
			decided = m.redoKey(record, key)
			lost.decide(key, decided)
		}
		if decided == redone {
			m.commitReceipt(record, key, answered)
		}
	}
}

// untouched reports whether a key that was not left aside as its rows came has still had no write that the old table lacks.
func (m *Machine) untouched(record *table.Record) bool {
	h := &m.repair.redo
	if isMissing(record) {
		return !h.dropped && m.data.table.Collected.Within(h.copied)
	}
	return record.Vector().Within(h.copied)
}

func isMissing(record *table.Record) bool { return record.Elements() == 0 && record.Cell("").IsZero() }

func (m *Machine) redoKey(record *table.Record, key []byte) verdict {
	old := m.repair.lost.table.Record(key)
	defer m.data.effort.Add(old)
	if !m.untouched(record) || !isMissing(old) && !old.Vector().Within(m.repair.redo.kept) {
		return leftAside
	}
	m.data.effort.AddRow(3 * old.EffortToCompare(record))
	author := m.streams.author(record.Vector())
	may, fills := evaluate.MayRedo(record, old, author.Origin, evaluate.Moment{Stamp: author.Stamp, Passed: m.reading.Earliest})
	if may && fills {
		author, may = m.settleDeadline(record, &command.Command{Operation: command.Increment, Key: key}, evaluate.Heard(m.Settled()))
	}
	if !may {
		return leftAside
	}
	stamp := author.Stamp
	author.Stamp = m.redoStamp()
	m.writer.Version, m.writer.Horizon = m.version, m.data.horizon
	parts, fits := m.writer.Redo(record, old, author, stamp)
	if !fits {
		return leftAside
	}
	m.commit(record, cell.Delta{Key: key, Parts: parts}, receipt{}, stamp, hlc.Vector{})
	m.outcome.Keys += min(1, len(parts))
	return redone
}
