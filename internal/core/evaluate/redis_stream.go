package evaluate

import (
	"bytes"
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

// This file has the operations on Redis streams, which have an element for each entry. XFOLLOW is in follow.go.

var redisStreamReads = meanings[read]{
	command.RedisStreamRange:    {answer: readOldestFirst, estimate: rangeCost, unseen: walkingCost},
	command.RedisStreamRevRange: {answer: readNewestFirst, estimate: rangeCost, unseen: walkingCost},
	command.RedisStreamLength:   {answer: readRedisStreamLength},
	command.RedisStreamFollow:   {estimate: followCost, unseen: walkingCost}, // Follow answers it
}

var redisStreamWrites = meanings[write]{
	command.RedisStreamAdd:        {apply: (*Writer).addEntry},
	command.RedisStreamAddAndTrim: {apply: (*Writer).addAndTrim, held: makingRoomCost, removes: true},
	command.RedisStreamDelete:     {apply: (*Writer).deleteEntries, cells: namedEntries, held: deletingCost, removes: true},
	command.RedisStreamTrim:       {apply: (*Writer).trimRedisStream, held: trimmingCost, removes: true},
}

// entryName sorts as entry ids do.
func entryName(id command.EntryID) string {
	return string(id.AppendBytes(append(make([]byte, 0, 32), table.Entries...)))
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

// EntryWords returns the fields and values of a live entry, in turn, given its cell's value.
func EntryWords(value []byte) (words [][]byte) {
	body := wire.NewReader(value)
	for count := body.Count(); count > 0 && body.More(); count-- {
		words = append(words, body.Blob())
	}
	return words
}

func readOldestFirst(buffer []byte, record *table.Record, c *command.Command) []byte {
	return readRedisStream(buffer, record, c, disk.Ascending)
}

func readNewestFirst(buffer []byte, record *table.Record, c *command.Command) []byte {
	return readRedisStream(buffer, record, c, disk.Descending)
}

func readRedisStream(buffer []byte, record *table.Record, c *command.Command, order disk.Order) []byte {
	expected := record.Live(keytype.RedisStream)
	if c.Number >= 0 {
		expected = int(min(int64(expected), c.Number))
	}
	reply := resp.AppendArray(buffer, expected)
	if expected == 0 {
		return reply
	}
	const mostReserved = 16 << 10 // since the range may have far fewer
	reply = slices.Grow(reply, min(mostReserved, expected*(record.LiveBytes()/record.Live(keytype.RedisStream)+4*bulkFraming)))
	entriesAt, count := len(reply), 0
	record.ScanEntries(entryName(c.First), entryName(c.Last)+"\x00", order, func(entry cell.Part) bool {
		// A long reply is moved as seldom as can be, by taking the entries to come to be like those so far.
		if count > 0 && len(reply) > mostReserved && cap(reply)-len(reply) < 2*len(reply)/count {
			reply = slices.Grow(reply, min((expected-count+expected/32)*(len(reply)/count), 31*len(reply)))
		}
		reply = appendEntry(reply, &entry)
		count++
		return int64(count) != c.Number
	})
	if count == expected {
		return reply
	}
	var header [bulkFraming]byte
	return slices.Replace(reply, len(buffer), entriesAt, resp.AppendArray(header[:0], count)...)
}

func appendEntries(reply []byte, entries []cell.Part) []byte {
	size := bulkFraming
	for index := range entries {
		size += entries[index].Cell.Size() + 4*bulkFraming
	}
	reply = resp.AppendArray(slices.Grow(reply, size), len(entries))
	for index := range entries {
		reply = appendEntry(reply, &entries[index])
	}
	return reply
}

func appendEntry(reply []byte, entry *cell.Part) []byte {
	if size := entry.Cell.Size() + 4*bulkFraming; size > cap(reply)-len(reply) {
		reply = slices.Grow(reply, max(size, len(reply))) // append adds only a quarter to a long reply
	}
	reply = appendEntryID(resp.AppendArray(reply, 2), entry.Name)
	body := wire.NewReader(entry.Cell.Value())
	count := body.Count()
	return appendWords(resp.AppendArray(reply, count), body.Unread(), count)
}

// leastWordBytes is what an empty word takes in a reply. In an entry it takes one, so a stream may have millions.
const leastWordBytes = len("$0\r\n\r\n")

// appendWords converts an entry's.
func appendWords(reply, words []byte, count int) []byte {
	if size := len(words) + count*leastWordBytes; size > cap(reply)-len(reply) {
		reply = slices.Grow(reply, max(size, len(reply)))
	}
	for ; count > 0 && len(words) > 0; count-- {
		switch length := int(words[0]); {
		case length == 0:
			reply, words = append(reply, '$', '0', '\r', '\n', '\r', '\n'), words[1:]
		case length < 0x80 && length < len(words): // which is then the whole of its length
			reply, words = resp.AppendBulk(reply, words[1:1+length]), words[1+length:]
		default:
			rest := wire.NewReader(words)
			reply = resp.AppendBulk(reply, rest.Blob())
			words = rest.Unread()
		}
	}
	for range count { // of an entry that is cut short
		reply = resp.AppendBulk(reply, nil)
	}
	return reply
}

func readRedisStreamLength(_ []byte, record *table.Record, _ *command.Command) []byte {
	return integerReply(record.Live(keytype.RedisStream))
}

// addEntry derives the id from the write's timestamp and origin, which makes
// it unique across regions and later than every entry that the writer has seen.
func (w *Writer) addEntry(c *command.Command) []byte {
	name := table.NameAt(uint64(w.by.Stamp)*table.Origins + uint64(w.by.Origin))
	body := wire.Writer{Bytes: make([]byte, 0, c.Size())}
	body.Count(len(c.Arguments))
	for _, argument := range c.Arguments {
		body.Blob(argument)
	}
	w.put(name, cell.Cell{}.Set(w.by, body.Bytes))
	return w.admit(keytype.RedisStream, appendEntryID(make([]byte, 0, 32), name))
}

// deleteEntries leaves no tombstone for an entry that has not arrived, unlike HDEL. That entry would be lost to its
// followers here, although nobody had seen it.
func (w *Writer) deleteEntries(c *command.Command) []byte {
	names := make([]string, len(c.Arguments))
	for index, id := range c.Arguments {
		names[index] = table.Entries + string(id)
	}
	slices.Sort(names)
	names = slices.Compact(names)
	w.record.LookAhead(len(names), func(index int) string { return names[index] })
	removed := 0
	for _, name := range names {
		if entry := w.record.Cell(name); entry.Live() {
			w.put(name, entry.Retract())
			if w.shows(entry) {
				removed++
			}
		}
	}
	w.discardHidden(keytype.RedisStream)
	return integerReply(removed)
}

func (w *Writer) trimRedisStream(c *command.Command) []byte {
	if most := mostTrimmed(w.record, c); most > 0 {
		w.record.ScanEntries(table.Entries, entryName(c.First), disk.Ascending, func(entry cell.Part) bool {
			w.retract(entry)
			return len(w.parts) < most
		})
	}
	removed := len(w.parts)
	w.trimHidden(c)
	w.discardHidden(keytype.RedisStream)
	return integerReply(removed)
}

// trimHidden takes the hidden entries that the command would have taken if they were shown.
func (w *Writer) trimHidden(c *command.Command) {
	held := w.record.Live(keytype.RedisStream) + w.record.HiddenElements()
	left := min(int64(held)-max(c.Number, 0), c.Upper) - int64(len(w.parts))
	if left <= 0 {
		return
	}
	w.record.ScanHidden(table.Entries, entryName(c.First), func(entry cell.Part) bool {
		w.retract(entry)
		left--
		return left > 0
	})
}

// addAndTrim trims first, so that a stream which is as long as it may be has room for the entry.
// If the entry is refused, the trim is taken back with it.
func (w *Writer) addAndTrim(c *command.Command) []byte {
	w.trimRedisStream(makingRoom(c))
	trimmed := len(w.parts)
	reply := w.addEntry(c)
	if isError(reply) {
		return reply
	}
	// MAXLEN 0 takes the new entry too, and so does a MINID that is later than its id.
	if c.Number == 0 && int64(trimmed) < c.Upper && w.parts[trimmed].Name < entryName(c.First) {
		w.parts = w.parts[:trimmed]
	}
	return reply
}

// makingRoom returns the XTRIM that leaves room for one more entry.
func makingRoom(c *command.Command) *command.Command {
	return &command.Command{Operation: command.RedisStreamTrim, Number: max(c.Number-1, 0), First: c.First, Upper: c.Upper}
}

func mostTrimmed(record *table.Record, c *command.Command) int {
	excess := int64(record.Live(keytype.RedisStream)) - max(c.Number, 0)
	return int(max(min(excess, c.Upper), 0))
}

func namedEntries(c *command.Command) int { return len(c.Arguments) }

func deletingCost(record *table.Record, c *command.Command) time.Duration {
	return answerCost(record, c, 0) + bulkyCost(record, len(c.Arguments))
}

func trimmingCost(record *table.Record, c *command.Command) time.Duration {
	most := mostTrimmed(record, c)
	if most == 0 {
		return hiddenCost(record)
	}
	length := record.Live(keytype.RedisStream)
	share, foundFirst := record.ShareBefore(entryName(c.First))
	removed := min(most, 1+int(share*float64(length)))
	scanned, _ := elementCosts(record)
	finding := times(removed, scanned)
	if !foundFirst {
		finding = entriesCost(record, removed)
	}
	reading := max(times(removed*(record.LiveBytes()/length), readByte), bulkyCost(record, removed))
	return finding + reading + MergeCost(removed, 0) + hiddenCost(record)
}

func makingRoomCost(record *table.Record, c *command.Command) time.Duration {
	return trimmingCost(record, makingRoom(c))
}

func rangeCost(record *table.Record, c *command.Command) time.Duration {
	whole := ScanCost(record)
	length := record.Live(keytype.RedisStream)
	if whole < Negligible || c.Number < 0 || c.Number >= int64(length) {
		return whole
	}
	entries := int(c.Number)
	average := answerCost(record, c, entries*(record.LiveBytes()/length)) + entriesCost(record, entries)
	// The entries that it finds may be far larger than the average.
	return max(average, Negligible)
}

// walkingCost counts the words of the reply too, since it takes longer to frame a short one than to copy it.
func walkingCost(record *table.Record, _ *command.Command, reply []byte) time.Duration {
	scanned, _ := elementCosts(record)
	words := min(bytes.Count(reply, []byte{'$'}), len(reply)/leastWordBytes)
	return times(record.Scanned(), scanned) + times(words, framedWord)
}

// entriesCost is that of finding some entries, which may lie beyond all of the key's tombstones.
func entriesCost(record *table.Record, entries int) time.Duration {
	scanned, _ := elementCosts(record)
	return times(entries+record.Elements()-record.Live(keytype.RedisStream), scanned)
}
