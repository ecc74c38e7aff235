package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/harness/verify/history"
	"github.com/quayside/tidemark/internal/model/command"
)

// tryBare makes one attempt at a bare causal command on a new connection, which has no token.
func (s scene) tryBare(machine *world.Machine, words ...string) *history.Operation {
	operation := s.ownOperation(machine, command.Causal, words)
	operation.Bare = true
	return s.attempt(machine, operation)
}

// mustBare repeats a bare read, and fails unless it is answered. The checker judges every answer.
func (s scene) mustBare(machine *world.Machine, words ...string) (last *history.Operation) {
	s.Until(recoveryBound, func() bool {
		last = s.tryBare(machine, words...)
		return last.Answered()
	})
	s.expect(last.Answered(), "no answer: %v", last)
	return last
}

func TestABareReadIncludesWhatAnotherNodeHasJustAcknowledged(t *testing.T) {
	stage(t, func(s scene) {
		for round := range 60 {
			if round == 30 {
				defer s.isolate(s.in(us)...)()
			}
			machines, value := s.shuffled(s.in(us)), fmt.Sprint("v", round)
			key := fmt.Sprint("key", round/3)
			s.must(machines[0], command.Causal, nil, "SET", key, value)
			s.expectValue(s.tryBare(machines[1], "GET", key), value)
		}
	})
}

func TestABareStrongCommandIncludesACausalWriteOfAnotherConnection(t *testing.T) {
	stage(t, func(s scene) {
		leader, follower, _ := s.cast(us)
		follower.Lag = 10 * time.Millisecond
		defer func() { follower.Lag = 0 }()
		for round := range 20 {
			key := fmt.Sprint("key", round)
			s.must(leader, command.Causal, nil, "SET", key, "first")
			read := s.ownOperation(follower, command.Strong, []string{"GET", key})
			read.Bare = true
			s.expectValue(s.attempt(follower, read), "first")
		}
	})
}

// Each of the two has answered a bare read before, and must not count that confirmation for a later one.
func TestAReplicaThatIsLeftBehindAnswersNoBareRead(t *testing.T) {
	t.Parallel()
	for name, leads := range map[string]bool{"a deposed leader": true, "a follower": false} {
		t.Run(name, func(t *testing.T) {
			stage(t, func(s scene) {
				left, other, witness := s.cast(us)
				if !leads {
					left, other = other, left
				}
				s.must(left, command.Causal, nil, "SET", "key", "old")
				s.expectValue(s.mustBare(left, "GET", "key"), "old")
				heal := s.isolate(left)
				if leads {
					s.awaitSuccessor(left, witness, false)
				}
				s.must(other, command.Causal, nil, "SET", "key", "new")
				// This one's confirmation runs out of time before the machine can suspect anything.
				hasty := s.ownOperation(left, command.Causal, []string{"GET", "key"})
				hasty.Bare = true
				hasty.Timeout = 20 * time.Millisecond
				refused := s.attempt(left, hasty)
				s.expect(!refused.Answered(), "want no answer: %v", refused)
				s.expectValue(s.try(left, command.Causal, nil, "GET", "key"), "old")
				read := s.tryBare(left, "GET", "key")
				s.expect(read.Class() == string(command.NoQuorum), "want NOQUORUM: %v", read)
				heal()
				s.expectValue(s.mustBare(left, "GET", "key"), "new")
			})
		})
	}
}

// A confirmation is under way all the time, and began before most of the writes that a read must include.
func TestABareReadJoinsNoConfirmationThatBeganBeforeIt(t *testing.T) {
	stage(t, func(s scene) {
		leader, reader, _ := s.cast(us)
		reader.Lag = 10 * time.Millisecond
		defer func() { reader.Lag = 0 }()
		writing := true
		s.Together(9, func(index int) {
			for index > 0 && writing {
				s.Sleep(s.Between(0, 5*time.Millisecond))
				s.tryBare(reader, "GET", "other")
			}
			for round := 0; index == 0 && round < 20; round++ {
				key := fmt.Sprint("key", round)
				s.must(leader, command.Causal, nil, "SET", key, "new")
				s.expectValue(s.mustBare(reader, "GET", key), "new")
			}
			if index == 0 {
				writing = false
			}
		})
	})
}

