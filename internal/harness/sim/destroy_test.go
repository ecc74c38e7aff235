package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/harness/verify/history"
	"github.com/quayside/tidemark/internal/model/hlc"
)

func TestSeedsThatDestroyWrites(t *testing.T) {
	t.Parallel()
	seeds := uint64(40)
	if testing.Short() {
		seeds = 6
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			expectPass(t, Run(seed, Options{NodesPerRegion: 3, Faults: []string{"destroy", "strike-last"}}))
		})
	}
}

// destroy is restartOn, with the world's count of what that costs.
func (s scene) destroy(region hlc.Region, disks diskSupply) {
	for _, machine := range s.in(region) {
		machine.ReplaceDisk(disks(machine))
	}
	s.noteDestruction(region)
	restart(s.in(region)...)
}

// expectDestroyed fails unless the world finds no copy of these recorded writes, and one of every other.
func (s scene) expectDestroyed(writes ...*history.Operation) {
	for id, write := range s.recordedWrites() {
		want := slices.ContainsFunc(writes, func(operation *history.Operation) bool { return operation.ID == id })
		s.expect(want == (write.DestroyedAt > 0), "#%d counts as destroyed at %v", id, write.DestroyedAt)
	}
	for _, write := range writes {
		s.expect(s.recordedWrites()[write.ID] != nil, "the world knows nothing of %v", write)
	}
}

func TestOnlyAWriteWithNoCopyLeftCountsAsDestroyed(t *testing.T) {
	stageWith(t, 3, fullSize, func(s scene) {
		leader, _, _ := s.cast(us)
		healAP := s.isolate(s.in(ap)...)
		inEU := s.must(leader, causal, nil, "SET", "in-eu", "a")
		s.Sleep(time.Second)
		healUS := s.isolate(s.in(us)...)
		onOneDisk := s.must(leader, causal, inEU, "SET", "on-one-disk", "b")
		s.awaitDurable(leader)
		snapshot := leader.Backup()
		nowhere := s.must(leader, causal, onOneDisk, "SET", "on-one-disk", "c")
		s.destroy(us, func(machine *world.Machine) world.Image {
			if machine == leader {
				return snapshot
			}
			return world.EmptyImage()
		})
		s.expectDestroyed(nowhere)
		healAP()
		healUS()
		for _, machine := range s.Machines {
			s.expectValue(s.must(machine, causal, nowhere, "GET", "in-eu"), "a")
			s.expectValue(s.must(machine, causal, nowhere, "GET", "on-one-disk"), "b")
		}
		s.expectDestroyed(nowhere)
	})
}

func TestAWriteThatWasOnlyInAFrameCountsOnceItHasArrived(t *testing.T) {
	stageWith(t, 3, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		s.Network.LinkLag = func(from, to *world.Machine) time.Duration {
			if from.Region == us && to.Region != us {
				return 200 * time.Millisecond
			}
			return 0
		}
		write := s.must(s.in(us)[0], causal, nil, "SET", "k", "v")
		s.Sleep(100 * time.Millisecond)
		s.destroy(us, emptyDisks)
		s.expectDestroyed(write)
		s.Network.LinkLag = nil
		s.expectValue(s.must(s.in(us)[0], causal, write, "GET", "k"), "v")
		s.expectDestroyed()
	})
}

// The first id is in the snapshot. Of the other two, one's write had reached eu and the other's had not.
func TestARepeatTakesEffectAgainOnlyIfEveryCopyOfItsIDWasDestroyed(t *testing.T) {
	stageWith(t, 3, fullSize, func(s scene) {
		shopper := s.visit(us)
		shopper.gets(causal, "ONCE a INCR remembered", "1")
		s.awaitDurable(s.in(us)...)
		backups := backUp(s.in(us))
		shopper.gets(causal, "ONCE b INCR exported", "1")
		s.settlesOn("GET exported", "1")
		heal := s.isolate(s.in(us)...)
		shopper.gets(causal, "ONCE c INCR destroyed", "1")
		s.destroy(us, backups)
		s.Sleep(time.Second)
		heal()
		s.awaitHealthy("stuck: a node does not become ready")
		shopper.gets(causal, "GET destroyed", "nil")
		shopper.gets(causal, "ONCE a INCR remembered", "1")
		shopper.gets(causal, "ONCE b INCR exported", "1")
		shopper.gets(causal, "ONCE c INCR destroyed", "1")
		for _, key := range []string{"remembered", "exported", "destroyed"} {
			s.settlesOn("GET "+key, "1")
		}
	})
}

// The checker, which judges every script, must allow the fall in eu although the increment was made in us.
func TestACountFallsByWhatTwoRegionsLoseTogether(t *testing.T) {
	stageWith(t, 3, fullSize, func(s scene) {
		writer, reader := s.in(us)[0], s.in(eu)[0]
		kept := s.must(writer, causal, nil, "INCRBY", "n", "1")
		s.must(s.in(ap)[0], causal, kept, "GET", "n")
		s.awaitDurable(s.in(ap)...)
		heal := s.isolate(s.in(ap)...)
		lost := s.must(writer, causal, kept, "INCRBY", "n", "1")
		counted := s.must(reader, causal, lost, "GET", "n")
		s.expectValue(counted, "2")
		s.cutPower(s.except(s.in(ap))...)
		s.Sleep(time.Second) // for what was on its way to be dropped
		s.ForgetCopiesIn(eu)
		s.destroy(us, emptyDisks)
		s.destroy(eu, emptyDisks)
		heal()
		s.expectValue(s.must(reader, causal, counted, "GET", "n"), "1")
		s.expectDestroyed(lost)
	})
}

