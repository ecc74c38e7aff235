package regional

import (
	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
)

// fenceImport reports whether a command is a step of a restore that comes too late, and if so sets its outcome.
//
// A deadline is the first write to its key after the time in its command, and a restore ends only once each has been
// set. So any later write shows that the step is a repeat. The key's vector tells of that write whatever it was, and
// whatever has been collected since. It is copied with the key, so the fence also outlasts a loss of disks.
func (m *Machine) fenceImport(c *command.Command) (fenced bool) {
	passBegan := hlc.Timestamp(c.Number)
	if c.Operation.ImportsCells() && m.data.horizon > passBegan {
		m.outcome.Reply = evaluate.ReplyLateImport
		return true
	}
	if c.Operation != command.ImportDeadline || m.version < version.Fourth {
		return false
	}
	record := m.Record(c.Key)
	if record.Vector().Latest() <= passBegan {
		return false
	}
	m.data.effort.Add(record)
	m.outcome = Outcome{Reply: evaluate.ReplyRepeatedImport, Vector: record.Vector()}
	return true
}
