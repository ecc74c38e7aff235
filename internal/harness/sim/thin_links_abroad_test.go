package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/known"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// limitLinksAbroad has all that one region sends to another stand in one queue, which empties at a rate.
func (s scene) limitLinksAbroad(bytesPerSecond int) (lift func()) {
	var frameBytes int
	var busyUntil [hlc.Regions][hlc.Regions]time.Duration
	// Only Drops is shown a frame, and it is asked just before LinkLag.
	s.Network.Drops = func(_ *world.Machine, frame []byte) bool {
		frameBytes = len(frame)
		return false
	}
	s.Network.LinkLag = func(from, to *world.Machine) time.Duration {
		if from.Region == to.Region {
			return 0
		}
		until := &busyUntil[from.Region][to.Region]
		*until = max(*until, s.Now()) + time.Second*time.Duration(frameBytes)/time.Duration(bytesPerSecond)
		return *until - s.Now()
	}
	return func() {
		s.Network.Drops, s.Network.LinkLag = nil, nil
		s.Sleep(s.Network.Horizon - s.Now())
	}
}

// The writes take half of a link, so the other half could carry the backlog in as long as the cut has lasted.
func TestRegionsCatchUpAfterAShortCutOverLinksThatAreHalfUsed(t *testing.T) {
	t.Parallel()
	catchUpOverHalfUsedLinks(t, 100_000, 10)
}

// Pings, reports and the frontier's news take most of what the writes leave of such a link.
func TestRegionsCatchUpAfterAShortCutOverLinksOfOneMegabit(t *testing.T) {
	t.Parallel()
	known.Bug(t, "A402", "us is still behind")
	catchUpOverHalfUsedLinks(t, 10_000, 100)
}

func catchUpOverHalfUsedLinks(t *testing.T, valueBytes, keys int) {
	const cut, every = 10 * time.Second, 160 * time.Millisecond
	stageWith(t, 1, withShards(3, 3), func(s scene) {
		s.Sleep(4 * time.Second)
		defer s.limitLinksAbroad(2 * valueBytes * int(time.Second/every))()
		value, ended := strings.Repeat("x", valueBytes), false
		arrives := func(key string) bool {
			s.visit(ap).gets(causal, "SET "+key+" v", "OK")
			s.Sleep(2 * time.Second)
			return s.visit(us).ask(eventual, "GET "+key) == "v"
		}
		s.Together(hlc.Regions+1, func(index int) {
			if index < hlc.Regions {
				for count := 0; !ended; count++ {
					s.Go(func() {
						s.visit(hlc.Region(index)).ask(eventual, fmt.Sprint("SET k", index, ":", count%keys, " ", value))
					})
					s.Sleep(every)
				}
				return
			}
			s.Sleep(5 * time.Second)
			s.expect(arrives("before"), "the links are too slow even with no cut")
			heal := s.isolate(s.in(ap)...)
			s.Sleep(cut)
			heal()
			s.Sleep(4 * cut)
			s.expect(arrives("after"), "%v after the heal, us is still behind ap", 4*cut)
			ended = true
		})
	})
}
