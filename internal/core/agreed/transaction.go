package agreed

import (
	"bytes"
	"slices"

	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/core/ties"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/storage/table"
)

// A transaction is an ordinary strong operation whose command has steps. So it has one barrier, one offer and one ONCE
// id, and nothing can come between its steps. Publication copies a key's whole state, and package ties keeps several
// keys together, so weaker readers see all of the steps or none. But a table cannot take a write back, and that gives these rules:
//
//  1. Whatever could make any step wait, or refuse it for the moment, is decided before the first.
//  2. Each write takes a stamp of its own, so a transaction spans some microseconds. No deadline may fall within that
//     span: the transaction waits for one that would, and one that it sets is put off.
//  3. A repeat is recognized before the watches are compared, since the first attempt has changed the key. An abort
//     is a result like any other, so no attempt with that id runs afterwards.
//  4. An aborted transaction writes nothing. In particular it does not destroy an expired key.
//  5. A step that fails undoes nothing and stops no other, as in Redis.

var (
	replyAborted    = []byte("*-1\r\n")
	replyStepWaited = []byte("-ERR this command was not run, since its key's deadline could not be settled\r\n")

	replyKeysTooLarge = []byte("-ERR this transaction's keys hold more than 16 MiB together, so it did nothing; use fewer or smaller keys\r\n")
)

// Read answers a strong read, given the view with which its offer was made. Now is as in evaluate.ReadAt.
func (m *Machine) Read(now hlc.Timestamp, c *command.Command, view RegionView) []byte {
	shown := shownKeys{first: view.Shown, others: view.OthersShown}
	read := func(record *table.Record, step *command.Command) []byte {
		if step.Operation != command.GetWatch {
			return m.readPlain(now, record, step)
		}
		state := m.watchState(record, RegionView{Settled: view.Settled, Shown: shown.of(step.Key)})
		return resp.AppendBulk(nil, state.Text())
	}
	if c.Operation != command.ReadTransaction {
		return read(m.table.Record(c.Key), c)
	}
	if c.HasScript() {
		return m.runUnlogged(now, c.Steps())
	}
	if refusal := evaluate.RefuseWatches(m.table.Record, c.Watches()); refusal != nil {
		return refusal
	}
	if !m.unchanged(m.table.Record, c, shown, 0, map[string]summary{}) {
		return replyAborted
	}
	m.table.BeginTally(&m.tally)
	defer m.table.EndTally()
	work := evaluate.Work{Tally: &m.tally, RecordOf: m.table.Record, Run: read}
	return work.ReadSteps(c.Steps())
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
	inHand  *hand
	keys    [][]byte
	// members has the same keys, with their present sizes.
	members []ties.Member
	token   hlc.Vector
	// end is later than all of its stamps.
	end hlc.Timestamp
	// backdated is the last stamp taken, if the writes are stamped as of the offer, or else zero.
	backdated hlc.Timestamp
}

// transact returns nil if the transaction has done nothing and must be sent again. The outcome then says why.
// The clock must be at a stamp that nothing has used.
func (m *Machine) transact(inHand *hand, c *command.Command, token hlc.Vector, shown shownKeys, heard evaluate.Heard) []byte {
	steps := c.Steps()
	if m.scriptDebt.holdsBack() && c.HasScript() && command.MayWrite(steps) {
		m.outcome.Deferred = true
		return nil
	}
	t := transaction{machine: m, inHand: inHand, keys: c.KeysOf(steps), token: token}
	t.end = m.clock + t.span(c, steps)
	timeless := true
	for _, key := range t.keys {
		record := inHand.turnTo(key)
		m.outcome.Awaited = max(m.outcome.Awaited, evaluate.Premature(record, command.Lifetime{}, t.end, m.reading.Earliest))
		m.outcome.Awaited = max(m.outcome.Awaited, evaluate.Doubtful(record, m.reading, m.version))
		timeless = timeless && !record.HasHadDeadline()
		t.members = append(t.members, memberOf(key, record))
	}
	if m.version >= version.Sixth {
		m.outcome.Awaited = max(m.outcome.Awaited, t.awaitedByLifetimes(steps))
	}
	if m.outcome.Awaited != 0 {
		m.outcome.Deferred = true
		return nil
	}
	if m.version >= version.Sixth {
		if refusal := evaluate.RefuseWatches(inHand.turnTo, c.Watches()); refusal != nil {
			return refusal
		}
	}
	watched := map[string]summary{}
	if !m.unchanged(inHand.turnTo, c, shown, m.clock, watched) {
		return replyAborted
	}
	if refusal := evaluate.RefuseSteps(inHand.turnTo, steps, m.version); refusal != nil {
		return refusal
	}
	if len(t.keys) > 1 {
		if ties.TooLarge(t.members) {
			return t.refuseTie()
		}
		if m.outcome.Entangled = !m.ties.Admits(t.members); m.outcome.Entangled {
			return nil
		}
	}
	if !timeless && !t.settleDeadlines(steps[0], heard) {
		return nil
	}
	if m.outcome.Deferred = !t.backdate(c, steps, watched, shown.closed); m.outcome.Deferred {
		return nil
	}
	journaled := m.journal.Last()
	reply := t.runSteps(c, steps)
	inHand.record.Handle(len(reply))
	if len(t.keys) > 1 && m.journal.Last() > journaled {
		m.ties.Tie(m.clock, t.members)
	}
	return reply
}

