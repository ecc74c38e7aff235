package evaluate

import (
	"bytes"
	"strconv"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/storage/table"
)

// About how long each thing takes one replica. The core reads no clock, so it goes by these.
const (
	readByte      = time.Nanosecond
	cachedElement = 100 * time.Nanosecond
	storedElement = 600 * time.Nanosecond // in a scan
	storedByte    = 2 * time.Nanosecond
	storedLookup  = 5 * time.Microsecond

	writtenByte    = 8 * time.Nanosecond // logged, streamed and checkpointed
	writtenElement = 4 * time.Microsecond
)

// Negligible is a cost that is not worth counting.
const Negligible = 25 * time.Microsecond

func times(count int, each time.Duration) time.Duration { return time.Duration(count) * each }

func elementCosts(record *table.Record) (scanned, lookedUp time.Duration) {
	if record.Small() {
		return cachedElement, cachedElement
	}
	return storedElement, storedLookup
}

// ScanCost is that of visiting all a key's elements, tombstones included.
func ScanCost(record *table.Record) time.Duration {
	scanned, _ := elementCosts(record)
	return times(record.Elements(), scanned) + times(record.LiveBytes(), readByte)
}

// LoadCost is that of having the core read a value from the disk.
func LoadCost(size int) time.Duration { return times(size, storedByte) }

// ReadCost estimates a read before it is done. If it says less than Negligible, that is certain.
func ReadCost(record *table.Record, c *command.Command) time.Duration {
	switch c.Operation {
	case command.Get:
		return times(record.Size()-record.LiveBytes(), readByte)
	case command.HashGet, command.HashGetMany:
		return readCost(record, c, 0, len(c.Arguments)*min(record.LiveBytes(), command.MaxValueBytes))
	case command.HashGetAll:
		return ScanCost(record)
	case command.ThreadRange, command.ThreadRevRange:
		whole, length := ScanCost(record), record.LiveEntries()
		if whole < Negligible || c.Number < 0 || c.Number >= int64(length) {
			return whole
		}
		// The entries that it finds may be far larger than the average.
		return max(readCost(record, c, int(c.Number), int(c.Number)*(record.LiveBytes()/length)), Negligible)
	}
	return 0
}

// ReplyCost is what a read turned out to cost.
func ReplyCost(record *table.Record, c *command.Command, reply []byte) time.Duration {
	if reply[0] == '-' && c.Operation == command.HashGetMany {
		return ReadCost(record, c) // it may have built most of a reply before it gave up
	}
	entries := 0
	if header, _, _ := bytes.Cut(reply, []byte("\r")); header[0] == '*' {
		entries, _ = strconv.Atoi(string(header[1:]))
	}
	return readCost(record, c, entries, len(reply))
}

func readCost(record *table.Record, c *command.Command, entries, replyBytes int) time.Duration {
	scanned, lookedUp := elementCosts(record)
	cost := times(replyBytes, readByte) + times(len(c.Arguments), lookedUp)
	switch c.Operation {
	case command.HashGetAll:
		cost += times(record.Elements(), scanned)
	case command.ThreadRange, command.ThreadRevRange:
		cost += times(entries+record.Elements()-record.LiveEntries(), scanned)
	}
	return cost
}

// WriteCost estimates a write from the command alone. Add HeldCost.
func WriteCost(c *command.Command) time.Duration {
	if c.Operation == command.Import {
		return 0 // a restore paces itself, and must not be refused
	}
	return MergeCost(elementsNamed(c), c.Size())
}

func elementsNamed(c *command.Command) int {
	switch c.Operation {
	case command.HashSet:
		return len(c.Arguments) / 2
	case command.HashDelete:
		return len(c.Arguments)
	}
	return 1
}

// MergeCost is that of writing some cells.
func MergeCost(cells, size int) time.Duration {
	return times(cells, writtenElement) + times(size, writtenByte)
}

// HeldCost is what a write spends on what its key already holds, even if it then fails.
func HeldCost(record *table.Record, c *command.Command) time.Duration {
	cost := times(record.Size()-record.LiveBytes(), readByte)
	switch c.Operation {
	case command.Import:
		return 0 // as in WriteCost
	case command.Set, command.Delete, command.SetIfPresent:
		// Tombstones count, since a write that is ahead of this one may put a field among them.
		cost += ScanCost(record) + MergeCost(record.LiveFields()+record.LiveEntries(), 0)
	case command.HashSet, command.HashDelete, command.HashIncrement:
		cost += times(min(record.BulkyBytes(), elementsNamed(c)*command.MaxValueBytes), readByte)
	}
	return cost
}
