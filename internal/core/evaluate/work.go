package evaluate

import (
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/storage/table"
)

// Work runs the commands of one transaction, and counts what each really goes through. That is the string that its
// key shows, the elements that it names, and the shown rows that it scans. Its user can see all of those.
type Work struct {
	// Tally is the one in which the keys' table is counting.
	Tally    *table.Tally
	RecordOf Records
	// Run evaluates a command on its key's record, and merges what it writes.
	Run func(*table.Record, *command.Command) []byte

	done int
}

// run counts no row for more than one pass, since how many a command makes is none of its user's business.
func (w *Work) run(c *command.Command) []byte {
	record := w.RecordOf(c.Key)
	w.done += record.ShownValue().Size()
	whole, scanned, fetched := record.WorkToScan(), w.Tally.Scanned, w.Tally.Fetched
	reply := w.Run(record, c)
	w.done += min(w.Tally.Scanned-scanned, whole) + w.Tally.Fetched - fetched
	return reply
}

// mostPassed bounds the rows that a transaction of reads may look at, since many keys may each have tombstones.
const mostPassed = 2 * mostTransactionWork

// refuseWork returns the reply for too much reading, or nil. If only tombstones make it so, that passes by itself.
func refuseWork(shown, passed int) []byte {
	switch {
	case shown > mostTransactionWork:
		return replyTooCostly
	case passed > mostPassed:
		return replyCrowded
	}
	return nil
}

// ReadSteps returns the reply of a transaction that only reads. That needs no forecast, since it can stop at any step.
func (w *Work) ReadSteps(steps []command.Step) []byte {
	reply := runSteps(steps, func(c *command.Command) []byte {
		if refusal := refuseWork(w.done, w.Tally.Passed); refusal != nil {
			return refusal
		}
		return w.run(c)
	})
	if refusal := refuseWork(w.done, w.Tally.Passed); refusal != nil {
		return refusal
	}
	return reply
}
