package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/command"
)

// collection is ample time to collect a tombstone that has no grace.
const collection = 3 * time.Second

func noGrace(shape *Shape) { shape.Limits.TombstoneGrace = 0 }

// An increment carries its region's running total. Only the tombstone says how much of that is deleted.
func TestTombstoneWaitsForEveryRegionToSeeIt(t *testing.T) {
	stageWith(t, 3, noGrace, func(s scene) {
		deaf := s.visit(ap)
		deaf.gets(causal, "INCRBY n 10", "10")
		s.settlesOn("GET n", "10")
		heal := s.Network.Cut(s.except(s.in(ap)), s.in(ap))
		s.visit(us).gets(causal, "DEL n", "1")
		s.Sleep(20 * time.Millisecond)
		deaf.gets(causal, "SET other later", "OK") // so that us has all of ap's stream up to the deletion
		s.Sleep(collection)
		deaf.gets(causal, "INCR n", "11")
		heal()
		s.settlesOn("GET n", "1")
	})
}

func TestAgreedValueDoesNotOutliveItsTombstone(t *testing.T) {
	stageWith(t, 3, noGrace, func(s scene) {
		client := s.visit(us)
		client.gets(strong, "SET k old", "OK")
		client.gets(causal, "DEL k", "1")
		s.Sleep(collection)
		client.gets(strong, "GET k", "nil")
	})
}

// A strong read's merge is held up on its way to the strong log until its value is deleted and collected.
func TestLateMergeBringsNothingBack(t *testing.T) {
	stageWith(t, 3, noGrace, func(s scene) {
		client := s.visit(ap)
		client.gets(causal, "SET k old", "OK")
		s.Sleep(4 * time.Second) // for the strong leader to move home
		leader, _ := s.leaders(client.machine, 0)
		release := s.Network.Hold(client.machine, leader)
		client.ask(strong, "GET k")
		client.gets(causal, "DEL k", "1")
		s.Sleep(collection)
		release()
		s.Sleep(time.Second)
		s.visit(us).gets(strong, "GET k", "nil")
	})
}

// The same for a strong outcome on its way to the regional log.
func TestLatePublicationBringsNothingBack(t *testing.T) {
	stageWith(t, 3, noGrace, func(s scene) {
		s.Sleep(4 * time.Second) // for leaders to stop moving
		leader, follower, _ := s.cast(ap)
		release := s.Network.Hold(follower, leader)
		s.visitAt(follower).ask(strong, "SET k old")
		s.visit(us).gets(strong, "DEL k", "1")
		s.Sleep(collection)
		release()
		s.Sleep(time.Second)
		s.settlesOn("GET k", "nil")
	})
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
