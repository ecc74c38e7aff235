package evaluate

import (
	"iter"
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/keytype"
	"github.com/quayside/tidemark/internal/storage/table"
)

// A rehearsal has a large collection that avoids the disk miss the rows which some commands will need. It changes nothing.

// mostRehearsed is the cost past which commands are not tried, since no ration pays for that. They get the whole key instead.
const mostRehearsed = time.Millisecond

// Rehearse is for one command.
func Rehearse(record *table.Record, c *command.Command) {
	rehearse(record, func(visit func(*command.Command) bool) { visit(c) })
}

// RehearseSteps is for one of a transaction's keys. Nobody can tell what its scripts will need, but by what they last cost.
func RehearseSteps(record *table.Record, key []byte, steps []command.Step, watching bool, scriptsCost time.Duration) {
	if scriptsCost > ScanCost(record)/2 {
		record.MissRows()
		return
	}
	if watching {
		record.MissElements()
	}
	rehearse(record, commandsOn(key, steps))
}

func rehearse(record *table.Record, commands iter.Seq[*command.Command]) {
	var cost time.Duration
	for c := range commands {
		if c.Operation.Writes() {
			cost += WriteCost(c) - MergeCost(0, c.Size()) + HeldCost(record, c)
		} else {
			cost += ReadCost(record, c)
		}
		switch collection := c.Operation.KeyType(); {
		case cost > mostRehearsed && record.Missed(): // the price was a guess, and may fall once those rows have come
			return
		case cost > mostRehearsed && collection == keytype.SortedSet:
			record.MissRows()
			return
		case cost > mostRehearsed:
			record.MissElements()
			return
		case !slices.Contains(keytype.Collections[:], collection), c.Operation == command.RedisStreamAdd: // which needs none
		case c.Operation.Writes():
			new(Writer).Write(record, c, cell.Author{Stamp: record.Vector().Latest() + 1})
		default:
			ReadAt(0, record, c)
		}
	}
}
