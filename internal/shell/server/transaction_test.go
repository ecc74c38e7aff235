package server

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
)

// transactor answers each step of a transaction with what the whole request said. The key of a WATCH names its failure, if any.
// A command on the key "follower" is told whether it is sure to find all that a WATCH did.
type transactor struct {
	backend
	elsewhere []topology.NodeID
	served    atomic.Int64 // transactions
	watched   atomic.Bool  // a WATCH has been answered
}

func (b *transactor) Ticket() uint64 { return 1 }

func (b *transactor) Elsewhere() []topology.NodeID { return b.elsewhere }

func (b *transactor) serve(call Call) {
	r := call.Request
	switch {
	case r.Operation == command.GetWatch && strings.ToUpper(string(r.Key)) == string(r.Key):
		call.Done(command.Response{Error: command.Errorf(command.Class(r.Key), "as named")})
	case r.Operation == command.GetWatch:
		time.AfterFunc(10*time.Millisecond, func() {
			b.watched.Store(true)
			call.Done(command.Response{Reply: resp.AppendBulkString(nil, "seen")})
		})
	case string(r.Key) == "follower":
		text := fmt.Sprint(b.watched.Load() && (r.Operation.Writes() || r.Level == command.Strong || r.SeesRegion() && r.Ticket == 0))
		call.Done(command.Response{Reply: resp.AppendSimple(nil, text)})
	case b.elsewhere != nil:
		call.Done(command.Response{Error: command.Errorf(command.NoQuorum, "out of service")})
	case !r.Operation.IsTransaction():
		describe(call)
	default:
		b.served.Add(1)
		reply := resp.AppendArray(nil, len(r.Steps()))
		for range r.Steps() {
			reply = resp.AppendBulkString(reply, fmt.Sprintf("%v %s once=%s %s", r.Level, r.Key, r.Once, r.Watches()))
		}
		call.Done(command.Response{Reply: reply})
	}
}

func startTransacting(t *testing.T, limits Limits, elsewhere ...topology.NodeID) (*harness, *transactor) {
	b := &transactor{elsewhere: elsewhere}
	b.backend = b.serve
	activate := func(layout *topology.Map) { layout.Gate.Active = version.Transactions }
	return startWith(t, Config{Backend: b, Tokens: signer, Limits: limits}, activate), b
}

func TestATransactionIsOneStrongRequest(t *testing.T) {
	h, _ := startTransacting(t, Limits{})
	client := h.dial()
	client.script(
		"MULTI", "OK", "INCR k", "QUEUED", "GET k", "QUEUED", "EXEC", "[STRONG k once= [] STRONG k once= []]",
		"WATCH k", "OK", "MULTI", "OK", "INCR k", "QUEUED", "STRONG - ONCE a EXEC", "[[STRONG k once=a [{k seen}]] …",
		"STRONG - WATCH k", "[OK …", "MULTI", "OK", "GET k", "QUEUED", "EXEC", "[STRONG k once= [{k seen}]]",
	)
	for _, ending := range [][]string{{"UNWATCH", "OK"}, {"RESET", "RESET"}, {"MULTI", "OK", "DISCARD", "OK"}, {"MULTI", "OK", "RESET", "RESET"}} {
		client.script("WATCH k", "OK")
		client.script(ending...)
		client.script("MULTI", "OK", "GET other", "QUEUED", "EXEC", "[STRONG other once= []]")
	}
}

