package evaluate

import (
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/keytype"
	"github.com/quayside/tidemark/internal/storage/table"
)

// elementWork is also more than a write adds to the size of an element.
const elementWork = table.ElementWork

// forecast is the most that a transaction's steps could do to a key. A short reply says nothing of that, since a step
// may go through megabytes and then fail. It serves only to refuse writes before the first: what steps do is counted (work.go).
type forecast struct {
	// work is what they go through, counted as a table.Tally is. It is exact only up to mostTransactionWork.
	work int
	// added counts new elements, tombstones included.
	added, addedBytes int

	record *table.Record
	passes passRule
	// These have the largest size that the key's value, and each field that a step has written, may have by now.
	valueBytes int
	fieldBytes map[string]int
}

// passRule returns the most work that a command could spend on elements that it does not name, and whether there may be any.
type passRule func(f *forecast, c *command.Command) (work int, passes bool)

func forecastOf(record *table.Record, key []byte, steps []command.Step, passes passRule) forecast {
	f := forecast{record: record, passes: passes, valueBytes: new(record.Cell("")).Size(), fieldBytes: map[string]int{}}
	for c := range commandsOn(key, steps) {
		f.addWork(c)
		f.addWritten(c)
	}
	return f
}

// MostWork returns the forecast for all the keys of some steps.
func MostWork(recordOf Records, steps []command.Step) (work int) {
	for _, key := range command.KeysNamed(steps) {
		work += forecastOf(recordOf(key), key, steps, shownPass).work
	}
	return work
}

// addWork leaves out the members of sets, whose bytes are in the command, and the entries that XDEL reads only once.
func (f *forecast) addWork(c *command.Command) {
	f.work += f.valueBytes
	if work, passes := f.passes(f, c); passes {
		f.work += work
		return
	}
	if c.Operation.KeyType() != keytype.Hash {
		return
	}
	stride := 1
	if writesFields(c.Operation) {
		stride = 2
	}
	for index := 0; index < len(c.Arguments) && f.work <= mostTransactionWork; index += stride {
		field := c.Arguments[index]
		f.work += max(new(f.record.Cell(fieldName(field))).Size(), f.fieldBytes[string(field)])
	}
}

func (f *forecast) addWritten(c *command.Command) {
	if elements := mostAdded(c); elements > 0 {
		f.added += elements
		f.addedBytes += elementWork*elements + c.Size()
	}
	switch {
	case writesFields(c.Operation):
		for index := 0; index < len(c.Arguments); index += 2 {
			field := string(c.Arguments[index])
			f.fieldBytes[field] = max(f.fieldBytes[field], len(c.Arguments[index+1]))
		}
	case c.Operation.Writes() && c.Operation.KeyType() == keytype.Value && len(c.Arguments) > 0:
		f.valueBytes = max(f.valueBytes, len(c.Arguments[0]))
	}
}

func writesFields(operation command.Operation) bool {
	return operation == command.HashSet || operation == command.HashSetNew
}

// mostAdded returns how many elements a command could add to its key, tombstones included.
func mostAdded(c *command.Command) int {
	meaning, keyType := &writes[c.Operation], c.Operation.KeyType()
	switch {
	case !c.Operation.Writes(), keyType == keytype.None, keyType == keytype.Value:
		return 0
	case meaning.cells == nil:
		return 1
	}
	return min(meaning.cells(c), len(c.Arguments))
}

// shownPass is the passRule from version.Sixth on. It leaves out tombstones and hidden elements, as a table.Tally does.
func shownPass(f *forecast, c *command.Command) (work int, passes bool) {
	whole := f.record.WorkToScan() + f.addedBytes
	switch c.Operation {
	case command.ScriptReads, command.ScriptWrites: // which are never run
		return 0, false
	case command.SortedPop, command.RangeByRank, command.RangeByScore:
		const mostMemberWork = 2*elementWork + command.MaxKeyBytes
		return min(whole, mostWalked(c)*mostMemberWork), true
	}
	return whole, mayVisitAll(c.Operation)
}

// mostWalked returns a bound on the members that a range or a pop goes through, whatever the size of its key.
func mostWalked(c *command.Command) int {
	const unbounded = 1 << 24
	selection := c.Selection()
	switch {
	case c.Operation != command.RangeByRank:
		return min(max(selection.Offset, 0), unbounded) + min(max(selection.Count, 0), unbounded)
	case c.Upper >= 0:
		return int(min(c.Upper, unbounded)) + 1
	case c.Lower < 0:
		return int(-max(c.Lower, -unbounded))
	}
	return unbounded
}

// inParts reports whether only a key's elements can say when it expires. See endsOf.
func inParts(record *table.Record) bool {
	plain := record.Cell("")
	return plain.Leased() && record.LiveElements() > 0 && !plain.Ends(record.Found().Unleased).Settled
}

// mayVisitAll reports whether an operation could go through elements that it does not name.
func mayVisitAll(operation command.Operation) bool {
	switch operation {
	case command.Exists, command.Type, command.TimeToLive, command.Get, command.ValueLength, command.ValueRange,
		command.HashGet, command.HashGetMany, command.HashExists, command.HashLength,
		command.HashSet, command.HashSetNew, command.HashDelete, command.HashIncrement,
		command.MemberAdd, command.MemberRemove, command.MemberExists, command.MemberCount,
		command.SortedAdd, command.SortedIncrement, command.SortedRemove, command.SortedScore, command.SortedCount,
		command.SortedAddIf, command.SortedChange,
		command.RedisStreamAdd, command.RedisStreamDelete, command.RedisStreamLength, command.Reserved:
		return false
	}
	return true
}
