package server

import (
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/resp"
)

// scanning answers each scan with the same five keys, in two shards. The first shard's bookmark is lost once.
func scanning(scans *atomic.Int64) backend {
	steps := map[command.Cursor]struct {
		next command.Cursor
		keys []string
	}{
		0:                          {command.NewCursor(0, 1), []string{"b", "a"}},
		command.NewCursor(0, 1):    {command.NewCursor(0, 2), []string{"a"}},
		command.NewCursor(0, 2):    {command.NewCursor(8192, 0), []string{"b", "c", "aa"}},
		command.NewCursor(8192, 0): {0, []string{"d"}},
	}
	return func(call Call) {
		if call.Request.Cursor == 0 {
			scans.Add(1)
		}
		step := steps[call.Request.Cursor]
		reply := resp.AppendBulkString(resp.AppendArray(nil, 2), strconv.FormatUint(uint64(step.next), 10))
		call.Done(command.Response{Reply: resp.AppendCommand(reply, step.keys...)})
	}
}

func (p *peer) info(words string) string {
	p.send(words)
	return p.read()
}

func TestAKeyIsCountedOnceThoughAScanRepeatsIt(t *testing.T) {
	start(t, Limits{}, scanning(new(atomic.Int64))).dial().script(
		"DBSIZE", "5",
		"INFO keyspace", "# Keyspace\r\ndb0:keys=5,…",
		"SELECT 1", "(error) ERR…",
		"DBSIZE", "(error) ERR not run…",
		"SELECT 0", "OK",
		"AUTH default+strong any", "OK",
		"DBSIZE", "(error) LEVEL…",
	)
}

func TestACountThatFailsGivesNoFigure(t *testing.T) {
	refuse := func(call Call) { call.Done(command.Response{Error: command.Errorf(command.NoQuorum, "as asked")}) }
	start(t, Limits{}, refuse).dial().script("DBSIZE", "(error) NOQUORUM as asked", "INFO keyspace", "# Keyspace\r\n")
}

func TestOnlyAUserWhoMayListEveryKeyLearnsTheirNumber(t *testing.T) {
	g := guard(start(t, Limits{}, scanning(new(atomic.Int64))))
	g.dialAs("operator").script("DBSIZE", "5", "INFO keyspace", "# Keyspace\r\ndb0:keys=5,…")
	g.dialAs("shop").script("DBSIZE", "(error) NOPERM…", "INFO keyspace", "# Keyspace\r\n", "MEMORY USAGE hold:1", "(error) NOPERM…")
}

func TestInfoStartsFewScans(t *testing.T) {
	var scans atomic.Int64
	client := start(t, Limits{}, scanning(&scans)).dial()
	client.script("INFO server", "# Server…", "CLIENT SETINFO LIB-NAME any", "OK")
	if text := client.info("INFO"); scans.Load() != 0 || strings.Contains(text, "db0") {
		t.Errorf("a library's first INFO started %d scans, and got:\n%s", scans.Load(), text)
	}
	const asks = 200
	for range asks {
		client.info("INFO")
	}
	if count := scans.Load(); count == 0 || count > asks/2 {
		t.Errorf("%d INFOs in a row started %d scans", asks, count)
	}
}

func TestInfoCountsBlockedClients(t *testing.T) {
	waiting := make(chan Call, 1)
	h := start(t, Limits{}, func(call Call) { waiting <- call })
	follower, watcher := h.dial(), h.dial()
	shows := func(line string) func() bool {
		return func() bool { return strings.Contains(watcher.info("INFO clients"), line) }
	}
	follower.send("XFOLLOW thread 0 BLOCK 60000")
	h.eventually("the follower is counted", shows("blocked_clients:1"))
	describe(<-waiting)
	h.eventually("it no longer is", shows("blocked_clients:0"))
}
