package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// eu has no room, so us keeps its stream from long before the cut. That stream is smaller than a merge's memory,
// but its keys are all different, and fill that before the merge has come to anything that ap lacks.
func TestARegionThatTakesNothingDoesNotStopAnothersSpans(t *testing.T) {
	stageWith(t, 1, func(shape *Shape) {
		withSpans(shape)
		shape.Limits.SpanBytes = 200_000
	}, func(s scene) {
		s.Sleep(2 * time.Second)
		for _, machine := range s.in(eu) {
			machine.SetRoom(peers.Exhausted)
		}
		s.Sleep(time.Second)
		s.writeKeys(us, 1, "SET %s v", "OK") // or the next would seem a backlog, and bring a target too soon
		s.Sleep(300 * time.Millisecond)
		s.writeKeys(us, 1200, "SET %s v", "OK")
		s.Sleep(time.Second)
		heal := s.isolate(s.in(ap)...)
		s.Sleep(1500 * time.Millisecond)
		s.writeKeys(us, 600, "SET %s w", "OK")
		writer, key := s.visit(us), s.keyIn(0, "news")
		writer.gets(causal, "SET "+key+" new", "OK")
		heal()
		s.Sleep(15 * time.Second)
		writer.handTo(ap).gets(causal, "GET "+key, "new")
		s.expect(s.counter(ap, "span folds") > 0, "the backlog was replayed")
		for _, machine := range s.in(eu) {
			machine.SetRoom(peers.Ample)
		}
	})
}

// The backlog makes a chain of more spans than ap may hold, so it can only come in batches.
func TestBatchesGoOnOnceAChainOfSpansHasNoRoom(t *testing.T) {
	stageWith(t, 2, func(shape *Shape) {
		withSpans(shape)
		shape.Limits.SpanBytes = 512
	}, func(s scene) {
		s.Sleep(2 * time.Second)
		heal := s.isolate(s.in(ap)...)
		s.Sleep(1500 * time.Millisecond)
		s.writeKeys(us, 1200, "SET %s v", "OK")
		writer, key := s.visit(us), s.keyIn(0, "news")
		writer.gets(causal, "SET "+key+" new", "OK")
		heal()

		var last [2]hlc.Timestamp // how far ap has the stream: in batches, and in spans
		var longestStall time.Duration
		movedAt, written := s.Now(), s.furthestIn(us, us)[0]
		arrived := s.Until(time.Minute, func() bool {
			if now := s.furthestIn(ap, us); now != last {
				last, movedAt = now, s.Now()
			}
			longestStall = max(longestStall, s.Now()-movedAt)
			return last[0] >= written
		})
		s.expect(arrived && longestStall < 2*time.Second, "the stream stood still for %v", longestStall)
		s.expect(s.counter(ap, "spans that had no room") > 0, "the chain was too short")
		s.Sleep(time.Second)
		writer.handTo(ap).gets(causal, "GET "+key, "new")
	})
}

// furthestIn returns how far a region has an origin's stream of the first shard: closed, and with the spans that wait.
func (s scene) furthestIn(region, origin hlc.Region) (furthest [2]hlc.Timestamp) {
	for _, machine := range s.in(region) {
		machine.Visit(func(n *node.Node) {
			held := n.Replica(0).Regional()
			furthest[0] = max(furthest[0], held.Position(origin).Closed)
			furthest[1] = max(furthest[1], held.SpannedTo(origin, hlc.Never))
		})
	}
	return furthest
}

// writeKeys sends a command for each of so many keys of the first shard.
func (s scene) writeKeys(region hlc.Region, count int, format, reply string) {
	const writers = 30
	s.Together(writers, func(first int) {
		writer := s.visit(region)
		for index := first; index < count; index += writers {
			writer.gets(causal, fmt.Sprintf(format, s.keyIn(0, fmt.Sprint("k", index))), reply)
		}
	})
}
