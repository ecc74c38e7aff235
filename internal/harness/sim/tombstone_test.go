package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/harness/known"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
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
		for filler := range 100 { // other deletions, so that the two deletions fall in different rounds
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
		s.Sleep(20 * time.Second) // us and eu collect both deletions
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

// Each strong request used to offer the agreed state its key's tombstones again, as soon as they had been buried there.
func TestStrongRequestsOnDeletedKeysDoNotStopCollection(t *testing.T) {
	t.Parallel()
	busily := func(s scene, request func(turn int) command.Request) (stop func()) {
		stopped, turn := false, 0
		for _, machine := range slices.Repeat(s.Machines, 20) {
			s.Go(func() {
				for ; !stopped; s.Sleep(time.Millisecond) {
					turn++
					next := request(turn)
					next.Timeout = 2 * time.Second
					machine.Call(&next)
				}
			})
		}
		return func() { stopped = true; s.Sleep(3 * time.Second) }
	}
	eachRegion := func(s scene, least uint64) {
		for _, region := range []hlc.Region{us, eu, ap} {
			collected := s.counter(region, "tombstones collected")
			s.expect(collected >= least, "region %d has collected %d tombstones of %d", region, collected, least)
		}
	}
	shape := func(shape *Shape) { fullSize(shape); shape.Limits.TombstoneGrace = time.Second }

	t.Run("writes to a cart", func(t *testing.T) {
		stageWith(t, 2, shape, func(s scene) {
			s.raw(s.Machines[0], strong, "HSET", "cart", "hat", "1", "scarf", "1")
			stop := busily(s, func(int) command.Request { return parse(strong, "HINCRBY", "cart", "scarf", "1") })
			s.raw(s.Machines[0], causal, "HDEL", "cart", "hat")
			s.Sleep(2 * collection)
			eachRegion(s, 1)
			before := s.counter(us, "tombstones collected")
			s.Sleep(collection)
			s.expect(s.counter(us, "tombstones collected") == before, "the tombstone keeps coming back")
			stop()
		})
	})
	// A restart puts each region's collector on a phase of its own.
	t.Run("a few reads of a wide cart", func(t *testing.T) {
		stageWith(t, 2, shape, func(s scene) {
			const fields = 1500
			set, remove := []string{"HSET", "cart", "kept", "1"}, []string{"HDEL", "cart"}
			for number := range fields {
				set, remove = append(set, fmt.Sprint(number), "1"), append(remove, fmt.Sprint(number))
			}
			for _, region := range []hlc.Region{us, eu, ap} {
				leader, _, _ := s.cast(region)
				leader.Kill()
				s.Sleep(300 * time.Millisecond)
				leader.Start()
				s.awaitHealthy("stuck: a node does not become ready")
			}
			s.raw(s.Machines[0], strong, set...)
			s.raw(s.Machines[0], causal, remove...)
			read := func() {
				for turn := range 90 {
					s.raw(s.Machines[turn%3*3], strong, "HLEN", "cart")
				}
			}
			read()
			eachRegion(s, fields)
			before := s.counter(us, "tombstones collected")
			read()
			s.expect(s.counter(us, "tombstones collected") == before, "the tombstones keep coming back")
		})
	})
	t.Run("reads behind a backlog", func(t *testing.T) {
		stageWith(t, 2, shape, func(s scene) {
			const holds = 1000
			stop := busily(s, func(turn int) command.Request { return parse(strong, "GET", fmt.Sprint("hold:", turn%250*4)) })
			for number := range holds {
				s.Go(func() {
					s.raw(s.Machines[number%len(s.Machines)], causal, "SET", fmt.Sprint("hold:", number), "ann")
					s.raw(s.Machines[number%len(s.Machines)], causal, "DEL", fmt.Sprint("hold:", number))
				})
				s.Sleep(100 * time.Microsecond)
			}
			s.Sleep(4 * collection)
			eachRegion(s, holds)
			stop()
		})
	})
}

// Each round of tombstones has a strong deletion in it, and used to wait for a trip through the strong log of its own.
func TestAFewStrongDeletionsDoNotSlowCollection(t *testing.T) {
	stageWith(t, 2, func(shape *Shape) { fullSize(shape); shape.Limits.TombstoneGrace = time.Second }, func(s scene) {
		const holds, fields = 250, 100 // 5,000 tombstones a second, for five seconds
		machine := s.in(us)[0]
		for hold := range holds {
			s.Go(func() {
				s.raw(machine, strong, "SET", fmt.Sprint("hold:", hold), "ann")
				s.raw(machine, strong, "DEL", fmt.Sprint("hold:", hold))
				remove := []string{"HDEL", "online"}
				for field := range fields {
					remove = append(remove, fmt.Sprint(hold, ":", field))
				}
				s.raw(machine, causal, remove...)
			})
			s.Sleep(20 * time.Millisecond)
		}
		s.Sleep(4 * time.Second)
		for _, region := range []hlc.Region{us, eu, ap} {
			collected := s.counter(region, "tombstones collected")
			s.expect(collected >= holds*fields, "region %d has collected %d tombstones of %d", region, collected, holds*fields)
		}
	})
}

// fillWithTombstones fills a cart and empties it, with new names each time, until it has as many tombstones as a key may.
func (s scene) fillWithTombstones(machine *world.Machine, key string) {
	const batch = 8192
	for first := 0; first < 2*evaluate.MaxCollectionElements; first += batch {
		words := []string{"HSET", key}
		for field := first; field < first+batch; field++ {
			words = append(words, fmt.Sprint(field), "1")
		}
		s.raw(machine, causal, words...)
		s.raw(machine, causal, "DEL", key)
	}
	s.Sleep(2 * time.Second) // for the rations
}

func TestAKeyWithManyDeletionsTakesNewFieldsWhileARegionIsAway(t *testing.T) {
	t.Parallel()
	known.Bug(t, "A42", `HSET online new 1 gave "OVERLOADED"`)
	stageWith(t, 1, fullSize, func(s scene) {
		heal := s.cutOff(ap)
		client := s.visit(eu)
		s.fillWithTombstones(client.machine, "online")
		client.gets(causal, "HSET online new 1", "1")
		heal()
	})
}

// The refusal used to be an ERR, which its id then got for as long as that was remembered.
func TestAWriteThatTombstonesCrowdOutCanBeRetriedWithItsID(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		heal := s.cutOff(ap)
		client := s.visit(eu)
		s.fillWithTombstones(client.machine, "online")
		writes := map[command.Level]string{causal: "ONCE a HINCRBY online weak 1", strong: "ONCE b HINCRBY online strong 1"}
		client.gets(causal, writes[causal], "OVERLOADED")
		client.gets(causal, "HSET online 7 back", "1")
		s.raw(client.machine, strong, "HLEN", "online")
		s.Sleep(3 * time.Second) // for the rations
		request := parse(strong, "HINCRBY", "online", "strong", "1")
		request.Once, request.Timeout = []byte("b"), 2*time.Second
		submitted := client.machine.Call(&request) // the rations also say OVERLOADED, so the class is not enough
		s.expect(submitted.Error != nil && *submitted.Error == *evaluate.ErrCrowded, "the strong write got %q, %v", submitted.Reply, submitted.Error)
		heal()
		for _, level := range []command.Level{causal, strong} {
			var answer string
			s.expect(s.Until(time.Minute, func() bool {
				s.Sleep(time.Second)
				answer = client.ask(level, writes[level])
				return answer == "1"
			}), "%s still gives %s", writes[level], answer)
		}
		s.settlesOn("HLEN online", "3")
	})
}

