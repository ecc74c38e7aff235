// Package evaluate owns what commands mean. Given a key's state it gives a
// command's Redis reply and, for a write, the cells to merge.
//
// All three levels use it, on different copies of the key, so they cannot
// disagree about a command. It changes nothing itself.
package evaluate

import (
	"encoding/binary"
	"slices"
	"strconv"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/table"
)

// kind is a key's type as clients see it.
type kind uint8

const (
	missing kind = iota
	value
	cart
	thread
)

// kindOf settles concurrent writes of different types: a thread hides a cart,
// and a cart hides a value. The next write clears what is hidden.
func kindOf(record *table.Record) kind {
	switch {
	case record.LiveEntries() > 0:
		return thread
	case record.LiveFields() > 0:
		return cart
	case record.Cell("").Live():
		return value
	}
	return missing
}

// TypeName returns what Redis calls the key's type.
func TypeName(record *table.Record) string {
	return [...]string{"none", "string", "hash", "stream"}[kindOf(record)]
}

// suits reports whether an operation may act on a key of this kind.
func (k kind) suits(operation command.Operation) bool {
	switch operation {
	case command.Get, command.Increment, command.IncrementBounded, command.SetIfEqual, command.DeleteIfEqual:
		return k == missing || k == value
	case command.HashGet, command.HashGetMany, command.HashGetAll, command.HashLength,
		command.HashSet, command.HashDelete, command.HashIncrement:
		return k == missing || k == cart
	case command.ThreadRange, command.ThreadRevRange, command.ThreadLength, command.ThreadAdd:
		return k == missing || k == thread
	}
	return true
}

var (
	replyOK        = resp.AppendSimple(nil, "OK")
	replyNil       = resp.AppendNil(nil)
	replyWrongType = errorReply(command.WrongType, "Operation against a key holding the wrong kind of value")
)

func errorReply(class command.Class, message string) []byte {
	return []byte("-" + string(class) + " " + message + "\r\n")
}

func integerReply[Number int | int64](number Number) []byte {
	return resp.AppendInteger(make([]byte, 0, 16), int64(number))
}

func booleanReply(truth bool) []byte {
	if truth {
		return integerReply(1)
	}
	return integerReply(0)
}

// Read answers a command that does not write, using buffer if it is large enough.
// The reply may be a RESP error.
func Read(buffer []byte, record *table.Record, c *command.Command) []byte {
	current := kindOf(record)
	if !current.suits(c.Operation) {
		return replyWrongType
	}
	switch c.Operation {
	case command.Get:
		found := record.Cell("")
		return appendCell(slices.Grow(buffer, found.Size()+bulkFraming), found)
	case command.Exists:
		return booleanReply(current != missing)
	case command.Type:
		return resp.AppendSimple(nil, TypeName(record))
	case command.HashGet:
		return appendCell(buffer, record.Cell(fieldName(c.Arguments[0])))
	case command.HashGetMany:
		return readFields(record, c.Arguments)
	case command.HashGetAll:
		return readCart(buffer, record)
	case command.HashLength:
		return integerReply(record.LiveFields())
	case command.ThreadRange:
		return readThread(buffer, record, c, disk.Ascending)
	case command.ThreadRevRange:
		return readThread(buffer, record, c, disk.Descending)
	case command.ThreadLength:
		return integerReply(record.LiveEntries())
	}
	panic("evaluate: Read was given a write")
}

// bulkFraming is room for the bytes that RESP puts around a value.
const bulkFraming = 16

func appendCell(reply []byte, found cell.Cell) []byte {
	if !found.Live() {
		return resp.AppendNil(reply)
	}
	return resp.AppendBulk(reply, found.Value())
}

func fieldName(field []byte) string { return table.Fields + string(field) }

// scanLive visits a collection's elements that are not tombstones.
func scanLive(record *table.Record, collection string, visit func(cell.Part)) {
	record.Scan(collection, string(collection[0]+1), disk.Ascending, func(part cell.Part) bool {
		if part.Cell.Live() {
			visit(part)
		}
		return true
	})
}

func readFields(record *table.Record, fields [][]byte) []byte {
	reply := resp.AppendArray(nil, len(fields))
	record.LookAhead(len(fields), func(index int) string { return fieldName(fields[index]) })
	for _, field := range fields {
		// Naming one large field many times must not exhaust memory.
		if reply = appendCell(reply, record.Cell(fieldName(field))); len(reply) > 2*command.MaxCollectionBytes {
			return errorReply(command.Invalid, "the reply would be too large; ask for fewer fields")
		}
	}
	return reply
}

func readCart(buffer []byte, record *table.Record) []byte {
	count := record.LiveFields()
	reply := resp.AppendArray(slices.Grow(buffer, record.LiveBytes()+(count+1)*bulkFraming), 2*count)
	scanLive(record, table.Fields, func(field cell.Part) {
		reply = resp.AppendBulk(reply, []byte(field.Name[len(table.Fields):]))
		reply = resp.AppendBulk(reply, field.Cell.Value())
	})
	return reply
}

func readThread(buffer []byte, record *table.Record, c *command.Command, order disk.Order) []byte {
	entries := make([]cell.Part, 0, 32)
	size := bulkFraming
	if c.Number != 0 {
		record.Scan(entryName(c.First), entryName(c.Last)+"\x00", order, func(entry cell.Part) bool {
			if entry.Cell.Live() {
				entries = append(entries, entry)
				size += entry.Cell.Size() + 4*bulkFraming
			}
			return int64(len(entries)) != c.Number
		})
	}
	reply := resp.AppendArray(slices.Grow(buffer, size), len(entries))
	for _, entry := range entries {
		reply = appendEntryID(resp.AppendArray(reply, 2), entry.Name)
		body := wire.NewReader(entry.Cell.Value())
		count := body.Count()
		reply = resp.AppendArray(reply, count)
		for range count {
			reply = resp.AppendBulk(reply, body.Blob())
		}
	}
	return reply
}

// entryName sorts as entry ids do.
func entryName(id command.EntryID) string {
	name := append(make([]byte, 0, 32), table.Entries...)
	return string(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(name, id.Milliseconds), id.Sequence))
}

func appendEntryID(reply []byte, name string) []byte {
	id := []byte(name[len(table.Entries):])
	text := strconv.AppendUint(make([]byte, 0, 48), binary.BigEndian.Uint64(id), 10)
	text = strconv.AppendUint(append(text, '-'), binary.BigEndian.Uint64(id[8:]), 10)
	return resp.AppendBulk(reply, text)
}
