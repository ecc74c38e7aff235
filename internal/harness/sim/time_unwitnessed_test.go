package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/known"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
)

// In the scripts here local disks let shards serve after a power cut that nobody in reach has witnessed.
// The rules are in core/peers/unwitnessed.go.

// A blackout cuts the power of ap, and perhaps of others, and leaves out whoever could tell for how long.
type blackout struct {
	// level is the highest that ap serves meanwhile.
	level command.Level
	begin func(s scene) (rebooted []*world.Machine, end func())
}

var blackouts = map[string]blackout{
	"in a cut": {causal, func(s scene) ([]*world.Machine, func()) { return s.in(ap), s.cutOff(ap) }},
	"with a machine absent": {strong, func(s scene) ([]*world.Machine, func()) {
		absent := s.in(us)[0]
		absent.Kill()
		return s.except([]*world.Machine{absent}), func() {
			absent.Start()
			s.awaitHealthy("stuck: a node does not become ready")
		}
	}},
}

// play has the power off for a while, and starts the machines with their clocks off by skew.
func (b blackout) play(s scene, outage, skew time.Duration) (end func()) {
	s.Sleep(2 * time.Second)
	rebooted, end := b.begin(s)
	s.cutPower(rebooted...)
	s.restartAfter(outage, rebooted, slices.Repeat([]time.Duration{skew}, len(rebooted))...)
	s.expect(s.Until(10*time.Second, func() bool { return s.visit(ap).ask(b.level, "GET nothing") == "nil" }), "ap does not serve")
	return end
}

func inEachBlackout(t *testing.T, play func(scene, blackout)) {
	t.Parallel()
	for name, b := range blackouts {
		t.Run(name, func(t *testing.T) { stageWith(t, 1, onLocalDisks, func(s scene) { play(s, b) }) })
	}
}

// insists repeats a request for a few seconds, while that is refused.
func (v *visitor) insists(s scene, level command.Level, line, want string) {
	var answer string
	s.Until(3*time.Second, func() bool { answer = v.ask(level, line); return answer != "NOQUORUM" })
	s.expect(answer == want, "%s gave %q; want %q", line, answer, want)
}

func TestAWriteAfterAnUnwitnessedOutageOutlivesTheDeadlinesInIt(t *testing.T) {
	inEachBlackout(t, func(s scene, b blackout) {
		shopper := s.visit(ap)
		shopper.gets(causal, "HSET cart hat 1", "1")
		shopper.gets(causal, "EXPIRE cart 25", "1")
		shopper.gets(b.level, "SET count 100 EX 25", "OK")
		end := b.play(s, 40*time.Second, 0)
		shopper.insists(s, causal, "HSET cart boots 1", "1")
		shopper.insists(s, b.level, "INCR count", "1")
		end()
		s.settlesOn("HKEYS cart", "[boots]")
		s.settlesOn("GET count", "1")
	})
}

func TestAWriteAfterAnUnwitnessedOutageIsLaterThanThoseDuringIt(t *testing.T) {
	stageWith(t, 1, onLocalDisks, func(s scene) {
		heal := s.cutOff(ap)
		s.cutPower(s.in(ap)...)
		s.Sleep(15 * time.Second)
		s.visit(us).gets(causal, "SET price old", "OK")
		s.restartAfter(5*time.Second, s.in(ap))
		s.Until(10*time.Second, func() bool { return s.visit(ap).ask(causal, "SET price new") == "OK" })
		heal()
		s.settlesOn("GET price", "new")
	})
}

func TestLifetimesEndOnTimeAfterAnUnwitnessedOutage(t *testing.T) {
	stageWith(t, 1, onLocalDisks, func(s scene) {
		expectEarlierOnTime := s.beginLifetimes("before", 45*time.Second)
		end := blackouts["with a machine absent"].play(s, 25*time.Second, 0)
		s.Sleep(3 * time.Second)
		s.beginLifetimes("after", 3*time.Second)()
		expectEarlierOnTime()
		end()
	})
}

func TestALifetimeLastsThoughTheClocksComeBackBehindTheDisks(t *testing.T) {
	inEachBlackout(t, func(s scene, b blackout) {
		s.Sleep(12 * time.Second)
		end, holder := b.play(s, 20*time.Second, -time.Minute), s.visit(ap)
		if b.level == causal { // a region that is cut off would refuse
			s.acceptEarlyStamps(s.in(ap))
		}
		holder.insists(s, b.level, "SET lock ann NX EX 20", "OK")
		end()
		s.Sleep(2 * time.Second)
		holder.gets(strong, "SET lock bo NX", "nil")
	})
}

