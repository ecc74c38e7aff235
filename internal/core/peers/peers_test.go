package peers_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/wire"
)

const (
	us topology.NodeID = iota
	eu
	ap
)

type frame struct {
	from, to topology.NodeID
	bytes    []byte
}

// network has one node in each region.
type network struct {
	*testing.T
	layout *topology.Map
	boots  uint64
	now    time.Duration
	nodes  [3]*peers.Peers
	clocks [3]hlc.Clock
	skews  [3]time.Duration

	complaint string // of every node
	cut       bool   // between us and ap
	inFlight  []frame
	heard     []uint64 // by ap
}

func newNetwork(t *testing.T, skews [3]time.Duration) *network {
	n := &network{T: t, skews: skews}
	n.layout = topology.New([...]string{"us", "eu", "ap"}, 0, []topology.Node{{Region: 0}, {Region: 1}, {Region: 2}}, 1)
	for id := range ap + 1 {
		n.start(id)
	}
	n.run(time.Second)
	return n
}

func (n *network) start(id topology.NodeID) {
	n.boots++
	n.nodes[id] = peers.New(peers.Config{
		Self: id, Boot: n.boots, Lanes: []peers.Lane{{Map: n.layout, Clock: &n.clocks[id]}},
		Send: func(to topology.NodeID, _ peers.Connection, bytes []byte) {
			n.inFlight = append(n.inFlight, frame{id, to, slices.Clone(bytes)})
		},
	})[0]
}

func (n *network) wall() time.Time { return time.Unix(2e9, 0).Add(n.now) }

func (n *network) run(duration time.Duration) {
	for end := n.now + duration; n.now < end; {
		n.now += 10 * time.Millisecond
		for id, node := range n.nodes {
			n.clocks[id].Advance(n.now)
			node.SetWall(n.wall().Add(n.skews[id]))
			node.Tick(n.complaint)
			node.Flush()
		}
		for ; len(n.inFlight) > 0; n.inFlight = n.inFlight[1:] {
			n.deliver(n.inFlight[0])
		}
	}
}

func (n *network) deliver(f frame) {
	if n.cut && f.from != eu && f.to != eu {
		return
	}
	if err := n.nodes[f.to].Receive(slices.Clone(f.bytes), func(_ topology.NodeID, _ peers.Address, body []byte) error {
		n.heard = append(n.heard, wire.NewReader(body).Uint())
		return nil
	}); err != nil {
		n.Fatal(err)
	}
}

// post returns a frame with a message from us to ap, and leaves its delivery to the caller.
func (n *network) post(message uint64) frame {
	n.nodes[us].Send(ap, peers.Address{}, func(w *wire.Writer) { w.Uint(message) })
	n.clocks[us].Advance(n.nodes[us].Earlier(time.Hour))
	n.nodes[us].Flush()
	index := slices.IndexFunc(n.inFlight, func(f frame) bool { return f.from == us })
	posted := n.inFlight[index]
	n.inFlight = slices.Delete(n.inFlight, index, index+1)
	return posted
}

func (n *network) expect(messages ...uint64) {
	n.Helper()
	if !slices.Equal(n.heard, messages) {
		n.Errorf("heard %v, want %v", n.heard, messages)
	}
}

func TestAMessageArrivesAtMostOnce(t *testing.T) {
	n := newNetwork(t, [3]time.Duration{})
	var frames []frame
	for message := range uint64(20_000) {
		frames = append(frames, n.post(message))
	}
	// 4097 and 8193 take the place of 1 in the window. 2 comes too late to tell.
	for _, index := range []int{1, 0, 1, 0, 100, 50, 100, 4097, 1, 8193, 4097, 19_999, 19_000, 19_000, 2} {
		n.deliver(frames[index])
	}
	n.expect(1, 0, 100, 50, 4097, 8193, 19_999, 19_000)
}

func TestRestartsRepeatNothing(t *testing.T) {
	n := newNetwork(t, [3]time.Duration{})
	first := n.post(1)
	n.deliver(first)
	n.start(us)
	n.run(time.Second)
	second := n.post(2)
	n.deliver(second)
	n.deliver(first)
	n.start(ap)
	n.deliver(second)
	n.run(time.Second)
	n.deliver(n.post(3))
	n.expect(1, 2, 3)
}