func TestAForwardedBareReadIsConfirmedToo(t *testing.T) {
	stageWith(t, 5, func(shape *Shape) { shape.NodesPerRegion = 4 }, func(s scene) {
		var outsider *world.Machine
		var holders []*world.Machine
		for _, machine := range s.in(us) {
			if len(s.Map.Held(machine.ID)) == 0 {
				outsider = machine
			} else {
				holders = append(holders, machine)
			}
		}
		_, leader := s.leaders(holders[0], 0)
		witness := holders[(slices.Index(holders, leader)+1)%len(holders)]
		s.must(outsider, command.Causal, nil, "SET", "key", "old")
		heal := s.isolate(outsider, leader)
		s.awaitSuccessor(leader, witness, false)
		s.must(witness, command.Causal, nil, "SET", "key", "new")
		s.expectValue(s.try(outsider, command.Causal, nil, "GET", "key"), "old")
		read := s.tryBare(outsider, "GET", "key")
		s.expect(read.Class() == string(command.NoQuorum), "want NOQUORUM: %v", read)
		heal()
		s.expectValue(s.mustBare(outsider, "GET", "key"), "new")
	})
}

func TestOneConfirmationServesAllTheReadsThatWaitForIt(t *testing.T) {
	stage(t, func(s scene) {
		const reads = 200
		_, reader, _ := s.cast(us)
		s.must(reader, command.Causal, nil, "SET", "key", "value")
		s.Together(reads, func(int) { s.expectValue(s.tryBare(reader, "GET", "key"), "value") })
		confirmations := s.counter(us, "confirmations")
		s.expect(confirmations > 0 && confirmations <= reads/10, "%d reads took %d confirmations", reads, confirmations)
	})
}

// The region showed another's writes, and then its disks went back. It serves again long before they have all come again.
func TestARegionWhoseDisksWentBackShowsBareReadsNoLessThanBefore(t *testing.T) {
	stageWith(t, 3, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		// What ap lacks, eu keeps in its stream, so us is not made to copy a table before it serves.
		heal := s.isolate(s.in(ap)...)
		s.Sleep(time.Second) // so that the snapshots have all that ap has, which the others let go of
		old, reader, writer := backUp(s.in(us)), s.in(us)[0], s.in(eu)[0]
		filler := strings.Repeat("v", 16<<10)
		s.Together(1500, func(index int) { s.raw(writer, command.Causal, "SET", fmt.Sprint("earlier", index), filler) })
		write := s.must(writer, command.Causal, nil, "SET", "key", "new")
		s.expectValue(s.must(reader, command.Causal, write, "GET", "key"), "new")
		s.restartOn(us, old)
		heal()
		s.expectValue(s.mustBare(reader, "GET", "key"), "new")
		s.expect(s.counter(us, "table copies") == 0, "the script needs the writes to come by their stream")
	})
}

// The write's publication is destroyed with the region's disks, and the sweep that brings it back is slow.
func TestABareReadIncludesAStrongWriteThatItsRegionHasLost(t *testing.T) {
	stageWith(t, 2, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		bystander, resume := s.stallStreams(0, ap)
		s.Together(2000, func(index int) { s.raw(bystander, command.Strong, "SET", fmt.Sprint("earlier", index), "v") })
		s.must(bystander, command.Strong, nil, "SET", "k", "new")
		for _, machine := range s.Machines {
			machine.DiskDelay = 40 * time.Millisecond
		}
		s.destroy(ap, emptyDisks)
		resume()
		s.expectValue(s.mustBare(bystander, "GET", "k"), "new")
	})
}
