package evaluate

import (
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/keytype"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/table"
)

// This file has GETRANGE and ZCOUNT.

func init() {
	reads[command.ValueRange] = read{answer: readValueRange, estimate: valueCost}
	reads[command.CountByScore] = read{answer: readCountByScore, estimate: countingEstimate, unseen: walkingCost}
}

// readValueRange follows Redis, where an offset before the value's start stands for its first byte, even as the end.
func readValueRange(buffer []byte, record *table.Record, c *command.Command) []byte {
	found := record.Cell("")
	if !found.Live() || (c.Upper < c.Lower && c.Lower < 0) {
		return resp.AppendBulk(buffer, nil)
	}
	value := found.Value()
	first := max(fromStart(c.Lower, len(value)), 0)
	last := min(max(fromStart(c.Upper, len(value)), 0), int64(len(value)-1))
	if first > last {
		return resp.AppendBulk(buffer, nil)
	}
	return resp.AppendBulk(buffer, value[first:last+1])
}

func readCountByScore(_ []byte, record *table.Record, c *command.Command) []byte {
	count := 0
	record.ScanScores(command.Ordinal(c.Lower), command.Ordinal(c.Upper), disk.Ascending, func(string, float64) bool {
		count++
		return true
	})
	return integerReply(count)
}

func countingEstimate(record *table.Record, c *command.Command) time.Duration {
	members := record.Live(keytype.SortedSet)
	if !record.Small() {
		members = record.MostScores(command.Ordinal(c.Lower), command.Ordinal(c.Upper))
	}
	scanned, _ := elementCosts(record)
	return times(members, scanned)
}
