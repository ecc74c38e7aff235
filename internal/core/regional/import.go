package regional

import (
	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
)

// fenceImport reports whether a command is a step of a restore that comes too late, and if so sets its outcome.
//
// A key's cells show any later write until tombstones from after the pass began are collected. From then on a deadline goes
// by the key's vector. But a copy of a table raises that too, so a later one proves no repeat. Such a step is refused, and
// a restore that is still running sends it again, stamped above all that the region then shows.
func (m *Machine) fenceImport(c *command.Command, above hlc.Timestamp) (fenced bool) {
	if c.Operation.ImportsCells() && m.data.horizon > hlc.Timestamp(c.Number) {
		m.outcome.Reply = evaluate.ReplyLateImport
		return true
	}
	passBegan := hlc.Timestamp(c.Number)
	if !c.Operation.ImportsDeadlines() || m.version < version.Fourth || m.data.horizon <= passBegan {
		return false
	}
	record := m.Record(c.Key)
	if record.Vector().Latest() <= max(above, passBegan) || !evaluate.TakesImportedDeadline(record, c) {
		return false
	}
	m.data.effort.Add(record)
	m.outcome.Reply = evaluate.ReplyOvertakenImport
	return true
}
