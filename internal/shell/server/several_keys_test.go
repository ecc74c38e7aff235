package server

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
)

// joiner answers a GETWATCH with its key, and fails that of a key which ends in a class. Any other step gets the watches
// of its transaction, and a read by itself its level.
func joiner(call Call) {
	r := call.Request
	steps := []command.Step{{Commands: []command.Command{r.Command}}}
	var reply []byte
	if r.Operation.IsTransaction() {
		steps = r.Steps()
		reply = resp.AppendArray(nil, len(steps))
	}
	for _, step := range steps {
		first := step.Commands[0]
		_, class, fails := strings.Cut(string(first.Key), "!")
		switch {
		case first.Operation == command.GetWatch && fails:
			call.Done(command.Response{Error: command.Errorf(command.Class(class), "as named")})
			return
		case first.Operation == command.GetWatch:
			reply = resp.AppendBulk(reply, first.Key)
		case !r.Operation.IsTransaction():
			reply = resp.AppendBulkString(reply, r.Level.String())
		case step.Gathers():
			reply = resp.AppendBulkString(resp.AppendArray(reply, 1), "together")
		default:
			reply = resp.AppendBulkString(reply, fmt.Sprintf("%s", r.Watches()))
		}
	}
	call.Done(command.Response{Reply: reply})
}

func startJoining(t *testing.T) *peer {
	activate := func(layout *topology.Map) { layout.Gate.Active = version.Transactions }
	return startWith(t, Config{Backend: backend(joiner), Tokens: signer}, activate).dial()
}

func TestATransactionBringsTheWatchOfEveryKey(t *testing.T) {
	client := startJoining(t)
	for _, c := range []struct {
		script []string
		want   string
	}{
		{[]string{"WATCH {t}a {t}b {t}a", "OK", "WATCH {t}b {t}c", "OK"}, "[[{{t}a {t}a} {{t}b {t}b} {{t}c {t}c}]]"},
		{[]string{"WATCH {t}a", "OK", "WATCH {t}b!NOQUORUM", "(error) NOQUORUM …", "WATCH {t}c", "OK"}, "[[{{t}a {t}a} {{t}b!NOQUORUM } {{t}c {t}c}]]"},
		{[]string{"WATCH {t}a {t}b!BEHIND", "(error) BEHIND …", "WATCH {t}a", "OK"}, "[[{{t}b!BEHIND } {{t}a {t}a}]]"},
		{[]string{"WATCH {t}b!NOQUORUM", "(error) NOQUORUM …"}, "[[{{t}b!NOQUORUM }]]"},
		{[]string{"WATCH {u}b!NOQUORUM", "(error) NOQUORUM …", "WATCH {t}a", "OK"}, "[[{{t}a {t}a}]]"},
		{[]string{"WATCH {t}b!ERR", "(error) ERR …", "WATCH {t}a", "OK"}, "[[{{t}a {t}a}]]"},
		{[]string{"WATCH {t}a", "OK", "WATCH {t}b!ERR", "(error) ERR …", "WATCH {t}c", "OK"}, "(error) EXECABORT …"},
		{[]string{"WATCH {t}a", "OK", "WATCH {u}b", "(error) CROSSSLOT …", "WATCH {t}c", "OK"}, "(error) EXECABORT …"},
		{[]string{"WATCH {u}a", "OK"}, "(error) CROSSSLOT …"},
	} {
		client.script(c.script...)
		client.script("MULTI", "OK", "INCR {t}n", "QUEUED", "EXEC", c.want)
	}
}

func TestMSETIsAStrongTransactionOfOneSlot(t *testing.T) {
	startJoining(t).script(
		"MSET {t}a 1 {t}b 2", "OK", "STRONG - ONCE id MSET {t}a 1 {t}b 2", "[OK …", "CAUSAL - MSET {t}a 1 {t}b 2", "(error) LEVEL …",
		"MSET a 1 b 2", "(error) CROSSSLOT …", "MSETNX a 1 b 2", "(error) CROSSSLOT …", "MSET {t}a 1 {t}b", "(error) ERR wrong number …",
		"COMMAND GETKEYS MSETNX {t}a 1 {t}b 2", "[{t}a {t}b]",
	)
}

func TestAnMGETOfOneSlotIsKeptWholeAtEveryLevel(t *testing.T) {
	startJoining(t).script(
		"STRONG - MGET {t}a {t}b", "[[together] …", "STRONG - MGET a b", "[[STRONG STRONG] …", "STRONG - MGET a a", "[[STRONG STRONG] …",
		"EVENTUAL - MGET {t}a {t}b", "[[CAUSAL CAUSAL] …", "EVENTUAL - MGET a b", "[[EVENTUAL EVENTUAL] …",
	)
}
