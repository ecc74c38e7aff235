package agreed

import (
	"time"

	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/core/script"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
)

// Every script that names a key runs in the log, even one that only reads. An entry begins nothing more once it has done its share of work,
// which is what keeps a burst of slow scripts from holding up a lane.

// runSteps gives the scripts a time and a seed that come from the entry, and so are the same on every replica.
func (t *transaction) runSteps(c *command.Command, steps []command.Step) []byte {
	m := t.machine
	now := m.reading.Latest
	if now == 0 {
		now = m.clock
	}
	running := evaluate.Transaction{
		Work:     evaluate.Work{Tally: &m.tally, RecordOf: t.inHand.turnTo, Run: t.run},
		Compiled: &m.compiled, Version: m.version, Date: scriptDate(now.Add(-m.reading.Lead), m.nextDate), Seed: seedAt(m.clock),
	}
	m.table.BeginTally(&m.tally)
	m.writer.Scripted = m.version >= version.Sixth && c.HasScript()
	reply := running.RunSteps(steps)
	m.writer.Scripted = false
	m.table.EndTally()
	if m.version >= version.Sixth {
		m.scriptDebt.add(running.Written(), c.Size(), running.Scripts())
		m.nextDate = running.Date
	}
	t.inHand.record.Handle(running.Meter().Effort())
	m.outcome.ScriptsCost = max(running.Meter().Took(), evaluate.PassedCost(&m.tally))
	return reply
}

// mostDateLead is how far TIME may be ahead of the clocks in order to keep rising. After a longer step back it follows them,
// since to stand still for hours would stop every window that a script measures.
const mostDateLead = time.Second

// scriptDate returns what TIME gives to a script, given the least that is later than the last script's.
func scriptDate(now, next hlc.Timestamp) hlc.Timestamp {
	if next > now.Add(mostDateLead) {
		return now
	}
	return max(now, next)
}

func seedAt(stamp hlc.Timestamp) uint64 { return uint64(stamp) * 0x9e3779b97f4a7c15 >> 32 }

// unloggedScripts is for those that name no key, which one replica runs as reads. None of it is part of the state.
type unloggedScripts struct {
	compiled script.Cache
	// seededAt grows with each run, so that no two draw the same numbers.
	seededAt hlc.Timestamp
	nextDate hlc.Timestamp
	unpaid   time.Duration
}

func (m *Machine) runUnlogged(now hlc.Timestamp, steps []command.Step) []byte {
	u := &m.unlogged
	u.seededAt = max(u.seededAt+1, now)
	u.compiled.BeginEntry()
	date := scriptDate(now.Add(-m.reading.Lead), u.nextDate)
	running := evaluate.Transaction{Compiled: &u.compiled, Version: version.Newest, Date: date, Seed: seedAt(u.seededAt)}
	reply := running.RunSteps(steps)
	u.nextDate = running.Date
	u.unpaid += running.Meter().Took()
	return reply
}

// TakeUnloggedCost returns about how long the scripts that Read has run have taken, since it was last called.
func (m *Machine) TakeUnloggedCost() (cost time.Duration) {
	cost, m.unlogged.unpaid = m.unlogged.unpaid, 0
	return cost
}

// ScriptsCost estimates a command's scripts by their last runs. None is negligible, so each has a ration to pay for what it turns out to cost.
func (m *Machine) ScriptsCost(c *command.Command) (cost time.Duration) {
	if !c.HasScript() {
		return 0
	}
	for _, step := range c.Steps() {
		if step.Script != nil {
			cost += max(evaluate.Negligible, m.compiled.Took(step.Script.Source), m.unlogged.compiled.Took(step.Script.Source))
		}
	}
	return cost
}
