package check

import (
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/verify/history"
	"github.com/quayside/tidemark/internal/model/command"
)

// strongAt is a request in us that takes the second from call on.
func strongAt(call time.Duration, outcome history.Outcome, words ...string) history.Operation {
	return history.Operation{
		Region: "us", Level: command.Strong, Words: words, Call: call * time.Second, Return: (call + 1) * time.Second, Outcome: outcome,
	}
}

// ledgerOf gives a reply to HGETALL from the turn, the author, the debit and the credit.
func ledgerOf(values string) history.Reply {
	v := strings.Fields(values)
	return history.Array(history.TurnField, v[0], history.AuthorField, v[1], history.DebitField, v[2], history.CreditField, v[3])
}

func committedAs(values string) history.Outcome {
	return history.Outcome{Reply: history.Reply{Kind: '*', Items: []history.Reply{ledgerOf(values)}}.Encode()}
}

// legalLedgers has a blind transaction, a watched one with a weaker write during its EXEC, an aborted one, and a last read.
func legalLedgers() history.Ledgers {
	watch := strongAt(2, history.Outcome{Reply: "+OK\r\n"}, "GETWATCH", "k")
	attempts := func(call time.Duration, outcomes ...history.Outcome) (all []history.Operation) {
		for index, outcome := range outcomes {
			all = append(all, strongAt(call+time.Duration(index), outcome, "ATOMIC", "2", "HGETALL", "k"))
		}
		return all
	}
	return history.Ledgers{
		Transactions: []history.Transaction{
			{Name: "a", Key: "k", Attempts: attempts(0, committedAs("1 a -1 1"), committedAs("1 a -1 1"))},
			{Name: "b", Key: "k", Watch: &watch, Attempts: attempts(6, history.Outcome{Error: "UNKNOWN"}, committedAs("2 b -3 3"))},
			{Name: "c", Key: "k", Watch: &watch, Attempts: attempts(6, history.Outcome{Reply: "*-1\r\n"})},
		},
		Reads:        []history.Operation{strongAt(9, history.Outcome{Reply: ledgerOf("2 b -3 3").Encode()}, "HGETALL", "k")},
		Disturbances: []history.Operation{strongAt(6, history.Outcome{Reply: ":1\r\n"}, "HSET", "k", "noise", "1")},
	}
}

func TestEachFaultOfATransactionIsFound(t *testing.T) {
	reads := func(values string) func(*history.Ledgers) {
		return func(l *history.Ledgers) { l.Reads[0].Reply = ledgerOf(values).Encode() }
	}
	for name, planted := range map[string]struct {
		plant func(*history.Ledgers)
		want  Promise
	}{
		"none":          {func(*history.Ledgers) {}, ""},
		"half":          {reads("2 b -3 1"), Atomic},
		"stale read":    {reads("1 a -1 1"), Linearizable},
		"twice":         {reads("3 b -5 5"), Once},
		"aborted shows": {reads("3 c -5 5"), Refusal},
		"lost update":   {func(l *history.Ledgers) { l.Transactions[1].Attempts[1].Outcome = committedAs("1 b -2 2") }, Atomic},
		"other result":  {func(l *history.Ledgers) { l.Transactions[0].Attempts[1].Reply = "*-1\r\n" }, Once},
		"no watch":      {func(l *history.Ledgers) { l.Transactions[2].Watch = nil }, Watched},
		"missed write": {func(l *history.Ledgers) {
			l.Disturbances[0].Call, l.Disturbances[0].Return = 4*time.Second, 5*time.Second
		}, Watched},
	} {
		record := &history.History{Ledgers: legalLedgers()}
		planted.plant(&record.Ledgers)
		broken := Check(record).Broken
		if (planted.want == "") != (len(broken) == 0) || (planted.want != "" && broken[planted.want] == 0) {
			t.Errorf("%s: the check finds %v, want %q", name, broken, planted.want)
		}
	}
}
