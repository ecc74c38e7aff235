package check

import (
	"cmp"
	"slices"
	"strconv"

	"github.com/quayside/tidemark/internal/harness/verify/history"
)

// Sets and sorted sets are checked as the types whose promises they share, in three uses:
//
//   - A set whose members are distinct powers of four, and are removed all at once, is a tally of their sum.
//   - So is a sorted set with one member, which is incremented by such numbers and removed.
//   - A sorted set that gets only ZADD is a hash, whose values are the scores.
//
// A reply that has no such meaning becomes one of no kind, which checkReplies reports.

// withSetsRestated returns a copy of a history in which those keys have the other types' commands and replies.
func withSetsRestated(record *history.History) *history.History {
	assigned := map[string]bool{}
	for _, operation := range record.Operations {
		if len(operation.Words) > 1 && operation.Words[0] == "ZADD" {
			assigned[operation.Key()] = true
		}
	}
	restated := *record
	restated.Operations = slices.Clone(record.Operations)
	for index := range restated.Operations {
		if operation := &restated.Operations[index]; len(operation.Words) > 1 {
			restate(operation, assigned[operation.Key()])
		}
	}
	return &restated
}

func restate(operation *history.Operation, isHash bool) {
	words := operation.Words
	switch name, key := words[0], words[1]; {
	case name == "SREM", name == "ZREM" && !isHash, name == "ZREMRANGEBYSCORE" && !isHash:
		operation.Words = []string{"DEL", key}
	case name == "ZINCRBY" && len(words) == 4:
		operation.Words = []string{"INCRBY", key, words[2]}
		restateReply(operation, scoreAsInteger)
	case name == "ZADD" && len(words) == 4:
		operation.Words = []string{"HSET", key, words[3], words[2]}
	case name == "SMEMBERS":
		operation.Words = []string{"GET", key}
		restateReply(operation, sumOfMembers)
	case name == "ZRANGE" && isHash:
		operation.Words = []string{"HGETALL", key}
		restateReply(operation, scoresByMember)
	case name == "ZRANGE":
		operation.Words = []string{"GET", key}
		restateReply(operation, onlyScore)
	}
}

func restateReply(operation *history.Operation, convert func(history.Reply) history.Reply) {
	if operation.Answered() {
		reply, _ := history.ParseReply(operation.Reply)
		operation.Reply = convert(reply).Encode()
	}
}

var noValue = history.Reply{Kind: '$', Nil: true}

func scoreAsInteger(reply history.Reply) history.Reply {
	if reply.Kind != '$' {
		return history.Reply{}
	}
	return history.Reply{Kind: ':', Text: reply.Text}
}

func sumOfMembers(reply history.Reply) history.Reply {
	if reply.Kind == '*' && len(reply.Items) == 0 {
		return noValue
	}
	var sum uint64
	for _, member := range reply.Items {
		number, err := strconv.ParseUint(member.Text, 10, 63)
		if err != nil || number == 0 {
			return history.Reply{}
		}
		sum += number
	}
	if sum == 0 {
		return history.Reply{}
	}
	return history.Bulk(strconv.FormatUint(sum, 10))
}

func onlyScore(reply history.Reply) history.Reply {
	switch {
	case reply.Kind == '*' && len(reply.Items) == 0:
		return noValue
	case len(reply.Items) == 2:
		return reply.Items[1]
	}
	return history.Reply{}
}

// scoresByMember requires that the members come in order of score.
func scoresByMember(reply history.Reply) history.Reply {
	pairs := slices.Collect(slices.Chunk(reply.Items, 2))
	if reply.Kind != '*' || len(reply.Items)%2 != 0 || !slices.IsSortedFunc(pairs, compareScores) {
		return history.Reply{}
	}
	slices.SortFunc(pairs, func(a, b []history.Reply) int { return cmp.Compare(a[0].Text, b[0].Text) })
	return history.Reply{Kind: '*', Items: slices.Concat(pairs...)}
}

func compareScores(a, b []history.Reply) int {
	first, _ := strconv.ParseFloat(a[1].Text, 64) // one that is no number was never written, which is reported
	second, _ := strconv.ParseFloat(b[1].Text, 64)
	return cmp.Compare(first, second)
}
