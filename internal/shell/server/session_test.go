package server

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// pastGlancer answers each read with one more write in its past.
type pastGlancer struct{ backend }

func (pastGlancer) TryRead(request *command.Request, _ time.Time, _ []byte) (command.Response, bool) {
	past := request.Past
	past.Vector[0]++
	return command.Response{Past: past}, true
}

// A finished call belongs to the writer from the moment that it is queued.
func TestASessionOutlivesACallThatIsSentAtOnce(t *testing.T) {
	const room = 8192 // calls
	h := startOn(t, Limits{Pending: room, ConnectionBytes: 2 * room * callBytes}, pastGlancer{describe})
	p := &pipeline{server: h.Server, memory: account{pool: &h.memory}}
	p.changed.L = &p.mutex
	var writer sync.WaitGroup
	var ended atomic.Bool
	defer writer.Wait()
	defer ended.Store(true)
	writer.Go(func() {
		for last := false; !last; {
			last = ended.Load()
			p.mutex.Lock()
			for p.head != nil {
				sent := p.head
				p.head, p.pending = sent.next, p.pending-1
				p.memory.refund(sent.charged)
				sent.recycle()
			}
			p.mutex.Unlock()
		}
	})
	for reads, pending := hlc.Timestamp(0), 0; reads < 500_000; reads++ {
		c := newCall(false)
		if c.request.Past = p.session.past; c.request.Past.Vector[0] != reads {
			t.Fatalf("after %d reads the session's past is %v", reads, c.request.Past)
		}
		p.add(c)
		// add must never wait for room, since nothing here would wake it. The writer is waited for only once it is far
		// behind: where the two goroutines share a processor, each such wait costs a whole time slice.
		for pending = room; reads%16 == 0 && pending >= room-16; p.mutex.Unlock() {
			p.mutex.Lock()
			pending = p.pending
		}
	}
}

// ticketer gives out whatever ticket it is told to.
type ticketer struct {
	backend
	ticket *atomic.Uint64
}

func (b ticketer) Ticket() uint64 { return b.ticket.Load() }

func TestABareCommandHasTheTicketOfItsArrival(t *testing.T) {
	var ticket atomic.Uint64
	ticket.Store(7)
	client := startOn(t, Limits{}, ticketer{ticket: &ticket, backend: func(call Call) {
		ticket.Add(1)
		r := call.Request
		call.Done(command.Response{Reply: fmt.Appendf(nil, "+%v %v %v\r\n", r.Bare, r.Pipelined, r.Ticket)})
	}}).dial()
	client.script("GET a", "true true 7", "GET b", "true false 7")
	client.script("GET c", "true false 9")
	client.script("CAUSAL - GET d", "[false false 0 …")
}
