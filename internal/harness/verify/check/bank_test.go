package check

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/verify/history"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/resp"
)

const turn = history.Turn

func amounts(values ...int64) []byte {
	reply := resp.AppendArray(nil, len(values))
	for _, value := range values {
		reply = resp.AppendBulkString(reply, fmt.Sprint(value))
	}
	return reply
}

// dealt is a request that takes a second.
func dealt(second int, level command.Level, line string, reply []byte) history.Operation {
	began := time.Duration(second) * time.Second
	return history.Operation{Level: level, Words: strings.Fields(line), Call: began, Return: began + time.Second, Outcome: history.Outcome{Reply: string(reply)}}
}

func transferred(second int, accounts string, left ...int64) history.Transaction {
	reply := append([]byte("*1\r\n"), amounts(left...)...)
	return history.Transaction{Attempts: []history.Operation{dealt(second, command.Strong, "ATOMIC 3 MGET "+accounts, reply)}}
}

// Five go from a to b, and then two from b to c.
func TestEachWrongReadOfTheBankIsFoundBesideALegalTwin(t *testing.T) {
	type reading = []history.Operation
	get := func(second int, level command.Level, account string, value int64) history.Operation {
		return dealt(second, level, "GET "+account, resp.AppendBulkString(nil, fmt.Sprint(value)))
	}
	all := func(values ...int64) reading {
		return reading{dealt(9, command.Eventual, "MGET a b c", amounts(values...))}
	}
	for name, c := range map[string]struct {
		legal, wrong reading
		broken       Promise
	}{
		"half":           {all(turn-5, turn+5, 0), all(turn-5, 0, 0), Atomic},
		"out of order":   {all(0, 0, 0), all(0, 2*turn+3, turn+2), Atomic},
		"never sent":     {all(turn-5, 2*turn+3, turn+2), all(2*turn-6, 2*turn+3, 2*turn+3), Once},
		"another amount": {all(turn-5, turn+5, 0), all(turn-4, turn+4, 0), Written},
		"a token": {
			reading{get(9, command.Eventual, "a", 0), get(9, command.Causal, "c", turn+2)},
			reading{get(9, command.Eventual, "c", turn+2), get(9, command.Causal, "a", 0)}, Atomic,
		},
		"stale": {reading{get(2, command.Strong, "c", 0)}, reading{get(9, command.Strong, "c", 0)}, Linearizable},
	} {
		for _, wrong := range []bool{false, true} {
			bank := history.Bank{Accounts: []string{"a", "b", "c"}, Readings: []reading{c.legal}}
			bank.Transfers = []history.Transaction{transferred(0, "a b", turn-5, turn+5), transferred(2, "b c", 2*turn+3, turn+2)}
			if wrong {
				bank.Readings[0] = c.wrong
			}
			report := Check(&history.History{Bank: bank, FaultsUnknown: true})
			if (report.Broken[c.broken] > 0) != wrong || !wrong && len(report.Broken) > 0 {
				t.Errorf("%s, wrong: %v; found %v", name, wrong, report.Broken)
			}
		}
	}
}

func TestALostTransferAndATornBackupAreFound(t *testing.T) {
	first := transferred(0, "a b", turn-5, turn+5)
	for name, bank := range map[string]history.Bank{
		"lost": {Transfers: []history.Transaction{first, transferred(0, "a b", turn-1, turn+1)}},
		"torn": {Transfers: []history.Transaction{first}, Backups: [][]int64{{0, turn + 5}}},
	} {
		bank.Accounts = []string{"a", "b"}
		if report := Check(&history.History{Bank: bank, FaultsUnknown: true}); report.Broken[Atomic] == 0 {
			t.Errorf("%s: found %v", name, report.Broken)
		}
	}
}
