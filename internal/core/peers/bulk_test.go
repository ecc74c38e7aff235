package peers_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
)

// thinLink is a network on which all that us sends to ap stands in one queue, and then takes oneWay, as the way back does.
type thinLink struct {
	*network
	bytesPerSecond int
	oneWay         time.Duration
	// holdsUp, unless nil, returns when ap next reads its frames.
	holdsUp func() time.Duration
	loses   func() bool
	deliver peers.DeliverFunc

	busyUntil time.Duration
	arriving  []timedFrame
}

type timedFrame struct {
	frame
	at time.Duration
}

func newThinLink(t *testing.T, bytesPerSecond int, oneWay time.Duration) *thinLink {
	l := &thinLink{network: newNetwork(t, [3]time.Duration{}), bytesPerSecond: bytesPerSecond, oneWay: oneWay}
	for _, node := range l.nodes {
		node.RaiseVersion(version.Sixth)
	}
	return l
}

func (l *thinLink) step() {
	l.now += 5 * time.Millisecond
	for id, node := range l.nodes {
		l.clocks[id].Advance(l.now)
		node.SetWall(l.wall())
		node.Tick("")
		node.Flush()
	}
	for _, f := range l.inFlight {
		leavesAt := l.now
		if f.from == us && f.to == ap {
			l.busyUntil = max(l.busyUntil, l.now) + time.Second*time.Duration(len(f.bytes))/time.Duration(l.bytesPerSecond)
			leavesAt = l.busyUntil
		}
		if l.loses == nil || !l.loses() {
			l.arriving = append(l.arriving, timedFrame{f, leavesAt + l.oneWay})
		}
	}
	l.inFlight = nil
	l.arriving = slices.DeleteFunc(l.arriving, func(f timedFrame) bool {
		if f.at > l.now || f.to == ap && l.holdsUp != nil && l.now < l.holdsUp() {
			return false
		}
		if err := l.nodes[f.to].Receive(f.bytes, l.deliver); err != nil {
			l.Fatal(err)
		}
		return true
	})
}

func (l *thinLink) send(shard int, body []byte) peers.Shipment {
	address := peers.Address{Channel: peers.Stream, Shard: topology.ShardID(shard)}
	return l.nodes[us].SendBulk(ap, address, func(w *wire.Writer) { w.Raw(body) })
}

// flood keeps bulk waiting for a time, and returns the share of the link that it used, and the longest queue.
func (l *thinLink) flood(length time.Duration) (used float64, longest time.Duration) {
	carried, body := 0, make([]byte, l.bytesPerSecond/20)
	l.deliver = func(_ topology.NodeID, _ peers.Address, body []byte) error {
		carried += len(body)
		return nil
	}
	var latest [2]peers.Shipment
	for end := l.now + length; l.now < end; l.step() {
		for shard := range latest {
			if !latest[shard].Waits() {
				latest[shard] = l.send(shard, body)
			}
		}
		longest = max(longest, l.busyUntil-l.now)
	}
	return float64(carried) / length.Seconds() / float64(l.bytesPerSecond), longest
}

func TestBulkFillsALinkAndKeepsItsQueueShort(t *testing.T) {
	for _, bytesPerSecond := range []int{200_000, 2_000_000, 20_000_000} {
		for _, oneWay := range []time.Duration{5 * time.Millisecond, 40 * time.Millisecond, 150 * time.Millisecond} {
			l := newThinLink(t, bytesPerSecond, oneWay)
			l.flood(8 * time.Second)
			used, longest := l.flood(20 * time.Second)
			t.Logf("%d bytes a second, %v: used %.2f, queue %v", bytesPerSecond, oneWay, used, longest)
			if used < 0.85 || longest > 600*time.Millisecond {
				t.Errorf("at %d bytes a second and %v, bulk used %.2f of the link, and queued for %v", bytesPerSecond, oneWay, used, longest)
			}
		}
	}
}

