package evaluate

import "github.com/quayside/tidemark/internal/model/command"

// This file has what a transaction does in a log before version.Sixth, which must replay as it first ran.

// keptPass is the passRule. It counts tombstones, and takes every range and pop to go through the whole key.
func keptPass(f *forecast, c *command.Command) (work int, passes bool) {
	held := extentOf(f.record)
	return elementWork*held.kept + held.keptBytes + f.addedBytes, mayVisitAll(c.Operation)
}

// appendStepInFifth admits a step key by key, and takes no notice of an error within MSETNX.
func (t *Transaction) appendStepInFifth(reply []byte, step *command.Step, scripted bool) []byte {
	if !scripted {
		return appendStep(reply, step, t.run)
	}
	return appendStep(reply, step, func(c *command.Command) []byte {
		own := replyPastLimits
		if t.admitsInFifth([]command.Command{*c}) {
			own = t.runAdmitted(c)
		}
		if isError(own) && step.Shape == command.IfNoneExist {
			return replyOK
		}
		return own
	})
}

// admitsInFifth goes by forecasts alone.
func (t *Transaction) admitsInFifth(commands []command.Command) bool {
	t.commands += len(commands)
	within := func() bool {
		return !t.begun || (t.commands <= command.MaxSteps && t.foreseen <= mostTransactionWork && t.addedBytes <= command.MaxKeptBytes)
	}
	for index := 0; index < len(commands) && within(); index++ {
		c := &commands[index]
		f := forecastOf(t.RecordOf(c.Key), c.Key, []command.Step{{Commands: commands[index : index+1]}}, keptPass)
		t.foreseen += f.work
		if c.Operation.Writes() {
			t.addedBytes += max(f.addedBytes, c.Size())
		}
	}
	return within()
}
