package agreed

import (
	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/table"
)

// expectMerge starts to fetch a key, and the rows that a delta will meet if it is a large collection. It reports whether it is.
func (m *Machine) expectMerge(store disk.Store, delta cell.Delta) (large bool) {
	record := m.table.Expect(store, delta.Key)
	if record != nil {
		record.RehearseMerge(delta.Parts)
		record.ExpectMissed(store)
	}
	return record != nil
}

// expectRows starts to fetch what a command will need of its large collections.
func (m *Machine) expectRows(store disk.Store, c *command.Command) {
	m.Rehearse(m.table, c, func(record *table.Record) { record.ExpectMissed(store) })
}

// Rehearse tries a strong command on each of its keys that is a large collection in a table, and visits the record, which avoids the disk.
func (m *Machine) Rehearse(keys *table.Table, c *command.Command, visit func(*table.Record)) {
	if !c.Operation.IsTransaction() {
		if record := keys.Avoiding(c.Key); record != nil {
			evaluate.Rehearse(record, c)
			visit(record)
		}
		return
	}
	steps, scriptsCost := c.Steps(), m.ScriptsCost(c)
	for _, key := range c.KeysOf(steps) {
		if record := keys.Avoiding(key); record != nil {
			evaluate.RehearseSteps(record, key, steps, c.Watching(), scriptsCost)
			visit(record)
		}
	}
}
