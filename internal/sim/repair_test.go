package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/command"
	"github.com/quayside/tidemark/internal/hlc"
	"github.com/quayside/tidemark/internal/node"
	"github.com/quayside/tidemark/internal/sim/world"
)

// stageAtFullSize is stage with the limits of production, changed by tune.
func stageAtFullSize(t *testing.T, tune func(*node.Limits), script func(scene)) {
	stageWith(t, 3, func(shape *Shape) {
		shape.Limits, shape.Timeout, shape.DeletesAll = node.DefaultLimits(), 2*time.Second, false
		if tune != nil {
			tune(&shape.Limits)
		}
	}, script)
}

// raw insists on a request that the history does not record.
func (s scene) raw(machine *world.Machine, level command.Level, words ...string) command.Response {
	request := command.Request{Command: parse(level, words...).Command, Level: level, Timeout: 2 * time.Second}
	return s.insist([]*world.Machine{machine}, request, 5*time.Second)
}

func (s scene) counter(region hlc.Region, name string) (total uint64) {
	for _, machine := range s.in(region) {
		total += machine.Status().Counters[name]
	}
	return total
}

func TestAnOutdatedTombstoneLeavesACountAlone(t *testing.T) {
	stageAtFullSize(t, nil, func(s scene) {
		machine := s.in(us)[0]
		do := func(words ...string) string { return string(s.raw(machine, command.Strong, words...).Reply) }
		for s.Now()%(5*time.Second) > 500*time.Millisecond {
			s.Sleep(100 * time.Millisecond)
		}
		do("INCRBY", "k", "5")
		do("DEL", "k")
		for filler := range 100 { // other deletions, so that the two graves fall in different rounds
			words := []string{"HDEL", fmt.Sprint("filler", filler)}
			for field := range 256 {
				words = append(words, fmt.Sprint(field))
			}
			s.raw(machine, command.Causal, words...)
		}
		do("INCRBY", "k", "2")
		do("DEL", "k")
		s.Sleep(time.Second)
		heal := s.isolate(s.in(ap)...)
		s.Sleep(20 * time.Second) // us and eu collect both graves
		do("SET", "k", "100")
		before := s.counter(ap, "tombstones collected")
		heal()
		s.Until(10*time.Second, func() bool { return s.counter(ap, "tombstones collected") > before })
		reply := do("INCR", "k")
		s.Sleep(10 * time.Second)
		got := do("GET", "k")
		s.expect(got == "$3\r\n101\r\n", "SET 100, INCR gave %q, then GET gives %q", reply, got)
	})
}

func TestAWriteAfterRecoveryFollowsThoseTakenBack(t *testing.T) {
	stageAtFullSize(t, nil, func(s scene) {
		s.Sleep(2 * time.Second)
		backups := backUp(s.in(us))
		for lag := time.Duration(0); lag < 8*time.Second; lag += 20 * time.Millisecond { // ap's link to eu congests
			s.Network.LinkLag = func(from, to *world.Machine) time.Duration {
				if from.Region == ap && to.Region == eu {
					return lag
				}
				return 0
			}
			s.Sleep(40 * time.Millisecond)
		}
		a := s.must(s.in(ap)[0], command.Causal, nil, "SET", "a", "1")
		s.must(s.in(us)[0], command.Causal, a, "SET", "w1", "1")
		s.Sleep(300 * time.Millisecond)
		s.restartOn(us, backups)
		s.Until(5*time.Second, func() bool { return s.in(us)[0].Status().Ready })
		w2 := s.must(s.in(us)[0], command.Causal, nil, "SET", "w2", "mine")
		s.expectValue(s.must(s.in(eu)[0], command.Causal, w2, "GET", "w2"), "mine")
		s.Network.LinkLag = nil
		s.Sleep(10 * time.Second)
	})
}

// us is copying from eu when eu loses its disks. ap is whole throughout.
func TestARepairSurvivesTheLossOfItsSource(t *testing.T) {
	stageAtFullSize(t, func(limits *node.Limits) { limits.ChunkBytes = 200 }, func(s scene) {
		for index := range 300 {
			s.raw(s.in(eu)[0], command.Causal, "SET", fmt.Sprint("k", index), "some value")
		}
		s.Sleep(3 * time.Second)
		stop := false
		s.Go(func() {
			for !stop {
				s.raw(s.in(eu)[0], command.Causal, "SET", "busy", "x")
				s.Sleep(5 * time.Millisecond)
			}
		})
		s.restartOn(us, emptyDisks)
		s.Until(20*time.Second, func() bool { return s.counter(us, "table copies") > 0 })
		heal := s.isolate(s.in(ap)...)
		s.Sleep(200 * time.Millisecond)
		stop = true
		s.restartOn(eu, emptyDisks)
		heal()
		s.expect(s.Until(120*time.Second, s.allHealthy), "still not healthy after two minutes: us %+v", s.in(us)[0].Status().Replicas)
	})
}