// stampsPerCommand is more than a write takes together with all that evaluate.Writer.BeforeWrite puts before it.
const stampsPerCommand = 8

// span returns how many stamps the transaction may take. It waits for any deadline among them, so from version.Sixth
// they are as few as can be: keys that expire in turn would otherwise leave it no gap to run in.
func (t *transaction) span(c *command.Command, steps []command.Step) hlc.Timestamp {
	if t.machine.version < version.Sixth {
		commands := commandsIn(steps)
		if c.HasScript() {
			commands += command.MaxSteps
		}
		return hlc.Timestamp(stampsPerCommand * (len(t.keys) + commands))
	}
	const stampsPerMark = 1
	stamps := stampsPerCommand + MostWrites(c, steps) // once its key has been settled, a write takes one
	for _, key := range t.keys {
		if record := t.inHand.turnTo(key); record.Leased() {
			stamps += stampsPerMark
		} else if record.HasHadDeadline() {
			stamps += stampsPerCommand
		}
	}
	return hlc.Timestamp(stamps)
}

// MostWrites bounds the writes of a transaction's steps. Scripts share the limit on commands with the other steps.
func MostWrites(c *command.Command, steps []command.Step) int {
	if c.HasScript() && command.MayWrite(steps) {
		return evaluate.MostCommands(steps)
	}
	return commandsIn(steps)
}

func commandsIn(steps []command.Step) (commands int) {
	for _, step := range steps {
		commands += len(step.Commands)
	}
	return commands
}

// refuseTie answers a transaction whose keys are too large to tie. If only their tombstones make them so, that passes by itself.
func (t *transaction) refuseTie() []byte {
	live := make([]ties.Member, len(t.keys))
	for index, key := range t.keys {
		live[index] = ties.Member{Name: key, Bytes: t.inHand.turnTo(key).Size()}
	}
	if ties.TooLarge(live) {
		return replyKeysTooLarge
	}
	t.machine.outcome.Crowded = true
	return nil
}

func (t *transaction) noteSize(key []byte, record *table.Record) {
	index := slices.IndexFunc(t.keys, func(named []byte) bool { return bytes.Equal(named, key) })
	t.members[index] = memberOf(key, record)
}

// settleDeadlines is settleDeadline for every key, before the first step.
func (t *transaction) settleDeadlines(first command.Step, heard evaluate.Heard) (settled bool) {
	if checks := t.machine.version >= version.Sixth; !checks {
		heard = evaluate.CaughtUp // and its coordinator holds it back instead
	}
	for index, key := range t.keys {
		opening := &command.Command{Operation: command.Persist, Key: key}
		if index == 0 {
			opening = t.opening(first)
		}
		record := t.inHand.turnTo(key)
		if !t.machine.settleDeadline(record, opening, heard) {
			return false
		}
		t.members[index] = memberOf(key, record)
	}
	return true
}

// opening returns the write for which the first key is settled if it has expired, before any step.
func (t *transaction) opening(first command.Step) *command.Command {
	if first.Script != nil || len(first.Commands) == 0 || !first.Commands[0].Operation.Writes() {
		return &command.Command{Operation: command.Persist, Key: t.keys[0]}
	}
	opening := first.Commands[0]
	opening.Lifetime = t.lifetime(opening.Lifetime)
	return &opening
}

// awaitedByLifetimes returns the time to wait for if the stamps are so far ahead that some step's TTL would end before them.
// It would otherwise be put off to the end of the transaction. It is zero if there is no such step.
func (t *transaction) awaitedByLifetimes(steps []command.Step) (awaited hlc.Timestamp) {
	m := t.machine
	for _, step := range steps {
		for index := range step.Commands {
			asked := step.Commands[index].Lifetime
			given := evaluate.Timed(asked, m.reading, m.clock, m.version)
			if asked.Kind == command.Relative && given.Kind == command.Absolute && given.End(0) <= m.clock {
				awaited = max(awaited, m.clock-asked.End(0))
			}
		}
	}
	return awaited
}

// lifetime returns that for a write at the present stamp. Its deadline has either surely come, or is after the end.
func (t *transaction) lifetime(asked command.Lifetime) command.Lifetime {
	m := t.machine
	given := evaluate.Timed(asked, m.reading, m.clock, m.version)
	deadline := given.End(m.clock)
	if given.Ends() && given.Milliseconds > 0 && m.reading.Earliest < deadline && deadline <= t.end {
		given.Milliseconds += int64(t.end-deadline)/1000 + 1
	}
	return given
}

func (t *transaction) run(record *table.Record, c *command.Command) []byte {
	m := t.machine
	if !c.Operation.Writes() {
		return m.readPlain(max(m.clock, m.reading.Latest), record, c)
	}
	m.clock++
	c.Lifetime = t.lifetime(c.Lifetime)
	// No deadline falls within the transaction, so this cannot fail. If it did, to stop the process would stop the shard.
	if !m.settleDeadline(record, c, evaluate.CaughtUp) {
		m.outcome = Outcome{}
		return replyStepWaited
	}
	reply := m.write(record, c, t.stamp(c), t.token)
	m.tapChanges(record)
	t.noteSize(c.Key, record)
	return reply
}
