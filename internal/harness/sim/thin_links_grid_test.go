package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// thinHeal is a cut of ap, under a load that takes a share of every link between regions.
type thinHeal struct {
	bytesPerSecond, percent int
	roundTrip               time.Duration
	valueBytes, keys        int
	level                   command.Level
	adjust                  func(*Shape)
}

func (h thinHeal) String() string {
	return fmt.Sprintf("%d%% of %d kB a second, %v", h.percent, h.bytesPerSecond/1000, h.roundTrip)
}

func TestABacklogCrossesThinLinksOnceAndHoldsUpNoStrongRequest(t *testing.T) {
	t.Parallel()
	// Every two of a load, a round trip and a rate come together once.
	rates := []int{800_000, 1_500_000, 3_000_000}
	for row, percent := range []int{25, 45, 60} {
		for column, roundTrip := range []time.Duration{10 * time.Millisecond, 80 * time.Millisecond, 250 * time.Millisecond} {
			rate := rates[(row+column)%len(rates)]
			h := thinHeal{rate, percent, roundTrip, rate / 25, 10, eventual, func(*Shape) {}}
			t.Run(h.String(), h.play)
		}
	}
}

func TestEveryKindOfCatchingUpSharesAThinLink(t *testing.T) {
	t.Parallel()
	for name, adjust := range map[string]func(*thinHeal, *Shape){
		"several lanes": func(_ *thinHeal, shape *Shape) { shape.Shards = 6; shape.fixLanes(3) },
		"large values":  func(h *thinHeal, _ *Shape) { h.valueBytes = 400_000 },
		"strong logs":   func(h *thinHeal, _ *Shape) { h.level = strong },
		"snapshots":     func(h *thinHeal, shape *Shape) { h.level, shape.Limits.LogBytes = strong, 64<<10 },
		"copies":        func(h *thinHeal, shape *Shape) { h.keys, shape.Limits.BacklogBytes = 80, 100_000 },
	} {
		h := thinHeal{1_000_000, 50, 80 * time.Millisecond, 20_000, 10, eventual, nil}
		adjust(&h, new(Shape))
		h.adjust = func(shape *Shape) { adjust(new(thinHeal), shape) }
		t.Run(name, h.play)
	}
}

// Few keys are written twice, so a span is no smaller than its batches.
func TestAHealByLeapsOverThinLinksEnds(t *testing.T) {
	t.Parallel()
	thinHeal{1_000_000, 50, 80 * time.Millisecond, 20_000, 300, eventual, func(shape *Shape) { shape.Limits.SpanWrites = 20 }}.play(t)
}

func (h thinHeal) play(t *testing.T) {
	const cut, promptly = 10 * time.Second, 2500 * time.Millisecond
	stageWith(t, 1, func(shape *Shape) {
		withShards(3, 3)(shape)
		shape.RoundTrips = [hlc.Regions]time.Duration{h.roundTrip, h.roundTrip, h.roundTrip}
		h.adjust(shape)
	}, func(s scene) {
		s.Sleep(4 * time.Second)
		lift := s.limitLinksAbroad(h.bytesPerSecond)
		carried, lag := 0, s.Network.LinkLag // from eu to ap
		seeFrame, frameBytes := s.Network.Drops, 0
		s.Network.Drops = func(to *world.Machine, frame []byte) bool {
			frameBytes = len(frame)
			return seeFrame(to, frame)
		}
		s.Network.LinkLag = func(from, to *world.Machine) time.Duration {
			if from.Region == eu && to.Region == ap {
				carried += frameBytes
			}
			return lag(from, to)
		}
		value, ended := strings.Repeat("x", h.valueBytes), false
		every := time.Second * time.Duration(100*h.valueBytes) / time.Duration(h.bytesPerSecond*h.percent)
		writers := []hlc.Region{us, eu, ap}
		if h.level == strong { // it crosses a link for each replica, and once more when it is published
			writers, every = []hlc.Region{eu}, 4*every
		}
		for _, region := range writers {
			s.Go(func() {
				for count := 0; !ended; count++ {
					s.Go(func() { s.raw(s.in(region)[0], h.level, "SET", fmt.Sprint("k", region, ":", count%h.keys), value) })
					s.Sleep(every)
				}
			})
		}
		// inStep reports whether what each region writes now soon shows in the next, and ap takes a strong write.
		inStep := func() bool {
			all := true
			s.Together(hlc.Regions, func(from int) {
				read := parse(causal, "GET", "news")
				read.Past, read.Timeout = s.raw(s.in(hlc.Region(from))[1], causal, "INCR", "news").Past, time.Second+2*h.roundTrip
				served := s.in(hlc.Region(from+1) % hlc.Regions)[1].Call(&read).Error == nil
				all = all && served
			})
			write := parse(strong, "INCR", "returned")
			write.Timeout = promptly
			return all && s.in(ap)[1].Call(&write).Error == nil
		}
		s.Sleep(2 * time.Second)
		carried = 0
		s.Sleep(8 * time.Second)
		usual := carried / 8
		s.expect(s.Until(5*time.Second, inStep), "the links are too slow even with no cut")

		heal := s.isolate(s.in(ap)...)
		s.Sleep(cut)
		heal()
		healedAt, draining := s.Now(), true
		carried = 0
		var slowest time.Duration
		for _, region := range []hlc.Region{us, eu} {
			s.Go(func() {
				for count := 0; draining; count++ {
					began, write := s.Now(), parse(strong, "INCR", fmt.Sprint("stayed", region, ":", count))
					write.Timeout = promptly
					failure := s.in(region)[2].Call(&write).Error
					s.expect(failure == nil, "%v after the heal, a strong write in region %d got %v", began-healedAt, region, failure)
					slowest = max(slowest, s.Now()-began)
					s.Sleep(500 * time.Millisecond)
				}
			})
		}
		needed := cut * time.Duration(usual) / time.Duration(h.bytesPerSecond-usual)
		caughtUp := s.Until(2*needed+promptly, inStep)
		took := s.Now() - healedAt
		owed := int(float64(usual) * (cut + took).Seconds())
		fmt.Fprintf(t.Output(), "caught up in %v of %v needed, sent %d%% of what was owed, slowest strong write %v\n", took, needed, 100*carried/owed, slowest)
		s.expect(caughtUp, "the regions are behind after %v, and the spare rate needs %v", took, needed)
		s.expect(carried < owed*5/4, "%d bytes were sent where %d were owed", carried, owed)
		ended, draining = true, false
		s.Sleep(2 * promptly)
		lift()
	})
}
