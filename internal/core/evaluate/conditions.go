package evaluate

import (
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/storage/table"
)

// This file has the options of EXPIRE and ZADD. Each decides what is to be written, and the plain command writes it.

func init() {
	writes[command.ExpireIf] = write{apply: (*Writer).expireKeyIf, held: endingCost}
	writes[command.SortedAddIf] = write{apply: (*Writer).setScoresIf, cells: rowsOfPairs}
	writes[command.SortedChange] = writes[command.SortedAddIf]
}

// expireKeyIf takes a key with no deadline to have the latest of all, as Redis does.
func (w *Writer) expireKeyIf(c *command.Command) []byte {
	if !exists(w.record) {
		return booleanReply(false)
	}
	held := hlc.Never
	if expires(w.record) {
		held = w.record.Deadline().At
	}
	conditions := command.Conditions(c.Number)
	if !conditions.AllowsPresence(held != hlc.Never) || !command.AllowsChange(conditions, held, c.Lifetime.End(w.by.Stamp)) {
		return booleanReply(false)
	}
	return w.expireKey(c)
}

// setScoresIf takes the pairs in order, so a member that is named twice meets the score that its first pair left.
func (w *Writer) setScoresIf(c *command.Command) []byte {
	conditions := command.Conditions(c.Number)
	scores := w.scoresOf(c.Arguments[1:])
	var allowed [][]byte
	counted := 0
	for index := 0; index < len(c.Arguments); index += 2 {
		member := string(c.Arguments[index+1])
		score, err := command.ParseScore(c.Arguments[index])
		if err != nil {
			return replyNotFloat
		}
		old, present := scores[member]
		if !conditions.AllowsPresence(present) || (present && !command.AllowsChange(conditions, old, score)) {
			continue
		}
		if !present || (score != old && conditions.Has(command.CountsChanged)) {
			counted++
		}
		scores[member] = score
		allowed = append(allowed, c.Arguments[index:index+2]...)
	}
	if len(allowed) > 0 {
		if reply := w.setScores(&command.Command{Arguments: allowed}); isError(reply) {
			return reply
		}
	}
	return integerReply(counted)
}

// scoresOf returns the scores of the members that every second word names, leaving out those that the key lacks.
func (w *Writer) scoresOf(words [][]byte) map[string]float64 {
	scores := map[string]float64{}
	for _, member := range w.elementsNamed(table.SortedMembers, words, 2) {
		if held := w.record.Cell(member.name); held.Live() {
			scores[string(words[member.index])] = held.Score()
		}
	}
	return scores
}

func isError(reply []byte) bool { return reply[0] == '-' }
