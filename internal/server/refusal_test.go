package server

import (
	"strings"
	"testing"
)

// describeOnly fails the test if the backend is asked about any key but "free".
func describeOnly(t *testing.T) backend {
	return func(call Call) {
		if string(call.Request.Key) != "free" {
			t.Errorf("served %s", call.Request.Key)
		}
		describe(call)
	}
}

// converse is script without pipelining.
func (p *peer) converse(pairs ...string) {
	p.t.Helper()
	for index := 0; index < len(pairs); index += 2 {
		p.script(pairs[index], pairs[index+1])
	}
}

func TestNothingInATransactionIsApplied(t *testing.T) {
	const refused = "(error) ERR transactions are not supported…"
	h := start(t, Limits{}, describeOnly(t))
	for ending, reply := range map[string]string{"EXEC": "(error) EXECABORT …", "discard": "OK"} {
		steps := []string{
			"multi", "OK",
			"INCR n", refused,
			"STRONG - ONCE a INCR n", refused,
			"CAUSAL - GET n", refused,
			"MULTI", refused,
			"RESET", refused,
			"CONSISTENCY EVENTUAL", refused,
			"TIDEMARK STATUS", refused,
			"CAUSAL - EXEC", refused,
			"DISCARD now", refused,
			"SET n " + strings.Repeat("v", 5<<20), "(error) ERR command is too large…",
			"DEL n", refused,
			ending, reply,
		}
		after := []string{
			"INCR free", "CAUSAL free…",
			"EXEC", "(error) ERR EXEC without MULTI",
			"DISCARD", "(error) ERR DISCARD without MULTI",
			"INCR free", "CAUSAL free…",
		}
		// The refused CONSISTENCY holds back bare commands for the rest of its pipeline, so those go in the next.
		pipelining := h.dial()
		pipelining.script(append(steps, "CAUSAL - INCR free", "[CAUSAL free…")...)
		pipelining.script(after...)
		h.dial().converse(append(steps, after...)...)
	}
}

func TestARefusedMULTIStillOpensATransaction(t *testing.T) {
	client := start(t, Limits{}, describeOnly(t)).dial()
	client.script(
		"MULTI now", "(error) ERR wrong number…",
		"INCR n", "(error) ERR transactions…",
		"EXEC", "(error) EXECABORT …",
		"STRONG - TIMEOUT 50 MULTI", "(error) ERR unknown command…",
		"STRONG - INCR n", "(error) ERR transactions…",
		"STRONG - EXEC", "(error) EXECABORT …",
		"STRONG - SET free MULTI", "[STRONG free…",
		"INCR free", "CAUSAL free…",
	)
	g := startGuarded(t, Limits{})
	g.dial().script(
		"MULTI", "(error) NOAUTH…",
		"AUTH shop "+g.passwords["shop"], "(error) NOAUTH…",
		"INCR cart:1", "(error) NOAUTH…",
		"EXEC", "(error) NOAUTH…",
		"AUTH shop "+g.passwords["shop"], "OK",
		"INCR cart:1", "CAUSAL cart:1…",
	)
}

func TestCommandsPipelinedBehindARefusedSettingAreRefused(t *testing.T) {
	const refused = "(error) ERR not run…"
	client := start(t, Limits{}, describeOnly(t)).dial()
	for _, setting := range []string{"CONSISTENCY STRNOG", "SESSION nonsense", "SESSION a b"} {
		client.script(setting, "(error) …", "GET n", refused, "PING", "PONG", "CAUSAL - GET free", "[CAUSAL free…")
		client.converse("GET free", "CAUSAL free…", setting, "(error) …", "GET free", "CAUSAL free…")
	}
	client.script("SELECT 1", "(error) ERR DB index…", "SET n 1", refused, "CAUSAL - SET n 1", refused)
	client.converse("GET free", "CAUSAL free…")

	g := startGuarded(t, Limits{})
	shop := g.dialAs("shop")
	for _, login := range []string{"AUTH default guess", "HELLO 2 AUTH default guess"} {
		shop.script(login, "(error) WRONGPASS…", "GET cart:1", refused, "CAUSAL - DEL cart:1", refused)
		shop.converse("GET cart:1", "CAUSAL cart:1…")
	}
}

func TestASettingCountsAsRefusedWhateverTheReason(t *testing.T) {
	const refused = "(error) ERR not run…"
	g := startGuarded(t, Limits{})
	login := "AUTH shop " + g.passwords["shop"]
	for _, setting := range []string{"CONSISTENCY STRONG", "SESSION -", "SELECT 1", "RESET"} {
		g.dial().script(setting, "(error) NOAUTH…", login, "OK", "GET cart:1", refused)
		g.dialAs("shop").script("MULTI", "OK", setting, "(error) ERR…", "DISCARD", "OK", "GET cart:1", refused)
		g.dialAs("shop").script("CAUSAL - "+setting, "(error) ERR…", "GET cart:1", refused)
	}
	g.dialAs("shop").script("MULTI", "OK", "AUTH default "+g.passwords["default"], "(error) ERR…", "DISCARD", "OK", "DEL cart:1", refused)
	g.dial().script("SESSION "+strings.Repeat("x", 5000), "(error) OVERLOADED…", login, "OK", "GET cart:1", refused)
	g.dial().script("SELECT 0", "(error) NOAUTH…", login, "OK", "GET cart:1", "CAUSAL cart:1…")
}

// ioredis, given another database, only logs the refusal and goes on to use database 0.
func TestAConnectionThatOpensWithAnotherDatabaseGetsNoData(t *testing.T) {
	start(t, Limits{}, describeOnly(t)).dial().converse(
		"SELECT 1", "(error) ERR DB index…",
		"INFO persistence", "# Persistence…",
		"SET n 1", "(error) ERR not run…",
		"CAUSAL - GET n", "(error) ERR not run…",
		"SELECT 0", "OK",
		"GET free", "CAUSAL free…",
	)
}

func TestAClientThatExpectsNoRepliesIsDisconnected(t *testing.T) {
	h := start(t, Limits{}, describeOnly(t))
	h.dial().script("CLIENT REPLY ON", "OK", "CLIENT REPLY OFF", "(error) ERR …", "INCR n", "(closed) EOF")
	h.dial().script("client reply skip", "(error) ERR …", "INCR n", "(closed) EOF")
}
