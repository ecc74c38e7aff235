package regional

import (
	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/storage/table"
)

// timeLifetime sets a write's lifetime by the leader's reading. It reports false if the write must wait, because its
// stamp has reached a deadline that may not have come, as just after a change of leader.
func (m *Machine) timeLifetime(record *table.Record, c *command.Command) (ready bool) {
	if m.version < version.Fourth {
		return true
	}
	stamp := m.streams.author(record.Vector()).Stamp
	if c.Operation != command.ImportDeadline { // whose date is by the cluster's time already
		c.Lifetime = evaluate.Timed(c.Lifetime, m.reading, stamp, m.version)
	}
	return evaluate.Premature(record, c.Lifetime, stamp, m.reading.Earliest) == 0 && evaluate.Doubtful(record, m.reading, m.version) == 0
}
