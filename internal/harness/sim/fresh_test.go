package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/harness/verify/history"
	"github.com/quayside/tidemark/internal/model/command"
)

// rightNow is the bound that FRESH 0 gives.
const rightNow = time.Nanosecond

// tryFresh makes one attempt at a fresh GET with no token, at either level. The checker judges every answer.
func (s scene) tryFresh(machine *world.Machine, bound time.Duration, key string) *history.Operation {
	operation := s.ownOperation(machine, pick(s.Random, command.Causal, command.Eventual), []string{"GET", key})
	operation.Fresh = bound
	return s.attempt(machine, operation)
}

func (s scene) mustFresh(machine *world.Machine, bound time.Duration, key string) (last *history.Operation) {
	s.Until(recoveryBound, func() bool {
		last = s.tryFresh(machine, bound, key)
		return last.Answered()
	})
	s.expect(last.Answered(), "no answer: %v", last)
	return last
}

func (s scene) expectBehind(read *history.Operation) {
	s.expect(read.Class() == string(command.Behind), "want BEHIND: %v", read)
}

// withOutsiders leaves each machine without some shard, so that requests are forwarded.
func withOutsiders(shape *Shape) {
	fullSize(shape)
	shape.NodesPerRegion = 4
	shape.Shards = 4
}

func TestAFreshReadTakesAboutOneRoundTripIdleOrSkewed(t *testing.T) {
	stageWith(t, 2, withOutsiders, func(s scene) {
		for _, machine := range s.in(ap) {
			machine.Skew = time.Minute
			defer func() { machine.Skew = 0 }()
		}
		// Beside the trip, the write must be committed here and revealed.
		limit := 80*time.Millisecond + 60*time.Millisecond + 4*s.shape.SyncTime + 10*s.shape.FlushDelay
		for round := range 40 {
			key := fmt.Sprint("key", round)
			s.must(pick(s.Random, s.Machines...), pick(s.Random, command.Eventual, command.Strong), nil, "SET", key, "new")
			if round%10 == 0 {
				s.Sleep(6 * time.Second)
			}
			read := s.tryFresh(pick(s.Random, s.Machines...), rightNow, key)
			s.expectValue(read, "new")
			s.expect(read.Return-read.Call < limit, "want an answer within %v: %v", limit, read)
		}
	})
}

func TestFreshReadsThatKeepComingDoNotWaitAndProbesEndWithThem(t *testing.T) {
	stageWith(t, 2, fullSize, func(s scene) {
		const bound = 400 * time.Millisecond
		reader := s.in(us)[0]
		for round := range 100 {
			s.must(s.in(ap)[0], command.Causal, nil, "SET", fmt.Sprint("key", round/25), fmt.Sprint("v", round))
			s.mustFresh(reader, bound, fmt.Sprint("key", round/25))
			s.Sleep(20 * time.Millisecond)
		}
		waited := s.counter(us, "fresh reads that waited")
		s.expect(waited == 1, "%d reads waited, want only the first", waited)
		probes := s.counter(us, "probes for fresh reads")
		s.Sleep(3 * time.Second)
		s.expect(s.counter(us, "probes for fresh reads") == probes, "probes go on with no read")
	})
}

func TestFreshReadsOutlastACutByTheirBoundAndNoLonger(t *testing.T) {
	stageWith(t, 2, withOutsiders, func(s scene) {
		const bound = 3 * time.Second
		s.must(s.in(ap)[0], command.Causal, nil, "SET", "key", "old")
		for _, machine := range s.Machines {
			s.mustFresh(machine, rightNow, "key")
		}
		heal := s.isolate(s.in(ap)...)
		s.must(s.in(ap)[0], command.Causal, nil, "SET", "key", "new")
		s.Together(len(s.Machines), func(index int) {
			read := s.tryFresh(s.Machines[index], bound, "key")
			s.expect(read.Answered(), "want an answer: %v", read)
			s.expectBehind(s.tryFresh(s.Machines[index], rightNow, "key"))
		})
		s.Sleep(bound)
		for _, machine := range s.Machines {
			read := s.tryFresh(machine, bound, "key")
			s.expectBehind(read)
			s.expect(read.Return-read.Call < 100*time.Millisecond, "want a refusal at once: %v", read)
		}
		heal()
		s.expectValue(s.mustFresh(s.in(us)[0], bound, "key"), "new")
	})
}

func TestAFreshReadWaitsForTheWritesInItsProof(t *testing.T) {
	stageWith(t, 2, withOutsiders, func(s scene) {
		s.Sleep(4 * time.Second)
		key := s.keyIn(0, "key")
		_, resume := s.stallStreams(1, ap)
		s.After(500*time.Millisecond, resume)
		s.must(s.in(ap)[0], command.Causal, nil, "SET", key, "new")
		s.expectValue(s.mustFresh(s.in(us)[0], rightNow, key), "new")
	})
}

// The reader hears eu, which holds all of ap's stream that has left ap, and knows no better.
func TestAProbeGoesRoundACutLinkButNoRelayAnswersIt(t *testing.T) {
	stageWith(t, 2, fullSize, func(s scene) {
		reader, writer := s.in(us)[0], s.in(ap)[0]
		defer s.Network.Separate(s.in(us), s.in(ap))()
		s.Sleep(3 * time.Second)
		s.must(writer, command.Causal, nil, "SET", "key", "old")
		s.expectValue(s.tryFresh(reader, rightNow, "key"), "old")
		defer s.Network.Separate(s.in(eu), s.in(ap))()
		s.must(writer, command.Causal, nil, "SET", "key", "new")
		s.expectBehind(s.tryFresh(reader, rightNow, "key"))
	})
}