func TestFramesGoRoundACutLinkUntilItHeals(t *testing.T) {
	n := newNetwork(t, [3]time.Duration{})
	n.cut = true
	n.run(time.Second)
	n.deliver(n.post(1))
	n.run(10 * time.Millisecond)
	n.expect(1)
	n.cut = false
	if n.run(time.Second); n.post(2).to != ap {
		t.Error("frames still detour after the heal")
	}
}

func TestOneWrongWallClockIsIgnored(t *testing.T) {
	for _, skew := range []time.Duration{time.Hour, -time.Hour, 500 * time.Millisecond} {
		n := newNetwork(t, [3]time.Duration{us: skew})
		for id := range n.clocks {
			if off := n.clocks[id].Now().Sub(hlc.At(n.wall())); off.Abs() > 50*time.Millisecond {
				t.Errorf("with one clock off by %v, node %d is off by %v", skew, id, off)
			}
		}
	}
}

func TestAMessageThatHasBeenLongOnItsWayIsDropped(t *testing.T) {
	n := newNetwork(t, [3]time.Duration{})
	late, justInTime := n.post(1), n.post(2)
	n.cut = true
	n.wait(peers.LongestDelay - time.Second)
	n.cut = false
	n.deliver(justInTime)
	n.wait(2 * time.Second)
	n.deliver(late) // it keeps time with the one before, so only its echo shows its age
	n.expect(2)
	n.run(time.Second)
	n.deliver(n.post(3))
	n.expect(2, 3)
	n.expectNoLapse()
}

func TestAMessageThatWaitedInAProcessThatStoodStillIsNotSent(t *testing.T) {
	n := newNetwork(t, [3]time.Duration{})
	n.nodes[us].Send(ap, peers.Address{}, func(w *wire.Writer) { w.Uint(1) })
	n.wait(peers.LongestStep + time.Second)
	n.nodes[ap].Tick("")
	n.nodes[ap].Flush()
	for _, f := range n.inFlight { // so that us hears before it speaks
		n.deliver(f)
	}
	n.run(time.Second)
	n.deliver(n.post(2))
	n.expect(2)
}

// wait lets time pass with no frames.
func (n *network) wait(duration time.Duration) {
	n.now += duration
	for id := range n.clocks {
		n.clocks[id].Advance(n.now)
	}
}

func (n *network) expectNoLapse() {
	n.Helper()
	for _, node := range n.nodes {
		if err := node.LongPause(); err != nil {
			n.Error(err)
		}
	}
}

func TestAClockThatRanSlowThroughALongCutHasNotStopped(t *testing.T) {
	n := newNetwork(t, [3]time.Duration{})
	const cut = 30 * 24 * time.Hour
	n.clocks[eu].Advance(n.now + cut + cut/1000)
	n.wait(cut)
	for round := range uint64(3) {
		if round == 2 {
			n.nodes[us].Send(ap, peers.Address{}, func(w *wire.Writer) { w.Uint(1) })
		}
		for id, node := range n.nodes {
			n.clocks[id].Advance(n.clocks[id].Elapsed() + time.Second)
			node.Tick("")
			node.Flush()
		}
		for ; len(n.inFlight) > 0; n.inFlight = n.inFlight[1:] {
			n.deliver(n.inFlight[0])
		}
	}
	n.expect(1)
	n.expectNoLapse()
}

// The snapshot is a second process with the same boot, which has sent less than the first went on to.
func TestAProcessThatWasResumedFromASnapshotIsToldSo(t *testing.T) {
	n := newNetwork(t, [3]time.Duration{})
	n.boots = n.nodes[ap].Boot() - 1
	n.start(ap)
	n.deliver(n.post(1))
	n.expect()
	if n.nodes[ap].LongPause() == nil {
		t.Error("it goes on, although it has forgotten what it acknowledged")
	}
}

func TestANodeKnowsOfALongPauseBeforeItsNextTick(t *testing.T) {
	n := newNetwork(t, [3]time.Duration{})
	n.run(10 * time.Second)
	waiting := n.post(1)
	if n.nodes[ap].JustWoken() {
		t.Error("a node that runs has just woken")
	}
	n.now += 20 * time.Second
	n.clocks[ap].Advance(n.now)
	if n.deliver(waiting); !n.nodes[ap].JustWoken() {
		t.Error("a frame that had waited hid the pause")
	}
	if n.run(50 * time.Millisecond); n.nodes[ap].JustWoken() {
		t.Error("a tick did not end that")
	}
}