// us comes back empty while eu, which has its latest write, is away. ap, which lacks it, must not be taken as witness.
func TestAnEmptyRegionWaitsForBothOthers(t *testing.T) {
	stageAtFullSize(t, nil, func(s scene) {
		machine := s.in(us)[0]
		old := s.must(machine, command.Causal, nil, "SET", "k", "old")
		s.Sleep(2 * time.Second)
		healAp := s.isolate(s.in(ap)...)
		write := s.must(machine, command.Causal, old, "SET", "k", "new")
		s.expectValue(s.must(s.in(eu)[0], command.Causal, write, "GET", "k"), "new")
		healEu := s.isolate(s.in(eu)...)
		healAp()
		s.restartOn(us, emptyDisks)
		s.Sleep(5 * time.Second)
		for _, region := range []hlc.Region{us, ap} {
			if read := s.try(s.in(region)[0], command.Causal, write, "GET", "k"); read.Answered() {
				s.expectValue(read, "new")
			}
		}
		healEu()
	})
}

// The rolled-back region's stamps fall below what the others have already closed.
func TestARegionThatRolledBackWithSlowClocksLosesNothing(t *testing.T) {
	stageAtFullSize(t, nil, func(s scene) {
		machine := s.in(us)[0]
		s.must(machine, command.Causal, nil, "SET", "k", "old")
		s.Sleep(time.Second)
		backups := backUp(s.in(us))
		s.Sleep(20 * time.Second)
		s.must(machine, command.Causal, nil, "SET", "k", "new")
		s.Sleep(time.Second)
		heal := s.isolate(s.in(us)...)
		for _, machine := range s.in(us) {
			machine.Skew = -10 * time.Second
		}
		s.restartOn(us, backups)
		s.Sleep(3 * time.Second)
		s.must(machine, command.Causal, nil, "SET", "after", "acknowledged")
		heal()
		for _, machine := range s.in(us) {
			machine.Skew = 0
		}
		s.Sleep(40 * time.Second)
		for region := range hlc.Region(hlc.Regions) {
			s.expectValue(s.must(s.in(region)[0], command.Eventual, nil, "GET", "after"), "acknowledged")
			s.expectValue(s.must(s.in(region)[0], command.Eventual, nil, "GET", "k"), "new")
		}
	})
}

func TestALeaderThatAloneCannotReachOtherRegionsHandsOver(t *testing.T) {
	stage(t, func(s scene) {
		stranded := s.in(us)[0]
		s.Until(10*time.Second, func() bool { return stranded.Status().Replicas[0].Regional.Role == "leader" })
		heal := s.Network.Separate([]*world.Machine{stranded}, s.except(s.in(us)))
		write := s.must(s.in(us)[1], command.Causal, nil, "SET", "k", "exported")
		s.Sleep(6 * time.Second)
		s.expectValue(s.must(s.in(eu)[0], command.Causal, write, "GET", "k"), "exported")
		heal()
	})
}

func TestTokensFromAcrossACutLeaveRoomForOthers(t *testing.T) {
	stageAtFullSize(t, func(limits *node.Limits) { limits.Requests = 16 }, func(s scene) {
		heal := s.isolate(s.in(ap)...)
		far, machine := s.raw(s.in(us)[0], command.Causal, "SET", "far", "1"), s.in(ap)[0]
		for range 32 {
			s.Go(func() {
				request := parse(command.Causal, "GET", "far")
				request.Past, request.Timeout = far.Past, time.Hour
				machine.Call(&request)
			})
		}
		s.Sleep(time.Second)
		s.must(machine, command.Causal, nil, "SET", "near", "1")
		heal()
	})
}

func TestARegionThatRolledBackBringsNoDeletedValueBack(t *testing.T) {
	for _, skew := range []time.Duration{0, -time.Hour} {
		for _, rolledBack := range []hlc.Region{us, ap} {
			stageAtFullSize(t, nil, func(s scene) {
				writer, victims := s.visit(eu), s.in(rolledBack)
				writer.gets(causal, "SET value old", "OK")
				writer.gets(strong, "INCR count", "1")
				writer.gets(causal, "HSET cart line 1", "1")
				s.Sleep(5 * time.Second)
				backups := backUp(victims)
				for _, key := range []string{"value", "count", "cart"} {
					writer.gets(strong, "DEL "+key, "1")
				}
				s.Sleep(20 * time.Second) // the tombstones are collected
				heal := s.isolate(victims...)
				for _, machine := range victims {
					machine.Skew = skew
				}
				s.restartOn(rolledBack, backups)
				s.Sleep(5 * time.Second)
				s.visit(rolledBack).gets(causal, "HSET cart meanwhile 1", "1")
				heal()
				for _, machine := range victims {
					machine.Skew = 0
				}
				s.Sleep(15 * time.Second)
				s.settlesOn("EXISTS value", "0")
				s.settlesOn("EXISTS count", "0")
				s.settlesOn("HLEN cart", "1")
				s.settlesOn("HGET cart meanwhile", "1")
			})
		}
	}
}

