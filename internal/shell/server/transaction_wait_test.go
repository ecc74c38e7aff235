package server

import (
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
)

func TestATransactionIsNotBlamedWhileItsNodeWaitsForRoom(t *testing.T) {
	const stall = 2 * time.Second
	slowReads := backend(func(call Call) {
		if call.Request.Operation.IsTransaction() {
			call.Done(command.Response{Reply: []byte("*2\r\n+OK\r\n+OK\r\n")})
		} else {
			time.AfterFunc(stall+stall/4, func() { call.Done(command.Response{Reply: []byte("+OK\r\n")}) })
		}
	})
	activate := func(layout *topology.Map) { layout.Gate.Active = version.Transactions }
	limits := Limits{Stall: stall, ConnectionBytes: 1 << 20}
	client := startWith(t, Config{Backend: slowReads, Tokens: signer, Limits: limits}, activate).dial()
	go func() {
		for _, line := range []string{"CAUSAL - TIMEOUT 60000 GET slow", "MULTI", "SET k " + strings.Repeat("v", 100<<10), "SET k " + strings.Repeat("v", 1<<20)} {
			client.send(line)
		}
	}()
	for _, reply := range []string{"[OK…", "OK", "QUEUED", "QUEUED"} {
		client.expect(reply)
	}
	client.script("EXEC", "[OK OK]")
}
