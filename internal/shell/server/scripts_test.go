package server

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/core/script"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
)

// startScripting has a backend that answers each script with what it was sent.
func startScripting(t *testing.T) *harness {
	describeScripts := backend(func(call Call) {
		r := call.Request
		reply := resp.AppendArray(nil, len(r.Steps()))
		for _, step := range r.Steps() {
			reply = resp.AppendBulkString(reply, fmt.Sprintf("%v %s once=%s %s", r.Level, r.Key, r.Once, step.Script.Source))
		}
		call.Done(command.Response{Reply: reply})
	})
	activate := func(layout *topology.Map) { layout.Gate.Active = version.Transactions }
	return startWith(t, Config{Backend: describeScripts, Tokens: signer}, activate)
}

func TestANodeKnowsTheScriptsThatItHasBeenSent(t *testing.T) {
	h := startScripting(t)
	one, two := script.Digest([]byte("return(1)")), script.Digest([]byte("return(2)"))
	h.dial().script(
		"EVALSHA "+one+" 1 k", "(error) NOSCRIPT…", "EVAL return(1) 1 k", "STRONG k once= return(1)",
		"SCRIPT EXISTS "+one+" "+two, "[1 0]", "SCRIPT LOAD return(2)", two, "SCRIPT LOAD return(", "(error) ERR Error compiling script…",
	)
	h.dial().script(
		"EVALSHA "+strings.ToUpper(one)+" 1 k", "STRONG k once= return(1)",
		"STRONG - ONCE a EVALSHA_RO "+two+" 1 k", "[STRONG k once=a return(2) …",
		"MULTI", "OK", "EVALSHA "+two+" 1 k", "QUEUED", "EXEC", "[STRONG k once= return(2)]",
		"ATOMIC 4 EVALSHA "+two+" 1 k", "[STRONG k once= return(2)]", "ATOMIC 4 EVALSHA "+one[1:]+" 1 k", "(error) NOSCRIPT…",
		"CAUSAL - EVALSHA "+one+" 1 k", "(error) LEVEL…", "EVALSHA "+one+" 2 a b", "(error) CROSSSLOT…",
		"EVALSHA "+one+" 2 k", "(error) ERR Number of keys…", "EVALSHA "+one, "(error) ERR wrong number…",
		"COMMAND GETKEYS EVALSHA x 1 k a", "[k]",
		"EVAL "+strings.Repeat("x", command.MaxScriptBytes+1)+" 0", "(error) ERR script is too large…",
		"SCRIPT FLUSH", "OK", "MULTI", "OK", "EVALSHA "+two+" 1 k", "(error) NOSCRIPT…", "EXEC", "(error) EXECABORT…",
	)
}

func TestAScriptNeedsTheRightsToAllItsKeys(t *testing.T) {
	const denied = "(error) NOPERM…"
	guard(startScripting(t)).dialAs("shop").script(
		"EVAL s 1 item:1", denied, "EVAL_RO s 1 item:1", "STRONG item:1…", "EVAL s 1 log:1", denied, "EVAL_RO s 1 log:1", denied,
		"ATOMIC 4 EVAL s 1 item:1", denied, "MULTI", "OK", "EVAL s 1 log:1", denied, "DISCARD", "OK", "SCRIPT FLUSH", denied,
	)
}

func TestTheShelfKeepsWhatIsUsedAndNoMoreThanItsBound(t *testing.T) {
	var shelf scriptShelf
	used, idle := shelf.keep([]byte("used")), shelf.keep(nil)
	if shelf.find(idle) == nil {
		t.Error("the empty script is missing")
	}
	for number := range 3 * shelfBytes / command.MaxScriptBytes {
		shelf.keep(fmt.Append(make([]byte, command.MaxScriptBytes-10), number))
		if shelf.find(used) == nil {
			t.Fatalf("a script in use was dropped after %d others", number)
		}
	}
	if held := len(shelf.recent) + len(shelf.older); shelf.find(idle) != nil || held > 2*shelfBytes/command.MaxScriptBytes+2 {
		t.Errorf("the shelf holds %d scripts", held)
	}
}
