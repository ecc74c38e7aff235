package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// stageSpanOnItsWay plays a fault from the moment at which ap has the first part of a long span from us.
// The span must still be what brings the backlog, which would take batches far longer than the fault lasts.
func stageSpanOnItsWay(t *testing.T, fault func(s scene, largeFrom func(hlc.Region, []byte) bool)) {
	const chunkBytes = 1000
	stageWith(t, 2, func(shape *Shape) {
		withSpans(shape)
		shape.Shards, shape.Limits.ChunkBytes = 1, chunkBytes
	}, func(s scene) {
		s.Sleep(2 * time.Second)
		heal := s.isolate(s.in(ap)...)
		s.Sleep(1500 * time.Millisecond)
		for range 4 {
			s.writeKeys(us, 200, "SET %s "+fmt.Sprintf("%0*d", chunkBytes, 0), "OK")
		}
		writer := s.visit(us)
		writer.gets(causal, "SET news new", "OK")
		heal()
		s.atOnceWhen("a span arrives", func() bool {
			return s.anyReplica(s.in(ap), func(m *regional.Machine) bool { return m.SpanProgress().Received > 0 })
		})
		fault(s, func(region hlc.Region, frame []byte) bool {
			from, _ := peers.Ends(frame)
			return s.Machines[from].Region == region && len(frame) > chunkBytes
		})
		s.Network.Drops = nil
		s.expect(s.Until(15*time.Second, func() bool { return s.counter(ap, "span folds") > 0 }), "the backlog was replayed")
		writer.handTo(ap).gets(causal, "GET news", "new")
	})
}

// The followers answer pings and heartbeats at once and take no entries, as when they are far behind in applying.
func TestASpanOutlastsALogThatCommitsNothingForLong(t *testing.T) {
	t.Parallel()
	for _, stall := range []time.Duration{10 * time.Second, 25 * time.Second} {
		t.Run(stall.String(), func(t *testing.T) {
			stageSpanOnItsWay(t, func(s scene, largeFrom func(hlc.Region, []byte) bool) {
				s.Network.Drops = func(to *world.Machine, frame []byte) bool { return to.Region == ap && largeFrom(ap, frame) }
				s.Sleep(stall)
				s.expect(s.counter(us, "spans given up") == 0, "the span was given up")
				s.expect(s.counter(us, "span windows resent") == 0, "parts that had arrived were sent again")
			})
		})
	}
}

func TestASpanThatWasGivenUpIsResumed(t *testing.T) {
	t.Parallel()
	stageSpanOnItsWay(t, func(s scene, largeFrom func(hlc.Region, []byte) bool) {
		s.Network.Drops = func(to *world.Machine, frame []byte) bool { return to.Region == ap && largeFrom(us, frame) }
		s.expect(s.Until(30*time.Second, func() bool { return s.counter(us, "spans given up") > 0 }), "batches rest for good")
	})
}
