package transfer_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/transfer"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
)

const (
	rowCount = 300
	oneWay   = 30 * time.Millisecond
)

// link is a copy of a row to a page, with a window, between two far nodes.
type link struct {
	clock  hlc.Clock
	store  *memory.Store
	source transfer.Source
	pull   *transfer.Pull
	// delays gives the times that each copy of a message takes.
	delays   func() []time.Duration
	trip     time.Duration
	inFlight []message

	names       []string
	pages, most int // sent so far, and the most that were not yet accepted
	ended       bool
}

type message struct {
	dueAt   time.Duration
	deliver func()
}

func newLink(delays func() []time.Duration) *link {
	l := &link{store: memory.New(), delays: delays, trip: 2 * oneWay}
	for number := range rowCount {
		put(l.store, fmt.Sprintf("b%03d", number))
	}
	l.source = transfer.Source{
		Clock: &l.clock, Store: l.store, PageBytes: 1, Allowance: &transfer.Allowance{MostBytes: 16 << 20}, Send: l.sendPage,
		Freeze: func(ready func(transfer.Frozen)) { ready(transfer.Frozen{View: l.store.Freeze(), Prefix: []byte("b")}) },
	}
	l.pull = transfer.Start(1, &l.clock, l.sendRequest)
	l.pull.Widen(l.roundTrip)
	return l
}

func (l *link) roundTrip() time.Duration { return l.trip }

func (l *link) carry(encode func(*wire.Writer), deliver func(*wire.Reader)) {
	var w wire.Writer
	encode(&w)
	for _, delay := range l.delays() {
		l.inFlight = append(l.inFlight, message{l.clock.Elapsed() + delay, func() { deliver(wire.NewReader(w.Bytes)) }})
	}
}

func (l *link) sendRequest(request transfer.Request) {
	l.carry(request.Encode, func(r *wire.Reader) { l.source.Serve(0, transfer.DecodeRequest(r)) })
}

func (l *link) sendPage(_ topology.NodeID, page transfer.Page) {
	if page.Rest == 0 && !page.Stalled {
		l.pages++
		l.most = max(l.most, l.pages-len(l.names))
	}
	l.carry(page.Encode, func(r *wire.Reader) { l.receive(transfer.DecodePage(r)) })
}

func (l *link) receive(page transfer.Page) {
	for found := true; found && l.pull.Accept(&page); page, found = l.pull.Early() {
		transfer.EachRow(page.Rows, func(name, value []byte) {
			if slices.Equal(value, valueOf(string(name))) {
				l.names = append(l.names, string(name))
			}
		})
		l.ended = len(page.Next) == 0
		if !l.ended {
			l.pull.Continue()
		}
	}
}

// run goes on until so many rows have come, or the copy is given up.
func (l *link) run(rows int) {
	for !l.ended && len(l.names) < rows && l.pull.Tick() {
		l.clock.Advance(l.clock.Elapsed() + time.Millisecond)
		l.store.Sync(l.store.Unsynced())
		l.source.Tick()
		waiting := l.inFlight
		l.inFlight = nil
		for _, next := range waiting {
			if next.dueAt <= l.clock.Elapsed() {
				next.deliver()
			} else {
				l.inFlight = append(l.inFlight, next)
			}
		}
	}
}

func (l *link) expectExact(t *testing.T) {
	t.Helper()
	if !l.ended || len(l.names) != rowCount || !slices.IsSorted(l.names) || len(slices.Compact(l.names)) != rowCount {
		t.Errorf("copied %v", l.names)
	}
}

func steady() []time.Duration { return []time.Duration{oneWay} }

func TestAWindowFillsALongLinkAndSendsNothingTwice(t *testing.T) {
	l := newLink(steady)
	l.run(rowCount)
	l.expectExact(t)
	trips := l.clock.Elapsed() / (2 * oneWay)
	if l.pages != rowCount || l.most > 17 || trips > rowCount/4 {
		t.Errorf("%d pages took %d round trips, with up to %d in flight", l.pages, trips, l.most)
	}
}

func TestAWindowClosesWhileTheLinkHasAQueue(t *testing.T) {
	l := newLink(steady)
	l.run(50)
	l.trip *= 2
	l.run(150)
	l.most = 0
	l.run(rowCount)
	l.expectExact(t)
	if l.most != 1 {
		t.Errorf("%d pages were in flight", l.most)
	}
}

func TestACopyWithAWindowIsExactDespiteLossRepeatsAndRestarts(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		l := newLink(func() (delays []time.Duration) {
			for range []int{0, 1, 1, 1, 1, 1, 1, 1, 2, 2}[random.IntN(10)] {
				delays = append(delays, time.Duration(random.ExpFloat64()*float64(oneWay)))
			}
			return delays
		})
		l.run(1 + random.IntN(rowCount-50))
		var saved wire.Writer
		l.pull.Place().Encode(&saved)
		kept := len(l.names)
		l.run(kept + random.IntN(20))
		l.names = l.names[:kept]
		l.pull = transfer.Resume(transfer.DecodePlace(wire.NewReader(saved.Bytes)), &l.clock, l.sendRequest, l.roundTrip)
		l.run(rowCount)
		l.expectExact(t)
	}
}
