package evaluate

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/keytype"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/storage/table"
)

// This file has the operations on hashes, which have an element for each field.

var hashReads = meanings[read]{
	command.HashGet:     {answer: readField, estimate: fieldsCost},
	command.HashGetMany: {answer: readFields, estimate: fieldsCost, unseen: abandonedCost},
	command.HashGetAll:  {answer: readHash, estimate: wholeCost, unseen: visitingCost},
	command.HashExists:  {answer: readFieldExists, estimate: lookupCost, unseen: unsentFieldCost},
	command.HashFields:  {answer: readFieldNames, estimate: wholeCost, unseen: scanningCost},
	command.HashValues:  {answer: readFieldValues, estimate: wholeCost, unseen: scanningCost},
	command.HashLength:  {answer: readHashLength},
}

var hashWrites = meanings[write]{
	command.HashSet:       {apply: (*Writer).setFields, cells: pairsNamed, held: bulkyPairsCost},
	command.HashSetNew:    {apply: (*Writer).setNewField, held: bulkyPairsCost},
	command.HashDelete:    {apply: (*Writer).deleteFields, cells: argumentsNamed, held: bulkyFieldsCost, removes: true},
	command.HashIncrement: {apply: (*Writer).incrementField, held: bulkyFieldsCost},
}

var replyNotCount = errorReply(command.Invalid, "hash value is not an integer")

func fieldName(field []byte) string { return table.Fields + string(field) }

func readField(buffer []byte, record *table.Record, c *command.Command) []byte {
	return appendCell(buffer, new(record.Shown(fieldName(c.Arguments[0]))))
}

func readFields(_ []byte, record *table.Record, c *command.Command) []byte {
	fields := c.Arguments
	reply := resp.AppendArray(nil, len(fields))
	record.LookAhead(len(fields), func(index int) string { return fieldName(fields[index]) })
	for _, field := range fields {
		// Naming one large field many times must not exhaust memory.
		if reply = appendCell(reply, new(record.Shown(fieldName(field)))); len(reply) > 2*command.MaxCollectionBytes {
			return errorReply(command.Invalid, "the reply would be too large; ask for fewer fields")
		}
	}
	return reply
}

func readHash(buffer []byte, record *table.Record, _ *command.Command) []byte {
	count := record.Live(keytype.Hash)
	reply := resp.AppendArray(slices.Grow(buffer, record.LiveBytes()+(count+1)*bulkFraming), 2*count)
	scanValues(record, keytype.Hash, func(name string, value []byte) {
		reply = resp.AppendBulkString(reply, name[len(table.Fields):])
		reply = resp.AppendBulk(reply, value)
	})
	return reply
}

func readFieldExists(_ []byte, record *table.Record, c *command.Command) []byte {
	return booleanReply(record.Shown(fieldName(c.Arguments[0])).Live())
}

func readFieldNames(buffer []byte, record *table.Record, _ *command.Command) []byte {
	reply := resp.AppendArray(buffer, record.Live(keytype.Hash))
	scanValues(record, keytype.Hash, func(name string, _ []byte) {
		reply = resp.AppendBulkString(reply, name[len(table.Fields):])
	})
	return reply
}

func readFieldValues(buffer []byte, record *table.Record, _ *command.Command) []byte {
	reply := resp.AppendArray(slices.Grow(buffer, record.LiveBytes()+bulkFraming), record.Live(keytype.Hash))
	scanValues(record, keytype.Hash, func(_ string, value []byte) {
		reply = resp.AppendBulk(reply, value)
	})
	return reply
}

func readHashLength(_ []byte, record *table.Record, _ *command.Command) []byte {
	return integerReply(record.Live(keytype.Hash))
}

func (w *Writer) setFields(c *command.Command) []byte {
	added := 0
	for _, field := range w.elementsNamed(table.Fields, c.Arguments, 2) {
		old := w.record.Cell(field.name)
		if !w.shows(old) {
			added++
		}
		w.put(field.name, old.Set(w.by, c.Arguments[field.index+1]))
	}
	return w.admit(keytype.Hash, integerReply(added))
}

func (w *Writer) setNewField(c *command.Command) []byte {
	if w.record.Shown(fieldName(c.Arguments[0])).Live() {
		return booleanReply(false)
	}
	return w.setFields(c)
}

// deleteFields leaves tombstones for missing fields too, while there is room. They repeat the removals that it finds,
// in case those are lost with their disks.
func (w *Writer) deleteFields(c *command.Command) []byte {
	w.discardHidden(keytype.Hash)
	removed, roomy := 0, w.hasRoomForTombstones(c)
	for _, field := range w.elementsNamed(table.Fields, c.Arguments, 1) {
		old := w.record.Cell(field.name)
		if w.shows(old) {
			removed++
		}
		if old.Live() || roomy {
			w.put(field.name, w.removal(old))
		}
	}
	return integerReply(removed)
}

// hasRoomForTombstones reports whether an HDEL could leave a new one for every field that it names.
func (w *Writer) hasRoomForTombstones(c *command.Command) bool {
	held, named := extentOf(w.record), len(c.Arguments)
	return held.kept+named <= maxKeptElements &&
		held.keptBytes+c.Size()+named*table.SizeOf(cell.Part{Cell: w.removal(cell.Cell{})}) <= command.MaxKeptBytes
}

func (w *Writer) incrementField(c *command.Command) []byte {
	reply := w.increment(fieldName(c.Arguments[0]), c.Number, replyNotCount)
	if len(w.parts) == 0 {
		return reply
	}
	return w.admit(keytype.Hash, reply)
}

// fieldsCost takes each field that a read names to be as large as it could be.
func fieldsCost(record *table.Record, c *command.Command) time.Duration {
	return answerCost(record, c, len(c.Arguments)*min(record.LiveBytes(), command.MaxValueBytes))
}

// abandonedCost is for a read that may have built most of a reply before it gave up.
// It brings the whole to the estimate.
func abandonedCost(record *table.Record, c *command.Command, reply []byte) time.Duration {
	if reply[0] != '-' {
		return 0
	}
	return fieldsCost(record, c) - answerCost(record, c, len(reply))
}

// lookupCost is for a read that finds a field, which may be large, and does not send it.
func lookupCost(record *table.Record, c *command.Command) time.Duration {
	return answerCost(record, c, 0) + bulkyCost(record, 1)
}

func unsentFieldCost(record *table.Record, _ *command.Command, _ []byte) time.Duration {
	return bulkyCost(record, 1)
}

// scanningCost is for a read that goes through a whole hash, and sends only a part of each field.
func scanningCost(record *table.Record, c *command.Command, reply []byte) time.Duration {
	return max(ScanCost(record)-answerCost(record, c, len(reply)), 0)
}

func pairsNamed(c *command.Command) int { return len(c.Arguments) / 2 }

func argumentsNamed(c *command.Command) int { return len(c.Arguments) }

func bulkyPairsCost(record *table.Record, c *command.Command) time.Duration {
	return bulkyCost(record, pairsNamed(c))
}

func bulkyFieldsCost(record *table.Record, c *command.Command) time.Duration {
	return bulkyCost(record, argumentsNamed(c))
}