func TestAReplicaThatIsLeftBehindAnswersNoProbe(t *testing.T) {
	stageWith(t, 2, fullSize, func(s scene) {
		deposed, second, third := s.cast(ap)
		s.must(deposed, command.Causal, nil, "SET", "key", "old")
		readers := []*world.Machine{s.in(us)[0], deposed}
		for _, reader := range readers {
			s.expectValue(s.mustFresh(reader, rightNow, "key"), "old")
		}
		defer s.isolate(second, third)()
		s.awaitSuccessor(deposed, third, false)
		s.must(second, command.Causal, nil, "SET", "key", "new")
		s.Together(len(readers), func(index int) {
			read := s.tryFresh(readers[index], rightNow, "key")
			s.expect(!read.Answered(), "want no answer: %v", read)
		})
	})
}

// The answers wait in the reader's sockets through its pause, and are the newest that it has when it wakes.
func TestAPauseAgesAProofAndTheAnswersToAProbe(t *testing.T) {
	stageWith(t, 3, fullSize, func(s scene) {
		const bound = 300 * time.Millisecond
		_, reader, _ := s.cast(us)
		s.must(s.in(ap)[0], command.Causal, nil, "SET", "key", "old")
		s.mustFresh(reader, rightNow, "key")
		s.Go(func() { s.tryFresh(reader, rightNow, "key") })
		s.Sleep(20 * time.Millisecond)
		for _, machine := range s.in(us) {
			machine.Pause(700 * time.Millisecond)
		}
		s.Sleep(150 * time.Millisecond)
		defer s.isolate(s.in(ap)...)()
		s.must(s.in(ap)[0], command.Causal, nil, "SET", "key", "new")
		s.Sleep(bound)
		s.Together(40, func(index int) {
			s.Sleep(time.Duration(index) * 10 * time.Millisecond)
			read := s.tryFresh(reader, bound, "key")
			s.expect(!read.Answered(), "want no answer: %v", read)
		})
	})
}

func TestASuspensionThatOnlyTheWallClockCountsAgesAProof(t *testing.T) {
	stageWith(t, 3, fullSize, func(s scene) {
		const bound, away = 2 * time.Second, 10 * time.Second
		reader, _, _ := s.cast(us)
		s.must(s.in(ap)[0], command.Causal, nil, "SET", "key", "old")
		s.mustFresh(reader, rightNow, "key")
		defer s.isolate(reader)()
		wakesAt := s.Now() + away
		reader.Suspend(away)
		s.must(s.in(ap)[0], command.Causal, nil, "SET", "key", "new")
		s.Sleep(wakesAt - s.Now())
		s.Together(10, func(index int) {
			s.Sleep(time.Duration(index) * 50 * time.Millisecond)
			read := s.tryFresh(reader, bound, "key")
			s.expect(!read.Answered(), "want no answer: %v", read)
		})
	})
}

// One machine of ap sleeps on a probe until the asker has restarted. Its answer then comes just after the new process's first probe.
func TestAnAnswerToAnEarlierProcessProvesNothing(t *testing.T) {
	stageWith(t, 2, fullSize, func(s scene) {
		_, reader, _ := s.cast(us)
		leader, _, slow := s.cast(ap)
		s.must(leader, command.Causal, nil, "SET", "key", "old")
		s.Sleep(time.Second)
		wakesAt := s.Now() + 3*time.Second
		slow.Pause(wakesAt - s.Now())
		s.mustFresh(reader, rightNow, "key")
		restart(reader)
		s.Sleep(wakesAt - s.Now() - time.Millisecond)
		release := s.Network.SetAside(slow, reader, func() { s.Sleep(200 * time.Millisecond) })
		s.mustBare(reader, "GET", "key")
		defer s.Network.Sever(s.in(ap), s.except(append(s.in(ap), reader)))()
		defer s.Network.Cut([]*world.Machine{reader}, s.in(ap))()
		for _, machine := range s.in(ap) {
			defer s.Network.Hold(machine, reader)()
		}
		s.must(leader, command.Causal, nil, "SET", "key", "new")
		s.After(10*time.Millisecond, release)
		read := s.tryFresh(reader, rightNow, "key")
		s.expect(!read.Answered(), "want no answer: %v", read)
	})
}

// The write's publication is destroyed, so no region's log has it until the sweep has come that far.
func TestAFreshReadIncludesAStrongWriteThatAnotherRegionHasLost(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		bystander, resume := s.stallStreams(0, ap)
		s.Together(2000, func(index int) { s.raw(bystander, command.Strong, "SET", fmt.Sprint("earlier", index), "v") })
		s.must(bystander, command.Strong, nil, "SET", "k", "new")
		for _, machine := range s.Machines {
			machine.DiskDelay = 40 * time.Millisecond
		}
		s.destroy(ap, emptyDisks)
		resume()
		s.Together(20, func(index int) {
			s.Sleep(time.Duration(index) * 5 * time.Millisecond)
			s.expectValue(s.mustFresh(s.Machines[index%len(s.Machines)], rightNow, "k"), "new")
		})
	})
}
