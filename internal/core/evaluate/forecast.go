package evaluate

import (
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/keytype"
	"github.com/quayside/tidemark/internal/storage/table"
)

// elementWork is what an element counts for beyond its bytes, and is more than a write adds to the size of one.
const elementWork = 160

// forecast is the most that a transaction's steps could do to a key. A short reply says nothing of that, since a step
// may go through megabytes and then fail.
type forecast struct {
	// work is what they go through, counted as table.Effort is. It is exact only up to mostTransactionWork.
	work int
	// added counts new elements, tombstones included.
	added, addedBytes int

	record *table.Record
	// These have the largest size that the key's value, and each field that a step has written, may have by now.
	valueBytes int
	fieldBytes map[string]int
}

func forecastOf(record *table.Record, key []byte, steps []command.Step) forecast {
	f := forecast{record: record, valueBytes: new(record.Cell("")).Size(), fieldBytes: map[string]int{}}
	for c := range commandsOn(key, steps) {
		f.addWork(c)
		f.addWritten(c)
	}
	return f
}

// addWork leaves out the members of sets, whose bytes are in the command, and the entries that XDEL reads only once.
func (f *forecast) addWork(c *command.Command) {
	f.work += f.valueBytes
	if mayVisitAll(c.Operation) {
		held := extentOf(f.record)
		f.work += elementWork*held.kept + held.keptBytes + f.addedBytes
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
