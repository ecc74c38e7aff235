package evaluate

import (
	"encoding/binary"
	"slices"
	"strconv"
	"time"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/keytype"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/table"
)

// This file has the operations on threads, which have an element for each entry.

var threadReads = meanings[read]{
	command.ThreadRange:    {answer: readOldestFirst, estimate: rangeCost, unseen: walkingCost},
	command.ThreadRevRange: {answer: readNewestFirst, estimate: rangeCost, unseen: walkingCost},
	command.ThreadLength:   {answer: readThreadLength},
}

var threadWrites = meanings[write]{
	command.ThreadAdd: {apply: (*Writer).addEntry},
}

// entryName sorts as entry ids do.
func entryName(id command.EntryID) string {
	name := append(make([]byte, 0, 32), table.Entries...)
	return string(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(name, id.Milliseconds), id.Sequence))
}

func appendEntryID(reply []byte, name string) []byte {
	return resp.AppendBulk(reply, appendIDText(make([]byte, 0, 48), name))
}

func appendIDText(text []byte, name string) []byte {
	id := []byte(name[len(table.Entries):])
	text = strconv.AppendUint(text, binary.BigEndian.Uint64(id), 10)
	return strconv.AppendUint(append(text, '-'), binary.BigEndian.Uint64(id[8:]), 10)
}

// EntryID returns the id, as clients see it, of the entry whose cell has this name.
func EntryID(name string) string { return string(appendIDText(nil, name)) }

// EntryWords returns the fields and values of a live entry, in turn.
func EntryWords(entry cell.Cell) (words [][]byte) {
	body := wire.NewReader(entry.Value())
	for count := body.Count(); count > 0 && body.More(); count-- {
		words = append(words, body.Blob())
	}
	return words
}

func readOldestFirst(buffer []byte, record *table.Record, c *command.Command) []byte {
	return readThread(buffer, record, c, disk.Ascending)
}

func readNewestFirst(buffer []byte, record *table.Record, c *command.Command) []byte {
	return readThread(buffer, record, c, disk.Descending)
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

func readThreadLength(_ []byte, record *table.Record, _ *command.Command) []byte {
	return integerReply(record.Live(keytype.Thread))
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
	return w.admit(keytype.Thread, appendEntryID(make([]byte, 0, 32), name))
}

func rangeCost(record *table.Record, c *command.Command) time.Duration {
	whole := ScanCost(record)
	length := record.Live(keytype.Thread)
	if whole < Negligible || c.Number < 0 || c.Number >= int64(length) {
		return whole
	}
	entries := int(c.Number)
	average := answerCost(record, c, entries*(record.LiveBytes()/length)) + entriesCost(record, entries)
	// The entries that it finds may be far larger than the average.
	return max(average, Negligible)
}

func walkingCost(record *table.Record, _ *command.Command, reply []byte) time.Duration {
	return entriesCost(record, arrayLength(reply))
}

// entriesCost is that of finding some entries, which may lie beyond all of the key's tombstones.
func entriesCost(record *table.Record, entries int) time.Duration {
	scanned, _ := elementCosts(record)
	return times(entries+record.Elements()-record.Live(keytype.Thread), scanned)
}
