package evaluate

import (
	"math"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/keytype"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/table"
)

// This file has the writes that take from one end of a collection: ZPOPMIN, ZPOPMAX, and an XADD that trims.

func init() {
	writes[command.SortedPop] = write{apply: (*Writer).popMembers, held: poppingCost}
	writes[command.ThreadAddAndTrim] = write{apply: (*Writer).addAndTrim, held: makingRoomCost, removes: true}
}

func (w *Writer) popMembers(c *command.Command) []byte {
	selection := c.Selection()
	var members [][]byte
	var items []byte
	if selection.Count > 0 {
		infinity := command.OrdinalOf(math.Inf(1))
		w.record.ScanScores(-infinity, infinity, disk.Order(selection.Reverse), func(member string, score float64) bool {
			members = append(members, []byte(member))
			items = resp.AppendBulkFloat(resp.AppendBulkString(items, member), score)
			return len(members) < selection.Count
		})
	}
	if len(members) > 0 {
		w.removeMembers(&command.Command{Operation: command.SortedRemove, Arguments: members})
	}
	w.record.Handle(len(items))
	return append(resp.AppendArray(nil, 2*len(members)), items...)
}

// poppingCost counts the reply too. Under a ONCE id, that is stored.
func poppingCost(record *table.Record, c *command.Command) time.Duration {
	popped := min(c.Selection().Count, record.Live(keytype.SortedSet))
	return MergeCost(rowsPerMember*popped, min(popped*command.MaxKeyBytes, record.LiveBytes()))
}

// addAndTrim trims first, so that a stream which is as long as it may be has room for the entry.
// If the entry is refused, the trim is taken back with it.
func (w *Writer) addAndTrim(c *command.Command) []byte {
	w.trimThread(makingRoom(c))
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
	return &command.Command{Operation: command.ThreadTrim, Number: max(c.Number-1, 0), First: c.First, Upper: c.Upper}
}

func makingRoomCost(record *table.Record, c *command.Command) time.Duration {
	return trimmingCost(record, makingRoom(c))
}
