package agreed

import (
	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/storage/table"
)

// settleDeadline merges whatever must come before a write to a key (see evaluate/expiry.go). The clock must be at a
// stamp that nothing has used, and is left at one, which the write must take.
func (m *Machine) settleDeadline(record *table.Record, c *command.Command, heard evaluate.Heard) (settled bool) {
	passed := m.reading.Earliest
	if m.version < version.Fourth {
		passed = m.clock.Add(-regional.LeaseLength)
	}
	m.outcome.Awaited = max(evaluate.Premature(record, c.Lifetime, m.clock, passed), evaluate.Doubtful(record, m.reading, m.version))
	if m.outcome.Awaited != 0 {
		m.outcome.Deferred = true
		return false
	}
	m.writer.Version, m.writer.Horizon = m.version, m.floor
	for {
		now := evaluate.Moment{Stamp: m.clock, Passed: passed, Heard: heard}
		parts, unheard := m.writer.BeforeWrite(record, c, now)
		if len(parts) == 0 {
			m.outcome.Unheard, m.outcome.Deferred = unheard, unheard != 0
			return unheard == 0
		}
		record.Merge(parts, hlc.Vector{})
		m.noteChange(c.Key)
		m.clock++
	}
}