// us and eu are both copying from ap when ap loses its disks. They must still have what they had.
func TestACopyGivesUpNothingUntilItIsComplete(t *testing.T) {
	stageAtFullSize(t, func(limits *node.Limits) { limits.ChunkBytes, limits.BacklogBytes = 200, 1<<10 }, func(s scene) {
		fill := func(region hlc.Region, prefix string) {
			for index := range 300 {
				s.raw(s.in(region)[0], command.Causal, "SET", fmt.Sprint(prefix, index), "kept")
			}
		}
		fill(us, "early")
		s.Sleep(3 * time.Second)
		heal := s.isolate(s.in(ap)...)
		fill(ap, "z")
		s.Sleep(4 * time.Second)
		heal()
		copying := s.Until(10*time.Second, func() bool { return s.counter(us, "table copies") > 0 && s.counter(eu, "table copies") > 0 })
		s.expect(copying, "us and eu did not both copy")
		s.Sleep(300 * time.Millisecond)
		s.restartOn(ap, emptyDisks)
		s.expect(s.Until(2*time.Minute, s.allHealthy), "not healthy after two minutes")
		s.settlesOn("GET early299", "kept")
	})
}

func TestStrongReadsOfALargeKeyHoldBoundedMemory(t *testing.T) {
	stageAtFullSize(t, nil, func(s scene) {
		const readers = 200
		machine, refused := s.in(us)[0], 0
		s.must(machine, command.Strong, nil, "SET", "large", strings.Repeat("v", command.MaxValueBytes))
		// The reads start at their ration's pace. None may finish before the last has had its turn.
		heal := s.isolate(s.in(us)...)
		s.Go(func() { s.Sleep(900 * time.Millisecond); heal() })
		for range readers {
			s.Go(func() {
				request := parse(command.Strong, "GET", "large")
				request.Timeout = 2 * time.Second
				if err := machine.Call(&request).Error; err != nil && err.Class == command.Overloaded {
					refused++
				}
			})
		}
		s.Sleep(3 * time.Second)
		if served := readers - refused; served < 100 || served > 130 {
			t.Errorf("%d of %d reads of a mebibyte were under way at once", served, readers)
		}
		s.must(machine, command.Strong, nil, "GET", "large")
	})
}

func TestALargeKeyIsSentToTheStrongLogOnlyOnce(t *testing.T) {
	stageAtFullSize(t, nil, func(s scene) {
		const fields, readers = 4, 8
		shopper := s.visit(us)
		for field := range fields {
			shopper.gets(causal, fmt.Sprint("HSET cart ", field, " ", strings.Repeat("v", command.MaxValueBytes)), "1")
		}
		s.Sleep(2 * time.Second)
		before := s.Network.Bytes
		s.Together(readers, func(int) { shopper.gets(strong, "HLEN cart", fmt.Sprint(fields)) })
		s.Sleep(2 * time.Second)
		copies := (s.Network.Bytes - before) / (fields * command.MaxValueBytes)
		s.expect(int(copies) < 2*len(s.Machines), "the cart was sent %d times among %d machines", copies, len(s.Machines))
	})
}

// Small chunks make the pieces take long enough for checkpoints and crashes to fall among them.
func TestACommandInPiecesIsAppliedWholeOrNotAtAll(t *testing.T) {
	tune := func(limits *node.Limits) { limits.ChunkBytes, limits.CheckpointInterval = 256, 20*time.Millisecond }
	stageAtFullSize(t, tune, func(s scene) {
		for round := range 4 {
			leader, follower, bystander := s.cast(us)
			victim, value := []*world.Machine{leader, follower}[round%2], strings.Repeat(fmt.Sprint(round), 64<<10)
			s.After(150*time.Millisecond, func() { victim.Crash(); victim.Start() })
			write := parse(command.Causal, "SET", "k", value)
			write.Timeout = 5 * time.Second
			s.expect(bystander.Call(&write).Error == nil, "round %d: the write failed", round)
			s.awaitHealthy("stuck: a node does not become ready")
			s.settlesOn("GET k", value)
		}
	})
}
