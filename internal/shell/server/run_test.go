package server

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/resp"
)

// confirmer begins a confirmation at every call, and says whether a read is in a run, and has a ticket from before the last call.
type confirmer struct {
	backend
	begun *atomic.Uint64
}

func (c confirmer) Ticket() uint64 { return c.begun.Load() + 1 }

func (c confirmer) serve(call Call) {
	request, response := call.Request, command.Response{}
	text := "alone"
	if number := c.begun.Add(1); request.InRun {
		text = fmt.Sprint("shares ", request.Ticket < number)
	}
	if request.InRun && !strings.HasPrefix(string(request.Key), "changed") {
		response.TrueAt = request.Ticket
	}
	response.Reply = resp.AppendBulkString(nil, text)
	time.AfterFunc(time.Millisecond, func() { call.Done(response) })
}

func TestAStrongReadKeepsAnEarlyTicketOnlyBehindOneThatWasTrueAtItsOwn(t *testing.T) {
	node := confirmer{begun: new(atomic.Uint64)}
	node.backend = node.serve
	client := startOn(t, Limits{}, node).dial()
	client.script("AUTH default+strong any", "OK")
	client.script("GET a", "alone")
	client.script(
		"GET a", "shares false", "GET b", "shares true", "GET changed", "shares true",
		"GET c", "shares false", "SET d 1", "alone", "GET e", "shares false", "GET f", "shares true",
	)
}