// outliveRepeat leaves an XADD in doubt in the log of the leader of us alone, and has the other two machines answer
// its repeat. They then lose their disks. The repeat leaves us first unless it is withheld.
func (s scene) outliveRepeat(withheld bool) (repeat *history.Operation) {
	s.Sleep(4 * time.Second)
	leader, second, _ := s.cast(us)
	add := []string{"XADD", "thread", "*", "text", "a"}
	heal := s.isolate(leader)
	first := s.tryOnce(leader, "id", add...)
	s.expect(first.InDoubt(), "want it in doubt: %v", first)
	snapshot := leader.Backup()
	s.cutPower(leader)
	heal()
	s.awaitSuccessor(leader, second, false)
	if withheld {
		defer s.isolate(s.in(us)...)()
	}
	repeat = s.tryOnce(second, "id", add...)
	s.expect(repeat.Answered(), "no answer: %v", repeat)
	s.Sleep(time.Second)
	s.cutPower(s.in(us)...)
	s.Sleep(time.Second) // for what was on its way to be dropped
	s.destroy(us, func(machine *world.Machine) world.Image {
		if machine == leader {
			return snapshot
		}
		return world.EmptyImage()
	})
	return repeat
}

func TestAnAttemptInDoubtTakesEffectAfterItsRepeatIsDestroyed(t *testing.T) {
	stageWith(t, 3, fullSize, func(s scene) {
		repeat := s.outliveRepeat(true)
		id, _ := history.ParseReply(repeat.Reply)
		for _, machine := range s.Machines {
			read := s.must(machine, causal, repeat, "XRANGE", "thread", "-", "+")
			s.expect(!strings.Contains(read.Reply, id.Text), "the destroyed entry is back: %v", read)
		}
		s.settlesOn("XLEN thread", "1")
		s.expectDestroyed(repeat)
	})
}

func TestAnAttemptInDoubtAddsNothingToARepeatThatSurvives(t *testing.T) {
	stageWith(t, 3, fullSize, func(s scene) {
		repeat := s.outliveRepeat(false)
		for _, machine := range s.Machines {
			s.must(machine, causal, repeat, "XRANGE", "thread", "-", "+")
		}
		s.settlesOn("XLEN thread", "1")
		s.expectDestroyed()
	})
}

// The strong log has the write, but every copy of its publication is destroyed, and the token names only that.
func TestAStrongWriteOutlivesItsPublication(t *testing.T) {
	stageWith(t, 3, fullSize, func(s scene) {
		shopper := s.visit(ap)
		shopper.gets(strong, "SET k old", "OK")
		s.Sleep(4 * time.Second)
		shopper.gets(strong, "SET k new", "OK")
		heal := s.isolate(s.in(ap)...)
		s.cutPower(s.in(ap)...)
		s.Sleep(45 * time.Millisecond) // for what was on its way to be dropped
		heal()
		s.restartOn(ap, emptyDisks)
		s.Together(hlc.Regions, func(region int) {
			s.comesToGet(func() *visitor { return shopper.handTo(hlc.Region(region)) }, "GET k", "new")
		})
	})
}

// So many publications are destroyed that ap has resumed long before anyone has published the last of them again.
func TestATokenWaitsForTheSweepThatFollowsARecovery(t *testing.T) {
	stageWith(t, 2, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		bystander, resume := s.stallStreams(0, ap)
		s.Together(2000, func(index int) { s.raw(bystander, strong, "SET", fmt.Sprint("earlier", index), "v") })
		shopper := s.visitAt(bystander)
		shopper.gets(strong, "SET k new", "OK")
		for _, machine := range s.Machines {
			machine.DiskDelay = 40 * time.Millisecond
		}
		s.destroy(ap, emptyDisks)
		resume()
		s.Together(hlc.Regions, func(region int) {
			s.comesToGet(func() *visitor { return shopper.handTo(hlc.Region(region)) }, "GET k", "new")
		})
	})
}

// A strong read has offered the write to the strong leader, which holds it at the barrier. When ap
// resumes, its stream closes over the write's time without it, and that lifts the barrier.
func TestAnOfferAtTheBarrierBringsNoDestroyedWriteBack(t *testing.T) {
	stageWith(t, 3, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		bystander, resume := s.stallStreams(0, ap)
		shopper := s.visitAt(bystander)
		shopper.gets(causal, "SET k doomed", "OK")
		s.Go(func() { s.visitAt(bystander).ask(strong, "GET k") })
		s.Sleep(100 * time.Millisecond)
		s.destroy(ap, emptyDisks)
		resume()
		var first string
		s.Until(recoveryBound, func() bool {
			first = shopper.handTo(us).ask(causal, "GET k")
			return first != "BEHIND"
		})
		s.Sleep(5 * time.Second)
		shopper.handTo(us).gets(strong, "GET k", first)
	})
}
