package evaluate

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/table"
)

var (
	replyTooWide    = errorReply(command.Invalid, "concurrent writes have made this key too large to clear at once; remove some of its fields first")
	replyNotInteger = errorReply(command.Invalid, "value is not an integer or out of range")
	replyNotCount   = errorReply(command.Invalid, "hash value is not an integer")
	replyOverflow   = errorReply(command.Invalid, "increment or decrement would overflow")
)

// Writer gathers the cells of one write at a time.
type Writer struct {
	record *table.Record
	by     cell.Author
	parts  []cell.Part
}

// Write evaluates a command that writes. It returns the cells to merge into the record,
// none if a condition failed or the reply is a RESP error. The next Write reuses their list.
func (w *Writer) Write(record *table.Record, c *command.Command, by cell.Author) (parts []cell.Part, reply []byte) {
	current := kindOf(record)
	if !current.suits(c.Operation) {
		return nil, replyWrongType
	}
	const mostReused = 64
	if clear(w.parts); cap(w.parts) > mostReused {
		w.parts = nil
	}
	w.record, w.by, w.parts = record, by, w.parts[:0]
	switch c.Operation {
	case command.Set:
		reply = w.setIf(true, c.Arguments[0])
	case command.SetIfAbsent:
		reply = w.setIf(current == missing, c.Arguments[0])
	case command.SetIfPresent:
		reply = w.setIf(current != missing, c.Arguments[0])
	case command.SetIfEqual:
		reply = w.setIf(w.holds(c.Arguments[1]), c.Arguments[0])
	case command.Delete:
		w.delete()
		reply = booleanReply(current != missing)
	case command.DeleteIfEqual:
		matches := w.holds(c.Arguments[0])
		if reply = booleanReply(matches); matches {
			w.delete()
		}
	case command.Increment:
		reply = w.increment("", c.Number, replyNotInteger)
	case command.IncrementBounded:
		reply = w.incrementBounded(c)
	case command.HashSet:
		reply = w.setFields(c)
	case command.HashDelete:
		reply = w.deleteFields(c)
	case command.HashIncrement:
		reply = w.incrementField(c)
	case command.ThreadAdd:
		reply = w.addEntry(c)
	case command.Import:
		reply = w.importCells(c)
	default:
		panic("evaluate: Write was given a read")
	}
	if table.SizeOf(w.parts...) > command.MaxDeltaBytes {
		return nil, replyTooWide
	}
	return w.parts, reply
}

func (w *Writer) put(name string, written cell.Cell) {
	w.parts = append(w.parts, cell.Part{Name: name, Cell: written})
}

// keepOnly retracts whatever the key holds that is not of one kind.
func (w *Writer) keepOnly(kept kind) {
	retract := func(part cell.Part) { w.put(part.Name, part.Cell.Retract()) }
	if plain := w.record.Cell(""); kept != value && plain.Live() {
		retract(cell.Part{Cell: plain})
	}
	if kept != cart && w.record.LiveFields() > 0 {
		scanLive(w.record, table.Fields, retract)
	}
	if kept != thread && w.record.LiveEntries() > 0 {
		scanLive(w.record, table.Entries, retract)
	}
}

func (w *Writer) holds(expected []byte) bool {
	plain := w.record.Cell("")
	return plain.Live() && bytes.Equal(plain.Value(), expected)
}

func (w *Writer) setIf(condition bool, content []byte) []byte {
	if !condition {
		return replyNil
	}
	w.keepOnly(value)
	w.put("", w.record.Cell("").Set(w.by, content))
	return replyOK
}

// delete leaves a tombstone even on a missing key, to beat an earlier SET that is still on its way.
func (w *Writer) delete() {
	w.keepOnly(value)
	w.put("", w.record.Cell("").Delete(w.by))
}

func add(count, change int64) (sum int64, ok bool) {
	sum = count + change
	return sum, sum >= count == (change >= 0)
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

// namedField is a cell's name, and its place among a command's arguments.
type namedField struct {
	name  string
	index int
}

// fieldsNamed returns the fields that every step-th argument names, and readies the record for them. Of one that is named twice
// the last counts. They are in the table's order, so every region finds, merges and at last collects them as neighbours.
func (w *Writer) fieldsNamed(c *command.Command, step int) []namedField {
	fields := make([]namedField, 0, len(c.Arguments)/step)
	for index := 0; index < len(c.Arguments); index += step {
		fields = append(fields, namedField{fieldName(c.Arguments[index]), index})
	}
	slices.SortFunc(fields, func(a, b namedField) int { return cmp.Or(strings.Compare(a.name, b.name), b.index-a.index) })
	fields = slices.CompactFunc(fields, func(a, b namedField) bool { return a.name == b.name })
	w.record.LookAhead(len(fields), func(index int) string { return fields[index].name })
	w.parts = slices.Grow(w.parts, len(fields))
	return fields
}

func (w *Writer) setFields(c *command.Command) []byte {
	added := 0
	for _, field := range w.fieldsNamed(c, 2) {
		old := w.record.Cell(field.name)
		if !old.Live() {
			added++
		}
		w.put(field.name, old.Set(w.by, c.Arguments[field.index+1]))
	}
	return w.admit(cart, integerReply(added))
}

// deleteFields leaves tombstones for missing fields too, as delete does, while there is room.
func (w *Writer) deleteFields(c *command.Command) []byte {
	w.keepOnly(cart)
	removed, roomy := 0, w.hasRoomForTombstones(c)
	for _, field := range w.fieldsNamed(c, 1) {
		old := w.record.Cell(field.name)
		if old.Live() {
			removed++
		}
		if old.Live() || roomy {
			w.put(field.name, old.Delete(w.by))
		}
	}
	return integerReply(removed)
}

func (w *Writer) incrementField(c *command.Command) []byte {
	reply := w.increment(fieldName(c.Arguments[0]), c.Number, replyNotCount)
	if len(w.parts) == 0 {
		return reply
	}
	return w.admit(cart, reply)
}

// addEntry derives the id from the write's timestamp and origin, which makes
// it unique across regions and later than every entry that the writer has seen.
func (w *Writer) addEntry(c *command.Command) []byte {
	const origins = uint64(cell.Strong) + 1
	microseconds := uint64(w.by.Stamp)
	name := entryName(command.EntryID{
		Milliseconds: microseconds / 1000,
		Sequence:     microseconds%1000*origins + uint64(w.by.Origin),
	})
	body := wire.Writer{Bytes: make([]byte, 0, c.Size())}
	body.Count(len(c.Arguments))
	for _, argument := range c.Arguments {
		body.Blob(argument)
	}
	w.put(name, cell.Cell{}.Set(w.by, body.Bytes))
	return w.admit(thread, appendEntryID(make([]byte, 0, 32), name))
}
