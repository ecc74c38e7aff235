package agreed

import (
	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/storage/table"
)

// A transaction is an ordinary strong operation whose command has steps. So it has one barrier, one offer and one ONCE
// id, and nothing can come between its steps. Publication copies the key's whole state, so weaker readers see all of
// the steps or none. But a table cannot take a write back, and that gives these rules:
//
//  1. Whatever could make any step wait, or refuse it for the moment, is decided before the first.
//  2. Each write takes a stamp of its own, so a transaction spans some microseconds. No deadline may fall within that
//     span: the transaction waits for one that would, and one that it sets is put off.
//  3. A repeat is recognized before the watches are compared, since the first attempt has changed the key. An abort
//     is a result like any other, so no attempt with that id runs afterwards.
//  4. An aborted transaction writes nothing. In particular it does not destroy an expired key.
//  5. A step that fails undoes nothing and stops no other, as in Redis.

// stampsPerCommand is more than a write takes together with all that evaluate.Writer.BeforeWrite puts before it.
const stampsPerCommand = 8

var (
	replyAborted    = []byte("*-1\r\n")
	replyStepWaited = []byte("-ERR this command was not run, since its key's deadline could not be settled\r\n")
)

// Read answers a strong read, given the view with which its offer was made. Now is as in evaluate.ReadAt.
func (m *Machine) Read(now hlc.Timestamp, record *table.Record, c *command.Command, view RegionView) []byte {
	switch c.Operation {
	case command.GetWatch:
		state := m.watchState(record, view)
		return resp.AppendBulk(nil, state.Text())
	case command.ReadTransaction:
		if !m.unchanged(record, c, view.Shown, 0) {
			return replyAborted
		}
		steps := c.Steps()
		if refusal := evaluate.RefuseSteps(record, steps); refusal != nil {
			return refusal
		}
		return evaluate.RunSteps(steps, func(step *command.Command) []byte { return m.readPlain(now, record, step) })
	}
	return m.readPlain(now, record, c)
}

// readPlain answers a read that may be a step.
func (m *Machine) readPlain(now hlc.Timestamp, record *table.Record, c *command.Command) []byte {
	if c.Operation == command.Reserved {
		return evaluate.Reserved(m.book, c.Key)
	}
	return evaluate.ReadAt(now, record, c)
}

// transaction is one that is being applied.
type transaction struct {
	machine *Machine
	record  *table.Record
	token   hlc.Vector
	// end is later than all of its stamps.
	end hlc.Timestamp
}

// transact returns nil if the transaction has done nothing and must be sent again. The outcome then says why.
// The clock must be at a stamp that nothing has used.
func (m *Machine) transact(record *table.Record, c *command.Command, token, shown hlc.Vector, heard hlc.Timestamp) []byte {
	steps := c.Steps()
	t := transaction{machine: m, record: record, token: token, end: m.clock + stampsPerCommand}
	for _, step := range steps {
		t.end += stampsPerCommand * hlc.Timestamp(len(step.Commands))
	}
	m.outcome.Awaited = evaluate.Premature(record, command.Lifetime{}, t.end, m.reading.Earliest)
	if m.outcome.Awaited != 0 {
		m.outcome.Deferred = true
		return nil
	}
	if !m.unchanged(record, c, shown, m.clock) {
		return replyAborted
	}
	if refusal := evaluate.RefuseSteps(record, steps); refusal != nil {
		return refusal
	}
	if !m.settleDeadline(record, t.opening(steps[0]), heard) {
		return nil
	}
	reply := evaluate.RunSteps(steps, t.run)
	record.Handle(len(reply))
	return reply
}

// opening returns the write for which an expired key is settled, before any step. If the first step replaces the key,
// the others find a new one, and so none has to wait for word of an extension. Otherwise any of them might.
func (t *transaction) opening(first command.Step) *command.Command {
	if len(first.Commands) == 0 || !first.Commands[0].Operation.Writes() {
		return &command.Command{Operation: command.Persist, Key: t.machine.delta.Key}
	}
	opening := first.Commands[0]
	opening.Lifetime = t.lifetime(opening.Lifetime)
	return &opening
}

// lifetime returns that for a write at the present stamp. Its deadline has either surely come, or is after the end.
func (t *transaction) lifetime(asked command.Lifetime) command.Lifetime {
	m := t.machine
	given := asked.By(m.reading, m.clock)
	deadline := given.End(m.clock)
	if given.Ends() && given.Milliseconds > 0 && m.reading.Earliest < deadline && deadline <= t.end {
		given.Milliseconds += int64(t.end-deadline)/1000 + 1
	}
	return given
}

func (t *transaction) run(c *command.Command) []byte {
	m := t.machine
	if !c.Operation.Writes() {
		return m.readPlain(max(m.clock, m.reading.Latest), t.record, c)
	}
	m.clock++
	c.Lifetime = t.lifetime(c.Lifetime)
	// The opening has had whatever word was needed, so this cannot fail. If it did, to stop the process would stop the shard.
	if !m.settleDeadline(t.record, c, hlc.Never) {
		m.outcome = Outcome{}
		return replyStepWaited
	}
	reply := m.write(t.record, c, t.token)
	m.tapChanges(t.record)
	return reply
}
