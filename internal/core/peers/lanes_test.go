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

// laned is a node with two lanes, each of which has the shard of its own number.
type laned struct {
	*testing.T
	lanes  []*peers.Peers
	clocks [2]hlc.Clock
	other  topology.NodeID
	taken  []taken

	sent [][]byte
}

type taken struct {
	lane            int
	message         uint64
	overtaken, late bool
}

// acquainted returns two nodes that have heard each other in both lanes.
func acquainted(t *testing.T) (sender, receiver *laned) {
	sender, receiver = newLaned(t, us, eu), newLaned(t, eu, us)
	for range 2 {
		for lane := range 2 {
			receiver.read(lane, sender.post(lane, 0))
			sender.read(lane, receiver.post(lane, 0))
		}
	}
	receiver.taken = nil
	sender.sent = nil
	return sender, receiver
}

func newLaned(t *testing.T, self, other topology.NodeID) *laned {
	n := &laned{T: t, other: other}
	layout := topology.New([...]string{"us", "eu", "ap"}, 0, []topology.Node{{Region: 0}, {Region: 1}, {Region: 2}}, 2)
	n.lanes = peers.New(peers.Config{
		Self: self, Boot: uint64(self) + 1, Send: n.send, Wake: func(int) {},
		Lanes:  []peers.Lane{{Map: layout, Clock: &n.clocks[0]}, {Map: layout, Clock: &n.clocks[1]}},
		LaneOf: func(address peers.Address) int { return int(address.Shard) },
	})
	return n
}

func (n *laned) send(_ topology.NodeID, _ peers.Connection, frame []byte) {
	n.sent = append(n.sent, slices.Clone(frame))
}

func (n *laned) transmit(lane int, message uint64) {
	n.lanes[lane].Send(n.other, peers.Address{Shard: topology.ShardID(lane)}, func(w *wire.Writer) { w.Uint(message) })
	n.clocks[lane].Advance(n.lanes[lane].Earlier(time.Hour))
	n.lanes[lane].Flush()
}

func (n *laned) post(lane int, message uint64) (frame []byte) {
	n.transmit(lane, message)
	return n.sent[len(n.sent)-1]
}

func (n *laned) deliverIn(lane int) peers.DeliverFunc {
	return func(from topology.NodeID, _ peers.Address, body []byte) error {
		own := n.lanes[lane]
		n.taken = append(n.taken, taken{lane, wire.NewReader(body).Uint(), own.Overtaken(from), own.Late(from)})
		return nil
	}
}

func (n *laned) read(lane int, frame []byte) {
	if err := n.lanes[lane].Receive(frame, n.deliverIn(lane)); err != nil {
		n.Fatal(err)
	}
}

func (n *laned) collect(lane int) {
	for _, parcel := range n.lanes[lane].Collect() {
		if err := n.lanes[lane].Deliver(&parcel, n.deliverIn(lane)); err != nil {
			n.Fatal(err)
		}
	}
}

func (n *laned) expect(want ...taken) {
	n.Helper()
	if !slices.Equal(n.taken, want) {
		n.Errorf("took %+v, want %+v", n.taken, want)
	}
}

func TestAMessageReachesItsLaneOnceWhicheverLanesReadIt(t *testing.T) {
	sender, receiver := acquainted(t)
	frame := sender.post(1, 7)
	receiver.read(0, frame)
	receiver.expect()
	receiver.read(1, frame)
	receiver.collect(1)
	receiver.expect(taken{lane: 1, message: 7})
}

func TestAMessageIsOvertakenWhileItWaitsForItsLane(t *testing.T) {
	sender, receiver := acquainted(t)
	receiver.read(0, sender.post(1, 1))
	receiver.read(1, sender.post(1, 2))
	receiver.collect(1)
	receiver.expect(taken{lane: 1, message: 2}, taken{lane: 1, message: 1, overtaken: true})
}

func TestAMessageAgesWhileItWaitsForItsLane(t *testing.T) {
	for wait, want := range map[time.Duration][]taken{
		peers.LongestStep + time.Second:  {{lane: 1, message: 1, late: true}},
		peers.LongestDelay + time.Second: nil,
	} {
		sender, receiver := acquainted(t)
		receiver.read(0, sender.post(1, 1))
		receiver.clocks[1].Advance(wait)
		receiver.collect(1)
		receiver.expect(want...)
	}
}

func TestALaneThatIsFarBehindAnotherLosesNothing(t *testing.T) {
	sender, receiver := acquainted(t)
	slow := sender.post(1, 1)
	for range 10_000 {
		receiver.read(1, sender.post(0, 2))
	}
	receiver.read(1, slow)
	receiver.expect(taken{lane: 1, message: 1})
}

func TestALaneKnowsTheHeaderOfAMessageThatIsHandedOver(t *testing.T) {
	const stamp = hlc.Timestamp(1 << 50)
	sender, receiver := acquainted(t)
	sender.clocks[1].Observe(stamp)
	receiver.clocks[0].Advance(time.Second)
	receiver.clocks[1].Advance(time.Second)
	receiver.read(0, sender.post(1, 1))
	receiver.collect(1)
	if silence := receiver.lanes[1].Silence(us); silence != 0 || receiver.clocks[1].Now() < stamp {
		t.Errorf("it has not heard the sender for %v, and its clock is %d", silence, receiver.clocks[1].Now())
	}
}

func TestWhatWaitsForALaneIsBounded(t *testing.T) {
	const count = 100
	sender, receiver := acquainted(t)
	for range count {
		sender.lanes[1].Send(eu, peers.Address{Shard: 1}, func(w *wire.Writer) { w.Raw(make([]byte, 1<<20)) })
		receiver.read(0, sender.sent[0])
		sender.sent = nil
	}
	if waiting := len(receiver.lanes[1].Collect()); waiting == 0 || waiting > count/2 {
		t.Errorf("%d of %d large frames wait", waiting, count)
	}
}