func TestARefusedTransactionReachesNoBackend(t *testing.T) {
	h, b := startTransacting(t, Limits{})
	const aborted = "(error) EXECABORT …"
	client := h.dial()
	for _, steps := range [][]string{
		{"NOSUCH k", "(error) ERR unknown…", "EXEC", aborted},
		{"STRONG - INCR k", "(error) ERR send MULTI…", "EXEC", aborted},
		{"SET k " + strings.Repeat("v", 5<<20), "(error) ERR command is too large…", "EXEC", aborted},
		{"SCAN 0", "(error) ERR 'scan' cannot…", "EXEC", aborted},
		{"INFO", "(error) ERR 'info' cannot…", "EXEC", aborted},
		{"DEL k other", "(error) CROSSSLOT…", "EXEC", aborted},
		{"INCR other", "QUEUED", "EXEC", "(error) CROSSSLOT…"},
		{"CAUSAL - EXEC", "(error) LEVEL…"},
		{"STRONG !! EXEC", "(error) BADTOKEN…"},
		{"STRONG - TIMEOUT 0 EXEC", "(error) ERR TIMEOUT must…"},
		{"STRONG - ONCE " + strings.Repeat("i", 65) + " EXEC", "(error) ERR a ONCE id…"},
		{"STRONG EXEC", "(error) ERR wrong number…"},
		{"STRONG - TIMEOUT 0 SET k EXEC", "(error) ERR send MULTI…", "INCR k", "QUEUED", "EXEC", aborted},
		{"DISCARD", "OK"},
	} {
		client.script("MULTI", "OK", "INCR k", "QUEUED")
		client.script(steps...)
		client.script("EXEC", "(error) ERR EXEC without MULTI")
	}
	for _, watch := range []string{"WATCH k other", "WATCH k {k}2 other", "CAUSAL - WATCH k", "STRONG - TIMEOUT x WATCH k", "WATCH", "WATCH ERR",
		"WATCH" + strings.Repeat(" k", 2*command.MaxWords)} {
		key := "k"
		if watch == "WATCH ERR" {
			key = "ERR"
		}
		client.script(watch, "(error) …", "MULTI", "OK", "INCR "+key, "QUEUED", "EXEC", aborted)
	}
	client.script("WATCH other", "OK", "MULTI", "OK", "INCR k", "QUEUED", "EXEC", "(error) CROSSSLOT…")
	if served := b.served.Load(); served != 0 {
		t.Errorf("%d reached the backend", served)
	}
}

func TestAWatchThatFailedForTheMomentCountsAsChanged(t *testing.T) {
	h, _ := startTransacting(t, Limits{})
	h.dial().script("WATCH NOQUORUM", "(error) NOQUORUM…", "MULTI", "OK", "INCR NOQUORUM", "QUEUED",
		"EXEC", "[STRONG NOQUORUM once= [{NOQUORUM }]]")
}

// Such a transaction has no slot, so no failed watch can be told for an earlier caller's.
func TestAFailedWatchGuardsATransactionWithNoKeys(t *testing.T) {
	h, _ := startTransacting(t, Limits{})
	h.dial().script(
		"WATCH NOQUORUM", "(error) NOQUORUM…", "MULTI", "OK", "PING", "QUEUED", "EXEC", "[STRONG NOQUORUM once= [{NOQUORUM }]]",
		"WATCH ERR", "(error) ERR…", "MULTI", "OK", "EXEC", "(error) EXECABORT …",
	)
}

func TestAReadAfterWatchIsAtLeastCausal(t *testing.T) {
	h, _ := startTransacting(t, Limits{})
	h.dial().script("CONSISTENCY EVENTUAL", "OK", "WATCH k", "OK", "GET k", "CAUSAL k…", "UNWATCH", "OK", "GET k", "EVENTUAL k…")
}

func TestNoRequestOvertakesItsConnectionsWatch(t *testing.T) {
	h, b := startTransacting(t, Limits{})
	for _, watch := range []string{"WATCH", "STRONG - WATCH"} {
		for _, follower := range []string{"GET", "INCR", "EVENTUAL - GET", "CAUSAL - GET", "STRONG - GET", "CAUSAL - INCR"} {
			b.watched.Store(false)
			client := h.dial()
			client.send(watch+" follower", follower+" follower")
			client.read()
			if reply := client.read(); !strings.Contains(reply, "true") {
				t.Errorf("%s behind %s gave %s", follower, watch, reply)
			}
		}
	}
}

