package peers_test

import (
	"testing"
	"time"
)

// runLagging is run with all frames to and from us held for a while.
func (n *network) runLagging(duration, lag time.Duration, observe func()) {
	const step = 10 * time.Millisecond
	held := map[time.Duration][]frame{}
	for end := n.now + duration; n.now < end; observe() {
		n.now += step
		for id, node := range n.nodes {
			n.clocks[id].Advance(n.now)
			node.SetWall(n.wall().Add(n.skews[id]))
			node.Work()
			node.Tick("")
			node.Flush()
		}
		for _, f := range n.inFlight {
			due := n.now
			if f.from == us || f.to == us {
				due += lag
			}
			held[due] = append(held[due], f)
		}
		n.inFlight = nil
		for _, f := range held[n.now] {
			n.deliver(f)
		}
	}
}

func TestASlowNetworkIsNotBlamedOnTheClock(t *testing.T) {
	const lag = 2 * time.Second
	for _, skew := range []time.Duration{0, 10 * time.Second, -10 * time.Second} {
		n := newNetwork(t, [3]time.Duration{us: skew})
		n.runLagging(5*lag, lag, func() {
			reported := n.nodes[us].ClockError()
			if reported.Abs() > skew.Abs() || (reported-skew).Abs() > 2*lag {
				t.Fatalf("a clock that is off by %v is said to be off by %v", skew, reported)
			}
			if n.nodes[eu].ClockError() != 0 {
				t.Fatalf("a right clock is said to be off by %v", n.nodes[eu].ClockError())
			}
		})
	}
}