func TestBulkTakesNeitherPausesNorALongerWayForAFullLink(t *testing.T) {
	const bytesPerSecond = 20_000_000
	random := rand.New(rand.NewPCG(1, 1))
	for name, fault := range map[string]func(*thinLink){
		"a longer way": func(l *thinLink) { l.oneWay += 200 * time.Millisecond },
		"pauses": func(l *thinLink) {
			var until time.Duration
			l.holdsUp = func() time.Duration {
				if l.now > until+10*time.Millisecond {
					until = l.now + time.Duration(random.Int64N(int64(300*time.Millisecond)))
				}
				return until
			}
		},
	} {
		l := newThinLink(t, bytesPerSecond, 40*time.Millisecond)
		l.flood(time.Second / 2)
		fault(l)
		l.flood(8 * time.Second)
		used, _ := l.flood(10 * time.Second)
		if t.Logf("%s: used %.2f", name, used); used < 0.7 {
			t.Errorf("after %s, bulk uses %.2f of the link", name, used)
		}
	}
}

func TestWithdrawnBulkHoldsUpNothing(t *testing.T) {
	l, sizes := newThinLink(t, 1_000_000, 20*time.Millisecond), []int{}
	l.deliver = func(_ topology.NodeID, _ peers.Address, body []byte) error {
		sizes = append(sizes, len(body))
		return nil
	}
	stale := l.send(0, make([]byte, 10_000_000))
	l.send(0, make([]byte, 50_000))
	l.nodes[us].Withdraw(stale)
	for end := l.now + time.Second; l.now < end; {
		l.step()
	}
	if !slices.Equal(sizes, []int{50_000}) || !l.nodes[us].Passed(stale) {
		t.Errorf("messages of %v bytes arrived, or the withdrawn one is still awaited", sizes)
	}
}

func TestBulkArrivesWholeAndInOrderOrNotAtAll(t *testing.T) {
	for seed := range uint64(20) {
		const shards, messages = 3, 60
		random, l := rand.New(rand.NewPCG(seed, 2)), newThinLink(t, 1_000_000, 20*time.Millisecond)
		lossy := seed%2 == 1
		l.loses = func() bool { return lossy && random.IntN(20) == 0 }
		var owed [shards][][]byte
		arrived := 0
		l.deliver = func(from topology.NodeID, address peers.Address, body []byte) error {
			if from == ap {
				return nil
			}
			index := slices.IndexFunc(owed[address.Shard], func(sent []byte) bool { return bytes.Equal(sent, body) })
			if index < 0 || index > 0 && !lossy {
				t.Fatalf("seed %d: a message of %d bytes was never sent, or is out of order", seed, len(body))
			}
			owed[address.Shard] = owed[address.Shard][index+1:]
			arrived++
			return nil
		}
		var shipments []peers.Shipment
		source := rand.NewChaCha8([32]byte{byte(seed)})
		for range messages {
			// Sizes repeat, so that one message's fragments would fit another's.
			shard, body := random.IntN(shards), make([]byte, []int{8, 300, 40_000, 40_000}[random.IntN(4)])
			source.Read(body)
			owed[shard] = append(owed[shard], body)
			shipments = append(shipments, l.send(shard, body))
			if l.nodes[us].Passed(shipments[len(shipments)-1]) {
				t.Fatalf("seed %d: a message has passed before it can have arrived", seed)
			}
			l.step()
		}
		for end := l.now + 10*time.Second; l.now < end; l.step() {
			l.nodes[ap].Send(us, peers.Address{Channel: peers.Probes}, func(*wire.Writer) {})
		}
		if waits := slices.ContainsFunc(shipments, func(s peers.Shipment) bool { return !l.nodes[us].Passed(s) }); waits {
			t.Errorf("seed %d: a message is awaited for good", seed)
		}
		if arrived < messages/3 || !lossy && arrived < messages {
			t.Errorf("seed %d: only %d messages arrived", seed, arrived)
		}
	}
}
