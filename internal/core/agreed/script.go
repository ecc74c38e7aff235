package agreed

import (
	"time"

	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// Every script runs in the log, even one that only reads. An entry begins nothing more once it has done its share of work,
// which is what keeps a burst of slow scripts from holding up a lane.

// scriptStamps is what a transaction's span must allow for its scripts, which may run any commands.
const scriptStamps = stampsPerCommand * hlc.Timestamp(command.MaxSteps)

// runWithScripts gives them a time and a seed that come from the entry, and so are the same on every replica.
func (t *transaction) runWithScripts(steps []command.Step) []byte {
	m := t.machine
	now := m.reading.Latest
	if now == 0 {
		now = m.clock
	}
	scripts := evaluate.Scripts{
		Compiled: &m.compiled, Version: m.version, Date: now.Add(-m.reading.Lead), Seed: uint64(m.clock) * 0x9e3779b97f4a7c15 >> 32,
		RecordOf: t.inHand.turnTo, Run: t.run,
	}
	reply := scripts.RunSteps(steps)
	t.inHand.record.Handle(scripts.Meter().Effort())
	m.outcome.ScriptsCost = scripts.Meter().Took()
	return reply
}

// ScriptsCost estimates a command's scripts by their last runs. None is negligible, so each has a ration to pay for what it turns out to cost.
func (m *Machine) ScriptsCost(c *command.Command) (cost time.Duration) {
	if !c.HasScript() {
		return 0
	}
	for _, step := range c.Steps() {
		if step.Script != nil {
			cost += max(evaluate.Negligible, m.compiled.Took(step.Script.Source))
		}
	}
	return cost
}
