package evaluate

import (
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/storage/table"
)

// About how long each thing takes one replica. The core reads no clock, so it goes by these.
const (
	readByte      = time.Nanosecond
	framedWord    = 10 * time.Nanosecond
	cachedElement = 100 * time.Nanosecond
	storedElement = 600 * time.Nanosecond // in a scan
	storedByte    = 2 * time.Nanosecond
	storedLookup  = 5 * time.Microsecond
	datedElement  = 300 * time.Nanosecond // to find when it expires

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

// hiddenCost is that of finding a key's hidden elements, and retracting them.
func hiddenCost(record *table.Record) time.Duration {
	if record.HiddenElements() == 0 {
		return 0
	}
	return ScanCost(record) + MergeCost(record.HiddenElements(), 0)
}

// PassedCost is what a transaction turned out to spend on its keys' rows.
func PassedCost(tally *table.Tally) time.Duration { return times(tally.Passed, readByte) }

// LoadCost is that of having the core read a value from the disk.
func LoadCost(size int) time.Duration { return times(size, storedByte) }

// ReadCost estimates a read before it is done. If it says less than Negligible, that is certain.
func ReadCost(record *table.Record, c *command.Command) time.Duration {
	estimate := reads[c.Operation].estimate
	if estimate == nil {
		return 0
	}
	return estimate(record, c)
}

// ReplyCost is what a read turned out to cost.
func ReplyCost(record *table.Record, c *command.Command, reply []byte) time.Duration {
	cost := answerCost(record, c, len(reply))
	if unseen := reads[c.Operation].unseen; unseen != nil {
		cost += unseen(record, c, reply)
	}
	return cost
}

// MissCost is what a read spent on a reply that is of no use, since its record missed some rows.
func MissCost(record *table.Record, c *command.Command, reply []byte) time.Duration {
	return times(cap(reply), readByte) + times(record.Scanned()+len(c.Arguments), cachedElement)
}

// answerCost is that of looking up an element for each argument, and building a reply.
func answerCost(record *table.Record, c *command.Command, replyBytes int) time.Duration {
	_, lookedUp := elementCosts(record)
	return times(replyBytes, readByte) + times(len(c.Arguments), lookedUp)
}

// wholeCost is the estimate of a read of a whole collection.
func wholeCost(record *table.Record, _ *command.Command) time.Duration { return ScanCost(record) }

// visitingCost is what such a read spends beyond building its reply.
func visitingCost(record *table.Record, _ *command.Command, _ []byte) time.Duration {
	scanned, _ := elementCosts(record)
	return times(record.Elements(), scanned)
}

// endsCost is that of finding when a key expires.
func endsCost(record *table.Record, _ *command.Command) time.Duration {
	if !inParts(record) || record.HasStamps() {
		return 0
	}
	return ScanCost(record) + times(record.LiveElements(), datedElement)
}

// comparingCost is that of an EXPIRE with a condition.
func comparingCost(record *table.Record, c *command.Command) time.Duration {
	return endsCost(record, c) + endingCost(record, c)
}

func endsSpent(record *table.Record, c *command.Command, _ []byte) time.Duration {
	return endsCost(record, c)
}

// bulkyCost is the most that reading some elements can cost beyond finding them.
func bulkyCost(record *table.Record, elements int) time.Duration {
	return times(min(record.BulkyBytes(), elements*command.MaxValueBytes), readByte)
}

// WriteCost estimates a write from the command alone. Add HeldCost.
func WriteCost(c *command.Command) time.Duration {
	meaning := &writes[c.Operation]
	if meaning.free {
		return 0
	}
	cells := 1
	if meaning.cells != nil {
		cells = meaning.cells(c)
	}
	return MergeCost(cells, c.Size())
}

// MergeCost is that of writing some cells.
func MergeCost(cells, size int) time.Duration {
	return times(cells, writtenElement) + times(size, writtenByte)
}

// HeldCost is what a write spends on what its key already holds, even if it then fails.
func HeldCost(record *table.Record, c *command.Command) time.Duration {
	meaning := &writes[c.Operation]
	if meaning.free {
		return 0
	}
	cost := valueCost(record, c)
	if record.Gone() {
		return cost + clearingCost(record, c)
	}
	if meaning.held != nil {
		cost += meaning.held(record, c)
	}
	return cost
}