// Clocks that are two hours fast look like an outage of two hours, which is too long to believe.
func TestKeysThatMayHaveADeadlineWaitAfterAnOutageTooLongToBelieve(t *testing.T) {
	inEachBlackout(t, func(s scene, b blackout) {
		shopper := s.visit(ap)
		shopper.gets(b.level, "SET count 100 EX 3600", "OK")
		end := b.play(s, time.Second, 2*time.Hour)
		s.Sleep(3 * time.Second)
		shopper.gets(b.level, "GET lasting", "nil")
		if b.level == strong {
			shopper.gets(b.level, "INCR lasting", "1")
		} else { // it may have a deadline from across the cut
			shopper.gets(b.level, "INCR lasting", "NOQUORUM")
		}
		shopper.gets(b.level, "INCR count", "NOQUORUM")
		end()
		s.settlesOn("GET count", "100")
	})
}

func TestOneRightClockHoldsBackFastOnesAfterAnUnwitnessedOutage(t *testing.T) {
	t.Parallel()
	const fast = 5 * time.Minute
	for name, test := range map[string]struct {
		skews []time.Duration
		cut   bool
	}{
		"in the region":     {[]time.Duration{fast, fast, 0}, true},
		"in another region": {[]time.Duration{fast, fast, fast}, false},
	} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 1, onLocalDisks, func(s scene) { s.lockOutlastsReboot(test.cut, test.skews...) })
		})
	}
}

func TestFastClocksOfOneRegionEndNoLockIfTheyDifferOrClaimALongOutage(t *testing.T) {
	t.Parallel()
	for name, skews := range map[string][]time.Duration{
		"they differ":   {2 * time.Minute, 3 * time.Minute, 2 * time.Minute},
		"a long outage": slices.Repeat([]time.Duration{30 * time.Minute}, 3),
	} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 1, onLocalDisks, func(s scene) { s.lockOutlastsReboot(true, skews...) })
		})
	}
}

// Clocks of several regions are believed though they differ, so only the choice of the slowest keeps the lock.
func TestTheSlowestClockOfSeveralRegionsKeepsALockWhileAMachineIsAbsent(t *testing.T) {
	t.Parallel()
	stageWith(t, 1, onLocalDisks, func(s scene) {
		s.visit(us).gets(strong, "SET lock ann NX EX 60", "OK")
		s.Sleep(2 * time.Second)
		s.cutPower(s.Machines...)
		setSkew(5*time.Minute, s.in(eu)[0])
		setSkew(2*time.Minute, s.in(ap)[0])
		s.restartAfter(5*time.Second, s.except(s.in(us)[:1]))
		s.Sleep(8 * time.Second)
		s.in(us)[0].Start()
		s.awaitHealthy("stuck: a node does not become ready")
		s.visit(eu).gets(strong, "GET lock", "ann")
	})
}

// One wrong clock among those of several regions stops no write, since no deadline is out of reach.
func TestWritesGoOnBesideOneWrongClockIfNoRegionIsCutOff(t *testing.T) {
	t.Parallel()
	for _, skew := range []time.Duration{-15 * time.Second, 30 * time.Minute} {
		t.Run(skew.String(), func(t *testing.T) {
			stageWith(t, 1, onLocalDisks, func(s scene) {
				s.Sleep(2 * time.Second)
				s.cutPower(s.Machines...)
				s.restartAfter(20*time.Second, s.except(s.in(us)[:1]), skew)
				s.Sleep(8 * time.Second)
				for _, machine := range s.except(s.in(us)[:1]) {
					s.visitAt(machine).gets(causal, fmt.Sprint("SADD carts ", machine.ID), "1")
				}
				s.in(us)[0].Start()
			})
		})
	}
}

// lockOutlastsReboot takes a lock for a minute, and gives the machines of ap these clocks in a short power cut.
func (s scene) lockOutlastsReboot(cut bool, skews ...time.Duration) {
	s.visit(us).gets(strong, "SET lock ann NX EX 60", "OK")
	s.Sleep(2 * time.Second)
	heal := func() {}
	if cut {
		heal = s.cutOff(ap)
	}
	s.cutPower(s.in(ap)...)
	s.restartAfter(5*time.Second, s.in(ap), skews...)
	s.Sleep(8 * time.Second)
	heal()
	s.Sleep(2 * time.Second)
	s.visit(eu).gets(strong, "GET lock", "ann")
}

// The region cannot tell either run from one in which its clocks are right, and the outage is as long as they say.
func TestNoLifetimeEndsEarlyThoughAllClocksOfARegionOnLocalDisksAreWrong(t *testing.T) {
	t.Parallel()
	for name, play := range map[string]func(s scene){
		"ahead": func(s scene) { s.lockOutlastsReboot(true, slices.Repeat([]time.Duration{5 * time.Minute}, 3)...) },
		"behind": func(s scene) {
			const outage = 30 * time.Second
			heal, holder := blackouts["in a cut"].play(s, outage, 5*time.Second-outage), s.visit(ap)
			holder.insists(s, causal, "SET session ann EX 20", "OK")
			heal()
			holder.gets(causal, "GET session", "ann")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			known.Limit(t, "F4r", `gave "nil"`)
			stageWith(t, 1, onLocalDisks, play)
		})
	}
}
