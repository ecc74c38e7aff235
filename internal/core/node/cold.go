package node

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/quayside/tidemark/internal/core/replica"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/timeline"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/table"
)

const (
	// mostColdReads bounds those that a node has waiting for the disk. The rest go to their lanes, where
	// users take turns, and which refuse what the disk cannot serve in time.
	mostColdReads = 512
	// A lane that has yet to cache so many loads, or so much, is given no more of them.
	mostUnkept, mostUnkeptBytes = 2048, 8 << 20
)

var spareLoads = sync.Pool{New: func() any { return new(table.Load) }}

func recycle(load *table.Load) {
	load.Reset()
	spareLoads.Put(load)
}

// ColdRead is a causal or eventual read that TryRead would answer if its key were cached. It gets the key from the
// disk and is answered, all outside the lanes. Any goroutine may use it, one at a time.
type ColdRead struct {
	lane *Node
	load *table.Load
	now  Time
}

// MayBeCold reports whether a request is worth giving to TryColdRead.
func MayBeCold(request *command.Request) bool { return mayTryRead(request) && request.Block == 0 }

// TryColdRead is TryRead for a caller that could wait for the disk. If there is no answer but
// the read has Begun, the caller must have it Fetch. It keeps nothing of the request.
func (n *Node) TryColdRead(now Time, request *command.Request) (response command.Response, answered bool, read ColdRead) {
	load := spareLoads.Get().(*table.Load)
	response, answered = n.TryRead(now, request, load.Record(), nil)
	if !answered && load.Wanted() {
		if n.shared.coldReads.Add(1) <= mostColdReads {
			return response, false, ColdRead{n.LaneFor(request.Key), load, now}
		}
		n.shared.coldReads.Add(-1)
	}
	recycle(load)
	return response, answered, read
}

// Begun is false of the zero value.
func (c ColdRead) Begun() bool { return c.load != nil }

// Fetch calls done once the disk has answered, on any goroutine. That must then Answer or Abandon the read.
func (c ColdRead) Fetch(done func()) {
	state := c.lane.shared.config.State
	disk.SearchLater(state, state, c.load.Read, done)
}

// Answer ends the read. If it has no answer after all, as when a checkpoint has overtaken it, the request is for Serve.
func (c ColdRead) Answer(request *command.Request) (response command.Response, answered bool) {
	response, answered = c.lane.TryRead(c.now, request, c.load.Record(), nil)
	c.end(answered)
	return response, answered
}

// Abandon ends a read whose Patience has run out.
func (c ColdRead) Abandon() { c.end(false) }

func (c ColdRead) end(answered bool) {
	c.lane.shared.coldReads.Add(-1)
	if first := c.lane.loads.add(c.load, answered); first {
		c.lane.post(c.lane.keepLoads)
	}
}

// serveForwardedCold reports whether it has taken another node's request as a cold read. If so, a later event calls done, or else
// admit, with the request's timeout cut to what is left. There is no deadline meanwhile, since the node that waits has its own.
func (n *Node) serveForwardedCold(request *command.Request, done func(command.Response), admit func()) (taken bool) {
	if !MayBeCold(request) || request.Fresh != 0 || request.SeesRegion() { // whose times and tickets are the other node's
		return false
	}
	beganAt := n.Clock.Elapsed()
	_, _, read := n.TryColdRead(Time{Monotonic: beganAt}, request)
	if !read.Begun() {
		return false
	}
	request.Timeline = new(timeline.Timeline)
	request.Timeline.Enter(timeline.Disk, beganAt)
	read.Fetch(func() {
		response, answered := read.Answer(request)
		n.post(func() {
			request.Timeline.Enter(timeline.Queue, n.Clock.Elapsed())
			switch waited := n.Clock.Since(beganAt); {
			case answered:
				done(response)
			case waited >= Patience(request):
				done(command.Response{Error: replica.ErrSlowDisk})
			default:
				request.Timeout -= waited
				admit()
			}
		})
	})
	return true
}

// Patience returns how long after its start a request should fail, if it has no answer. Lanes notice that only at ticks.
func Patience(request *command.Request) time.Duration {
	return min(request.Timeout, command.LongestWait) - min(2*busyTick, request.Timeout/4)
}

// After returns a copy of a request with the time that it has left after a wait.
func After(waited time.Duration, request *command.Request) *command.Request {
	resumed := *request
	resumed.Timeout = max(request.Timeout-waited, time.Millisecond)
	return &resumed
}

// loads is the keys that cold reads have brought, until the lane has cached them.
type loads struct {
	// ended counts the cold reads, and answered those of them that needed nothing of the lane.
	ended, answered atomic.Uint64

	mutex  sync.Mutex
	unkept []*table.Load
	bytes  int

	spare []*table.Load // the lane's
}

func (l *loads) add(load *table.Load, answered bool) (first bool) {
	l.ended.Add(1)
	if answered {
		l.answered.Add(1)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.unkept) >= mostUnkept || l.bytes >= mostUnkeptBytes {
		recycle(load)
		return false
	}
	l.unkept = append(l.unkept, load)
	l.bytes += load.Size()
	return len(l.unkept) == 1
}

func (n *Node) keepLoads() {
	l := &n.loads
	l.mutex.Lock()
	taken := l.unkept
	l.unkept, l.bytes = l.spare, 0
	l.mutex.Unlock()
	for _, load := range taken {
		load.Keep()
		recycle(load)
	}
	clear(taken)
	l.spare = taken[:0]
}
