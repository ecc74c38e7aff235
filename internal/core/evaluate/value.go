package evaluate

import (
	"bytes"
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/keytype"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/storage/table"
)

// This file has the operations on values and counts, which are in a key's cell with no name.

var valueReads = meanings[read]{
	command.Get:         {answer: readValue, estimate: valueCost},
	command.ValueLength: {answer: readValueLength},
}

var valueWrites = meanings[write]{
	command.Set:              {apply: (*Writer).set, held: clearingCost},
	command.SetIfAbsent:      {apply: (*Writer).setIfAbsent},
	command.SetIfPresent:     {apply: (*Writer).setIfPresent, held: clearingCost},
	command.SetIfEqual:       {apply: (*Writer).setIfEqual},
	command.DeleteIfEqual:    {apply: (*Writer).deleteIfEqual},
	command.Increment:        {apply: (*Writer).incrementValue},
	command.IncrementBounded: {apply: (*Writer).incrementBounded},
}

var (
	replyNotInteger = errorReply(command.Invalid, "value is not an integer or out of range")
	replyOverflow   = errorReply(command.Invalid, "increment or decrement would overflow")
)

func readValue(buffer []byte, record *table.Record, _ *command.Command) []byte {
	found := record.Cell("")
	return appendCell(slices.Grow(buffer, found.Size()+bulkFraming), found)
}

func readValueLength(_ []byte, record *table.Record, _ *command.Command) []byte {
	found := record.Cell("")
	if !found.Live() {
		return integerReply(0)
	}
	return integerReply(len(found.Value()))
}

func valueCost(record *table.Record, _ *command.Command) time.Duration {
	return times(record.Size()-record.LiveBytes(), readByte)
}

func (w *Writer) set(c *command.Command) []byte { return w.setIf(true, c.Arguments[0]) }

func (w *Writer) setIfAbsent(c *command.Command) []byte {
	return w.setIf(!exists(w.record), c.Arguments[0])
}

func (w *Writer) setIfPresent(c *command.Command) []byte {
	return w.setIf(exists(w.record), c.Arguments[0])
}

func (w *Writer) setIfEqual(c *command.Command) []byte {
	return w.setIf(w.holds(c.Arguments[1]), c.Arguments[0])
}

func (w *Writer) setIf(condition bool, content []byte) []byte {
	if !condition {
		return replyNil
	}
	w.keepOnly(keytype.Value)
	w.put("", w.record.Cell("").Set(w.by, content))
	return replyOK
}

func (w *Writer) holds(expected []byte) bool {
	plain := w.record.Cell("")
	return plain.Live() && bytes.Equal(plain.Value(), expected)
}

func (w *Writer) deleteIfEqual(c *command.Command) []byte {
	matches := w.holds(c.Arguments[0])
	if matches {
		w.delete()
	}
	return booleanReply(matches)
}

func (w *Writer) incrementValue(c *command.Command) []byte {
	return w.increment("", c.Number, replyNotInteger)
}

func (w *Writer) increment(name string, change int64, notInteger []byte) []byte {
	old := w.record.Cell(name)
	count, isInteger := old.Integer()
	if !isInteger {
		return notInteger
	}
	sum, ok := add(count, change)
	if !ok {
		return replyOverflow
	}
	w.put(name, old.Add(w.by, change))
	return integerReply(sum)
}

func (w *Writer) incrementBounded(c *command.Command) []byte {
	old := w.record.Cell("")
	count, isInteger := old.Integer()
	if !isInteger {
		return replyNotInteger
	}
	change := int64(0)
	sum, ok := add(count, c.Number)
	switch {
	case ok && c.Lower <= sum && sum <= c.Upper:
		count, change = sum, c.Number
		w.put("", old.Add(w.by, change))
	case !ok && !c.Bounded():
		return replyOverflow
	}
	return resp.AppendInteger(resp.AppendInteger(resp.AppendArray(make([]byte, 0, 32), 2), count), change)
}

func add(count, change int64) (sum int64, ok bool) {
	sum = count + change
	return sum, sum >= count == (change >= 0)
}
