package sim

// In these scripts a few clients keep every lane busy while ap returns from a cut.

import (
	"fmt"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
)

func whileBusy(adjust func(*Shape)) func(*Shape) {
	return func(shape *Shape) {
		adjust(shape)
		shape.Limits.BusyPerSecond = 1
	}
}

// shopDuring has a client write at every machine for as long as a script runs, and none of them may fail.
func (s scene) shopDuring(script func()) {
	ended := false
	s.Together(len(s.Machines)+1, func(index int) {
		if index == len(s.Machines) {
			s.Sleep(500 * time.Millisecond)
			script()
			ended = true
			return
		}
		shopper := s.visitAt(s.Machines[index])
		for round := 1; !ended; round++ {
			shopper.gets(causal, fmt.Sprint("INCR shopper", index), fmt.Sprint(round))
			s.Sleep(20 * time.Millisecond)
		}
	})
}

func TestABusyRegionThatAwaitsALeapRefusesStrongCallsAtOnce(t *testing.T) {
	stageWith(t, 2, whileBusy(withSpans), func(s scene) {
		b := s.cutAndWrite()
		s.Sleep(20 * time.Second)
		s.shopDuring(func() {
			b.heal()
			b.await(us, spanArriving)
			began := s.Now()
			b.writers[ap].gets(strong, "INCR sold", "NOQUORUM")
			s.expect(s.Now()-began < 100*time.Millisecond, "the refusal took %v", s.Now()-began)
			b.writers[us].gets(strong, "INCR sold", "1")
			refusal := b.writers[ap].askPatiently(strong, "INCR", "sold")
			s.expect(refusal == "", "a call with time to wait got %s", refusal)
		})
		b.converge()
		s.settlesOn("GET sold", "2")
	})
}

func TestABusyLaneRevealsABacklogInPiecesOfAChunk(t *testing.T) {
	const writes, chunkBytes, leastRecordBytes = 1500, 16 << 10, 40
	stageWith(t, 2, whileBusy(func(shape *Shape) {
		usualLimits(shape)
		shape.Shards, shape.Limits.ChunkBytes = 1, chunkBytes
	}), func(s scene) {
		heal := s.cutOff(ap)
		writer := s.visit(ap)
		for count := range writes {
			writer.gets(causal, "INCR views", fmt.Sprint(count+1))
			s.Sleep(10 * time.Millisecond)
		}
		s.Sleep(2 * time.Second)
		leader, _, _ := s.cast(us)
		var shown, most uint64
		s.shopDuring(func() {
			heal()
			// The last batch is not a whole chunk, and so goes in as live traffic does.
			for began := s.Now(); shown < writes/2 && s.Now()-began < recoveryBound; s.Sleep(time.Millisecond) {
				var now uint64
				leader.Visit(func(n *node.Node) { now = n.Replica(0).Regional().Position(ap).RevealedNumber })
				shown, most = now, max(most, now-shown)
			}
		})
		s.expect(shown >= writes/2 && most <= chunkBytes/2/leastRecordBytes, "%d writes show, and %d came at once", shown, most)
		s.settlesOn("GET views", fmt.Sprint(writes))
	})
}
