package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
)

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

// The rest of the pieces cannot commit without the laggard, which can catch up only by a snapshot.
func TestASnapshotCanBeTakenBetweenPieces(t *testing.T) {
	tune := func(limits *node.Limits) {
		limits.ChunkBytes, limits.CheckpointInterval, limits.LogBytes = 256, 20*time.Millisecond, 1<<10
	}
	stageAtFullSize(t, tune, func(s scene) {
		leader, follower, laggard := s.cast(us)
		shopper, healLaggard := &visitor{scene: s, machine: leader}, s.isolate(laggard)
		for range 50 {
			shopper.gets(causal, "SET k "+strings.Repeat("v", 200), "OK")
		}
		s.Sleep(time.Second)
		s.After(100*time.Millisecond, follower.Crash)
		shopper.gets(causal, "SET large "+strings.Repeat("v", 64<<10), "UNKNOWN")
		healLaggard()
		s.Sleep(5 * time.Second)
		shopper.gets(causal, "SET k again", "OK")
		follower.Start()
	})
}