// Every disk goes back to before the deletions, and the strong log starts again on those while no region can recover.
// eu then gets its own disks back. The deletions are in its table alone, and their tombstones are gone.
func TestAStrongLogThatWentBackBringsNoDeletedValueBack(t *testing.T) {
	stageWith(t, 2, func(shape *Shape) { fullSize(shape); noGrace(shape) }, func(s scene) {
		client := s.visit(us)
		client.gets(strong, "INCRBY n 100", "100")
		client.gets(strong, "SET kept v", "OK")
		client.gets(strong, "HSET cart hat 1 scarf 2", "2")
		s.Sleep(4 * time.Second)
		client.gets(strong, "SET unswept v", "OK")
		s.Sleep(200 * time.Millisecond)
		older := backUp(s.Machines)
		for _, line := range []string{"DEL n", "HDEL cart hat", "DEL unswept"} {
			client.gets(causal, line, "1")
		}
		s.Sleep(2 * collection)
		s.expect(s.counter(eu, "tombstones collected") >= 3, "eu has not collected the tombstones")
		s.cutPower(s.Machines...)
		newer := backUp(s.in(eu))
		s.Sleep(time.Second)
		healAP := s.splitRegion(ap)
		for _, region := range []hlc.Region{us, eu, ap} {
			s.restartOn(region, older)
		}
		s.Sleep(8 * time.Second)
		s.restartOn(eu, newer)
		s.Sleep(3 * time.Second)
		healAP()
		s.awaitHealthy("stuck: a node does not become ready")
		s.Sleep(collection)
		s.visit(ap).gets(causal, "GET unswept", "nil")
		s.visit(ap).gets(strong, "INCR n", "1")
		s.visit(us).gets(strong, "HLEN cart", "1")
		s.visit(eu).gets(strong, "GET kept", "v")
		s.settlesOn("GET n", "1")
	})
}

// The strong write is in the agreed state alone when a later tombstone falls due. Then everything loses power.
func TestAnUnpublishedWriteIsNotTakenForADeletedOne(t *testing.T) {
	stageWith(t, 4, func(shape *Shape) { fullSize(shape); noGrace(shape) }, func(s scene) {
		s.visit(us).gets(causal, "SET other v", "OK")
		s.Sleep(4 * time.Second) // for leaders to stop moving
		leader, follower, _ := s.cast(ap)
		s.Network.SetAside(follower, leader, func() {
			s.Go(func() { s.visitAt(follower).ask(strong, "ONCE id SET k v") })
			s.Sleep(60 * time.Millisecond)
			s.visit(us).gets(causal, "DEL other", "1")
			s.atOnceWhen("us collects", func() bool { return s.counter(us, "tombstones collected") > 0 })
			s.Sleep(20 * time.Millisecond)
			s.cutPower(s.Machines...)
		})
		s.Sleep(3 * time.Second)
		s.switchOnLater(s.Machines...)
		s.awaitHealthy("stuck: a node does not become ready")
		s.Sleep(time.Second)
		client := s.visit(us)
		client.gets(strong, "ONCE id SET k v", "OK")
		client.gets(strong, "GET k", "v")
	})
}