// redis-py sends no UNWATCH after a WATCH that got an error, and puts the connection back in its pool.
func TestAWatchThatFailedDoesNotSpoilItsConnection(t *testing.T) {
	h, _ := startTransacting(t, Limits{})
	client := h.dial()
	for _, watch := range []string{"WATCH NOQUORUM", "WATCH ERR", "WATCH a b"} {
		client.script(watch, "(error) …", "WATCH k", "OK", "MULTI", "OK", "INCR k", "QUEUED", "EXEC", "[STRONG k once= [{k seen}]]")
	}
	client.script("WATCH NOQUORUM", "(error) …", "MULTI", "OK", "INCR k", "QUEUED", "EXEC", "[STRONG k once= []]")
	client.script("SADD k"+strings.Repeat(" m", 2*command.MaxWords), "(error) …", "MULTI", "OK", "INCR k", "QUEUED", "EXEC", "[STRONG k once= []]")
	// A watch that stands is not replaced, so the key that it could not take in is still missed.
	client.script("WATCH k", "OK", "WATCH b", "(error) …", "WATCH k", "OK", "MULTI", "OK", "INCR k", "QUEUED", "EXEC", "(error) EXECABORT …")
}

func TestAtomicNamesItsKeyAndTakesOnlyDataCommands(t *testing.T) {
	h, _ := startTransacting(t, Limits{})
	h.dial().script("COMMAND GETKEYS STRONG - ATOMIC 2 INCR k 2 GET k", "[k]", "ATOMIC 1 PING", "(error) ERR ATOMIC takes only data commands…")
}

func TestAWatchingConnectionIsNeverMoved(t *testing.T) {
	h, _ := startTransacting(t, Limits{}, us2)
	h.dial().script("MULTI", "OK", "INCR k", "QUEUED", "EXEC", moved)
	for _, exec := range []string{"EXEC", "STRONG - EXEC"} {
		h.dial().script("READONLY", "OK", "WATCH k", "OK", "MULTI", "OK", "INCR k", "QUEUED", exec, "(error) NOQUORUM…")
	}
	for _, between := range []string{"GET k", "INCR other", "CAUSAL - GET k", "MGET k other"} {
		h.dial().script("READONLY", "OK", "WATCH k", "OK", between, "(error) NOQUORUM…", "UNWATCH", "OK", "GET k", moved)
	}
}

func TestEachStepAndWatchNeedsItsRights(t *testing.T) {
	h, b := startTransacting(t, Limits{})
	const denied = "(error) NOPERM…"
	shop := guard(h).dialAs("shop")
	shop.script(
		"MULTI", "OK", "GET item:1", "QUEUED", "SET item:1 v", denied, "EXEC", "(error) EXECABORT …",
		"ATOMIC 2 GET item:1 3 SET item:1 v", denied,
		"ATOMIC 3 SET log:1 v 2 GET log:1", denied,
		"ATOMIC WATCHED log:1 "+string(new(command.WatchState).Text())+" 3 SET log:1 v", denied,
		"WATCH log:1", denied, "UNWATCH", "OK",
	)
	if served := b.served.Load(); served != 0 {
		t.Errorf("%d reached the backend", served)
	}
	// As outside a transaction, whoever may not read a set is not told which members it had.
	shop.script("ATOMIC 4 SADD log:1 a b", "[2]")
}

func TestALargeTransactionCannotHoldMemoryForLong(t *testing.T) {
	h, _ := startTransacting(t, Limits{Stall: 200 * time.Millisecond})
	small, large := h.dial(), h.dial()
	small.script("MULTI", "OK", "INCR k", "QUEUED")
	large.script("MULTI", "OK", "SET k "+strings.Repeat("v", 1<<20), "QUEUED")
	h.eventually("the large one to be closed", func() bool { return h.connected() == 1 && h.lent() == 0 })
	small.script("EXEC", "[STRONG k…")
}
