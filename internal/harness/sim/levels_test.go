package sim

// These scripts are the examples of docs/consistency.md: what each level
// promises, and how the levels compose on one key.

import (
	"fmt"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
)

var (
	everyLevel   = []command.Level{eventual, causal, strong}
	weakerLevels = []command.Level{eventual, causal}
)

func eachPair(t *testing.T, firsts, seconds []command.Level, script func(s scene, first, second command.Level)) {
	for _, first := range firsts {
		for _, second := range seconds {
			t.Run(fmt.Sprintf("%v-%v", first, second), func(t *testing.T) {
				stage(t, func(s scene) { script(s, first, second) })
			})
		}
	}
}

// The reader's region hears late, so a read that did not wait would miss the write.
func TestReadWithTheToken(t *testing.T) {
	t.Parallel()
	eachPair(t, everyLevel, everyLevel, func(s scene, write, read command.Level) {
		writer := s.visit(us)
		writer.gets(write, "SET k old", "OK")
		s.settlesOn("GET k", "old")
		heal := s.Network.Cut(s.except(s.in(ap)), s.in(ap))
		s.expect(s.Until(recoveryBound, func() bool { return writer.ask(write, "ONCE a SET k new") == "OK" }), "no write")
		s.After(200*time.Millisecond, heal)

		if reader := writer.handTo(ap); read == eventual {
			reader.gets(read, "GET k", "old")
		} else {
			reader.gets(read, "GET k", "new")
		}
		s.settlesOn("GET k", "new")
	})
}

func TestReadWithoutTheToken(t *testing.T) {
	t.Parallel()
	t.Run("of a weaker write", func(t *testing.T) {
		eachPair(t, weakerLevels, everyLevel, func(s scene, write, read command.Level) {
			heal := s.cutOff(ap)
			s.visit(ap).gets(write, "SET k new", "OK")
			s.visit(us).gets(read, "GET k", "nil")
			heal()
			s.settlesOn("GET k", "new")
		})
	})
	t.Run("of a strong write", func(t *testing.T) {
		stage(t, func(s scene) {
			s.visit(us).gets(strong, "SET k old", "OK")
			s.visit(ap).gets(strong, "GET k", "old")
			s.settlesOn("GET k", "old")
			heal := s.cutOff(ap)
			s.visit(us).gets(strong, "SET k new", "OK")
			s.visit(eu).gets(strong, "GET k", "new")
			s.visit(ap).gets(strong, "GET k", "NOQUORUM")
			s.visit(ap).gets(causal, "GET k", "old")
			s.visit(ap).gets(eventual, "GET k", "old")
			heal()
			s.settlesOn("GET k", "new")
		})
	})
}

// The first writer's clocks are fast, so by wall clocks alone it would win.
func TestWriteWithTheTokenWins(t *testing.T) {
	t.Parallel()
	eachPair(t, everyLevel, everyLevel, func(s scene, first, second command.Level) {
		for _, machine := range s.in(us) {
			machine.MisleadNow(200 * time.Millisecond)
		}
		writer := s.visit(us)
		writer.gets(first, "SET k first", "OK")
		writer.handTo(ap).gets(second, "SET k second", "OK")
		s.settlesOn("GET k", "second")
	})
}

func TestWriteActsOnItsToken(t *testing.T) {
	t.Parallel()
	eachPair(t, everyLevel, []command.Level{causal, strong}, func(s scene, first, second command.Level) {
		writer := s.visit(us)
		writer.gets(first, "INCRBY n 5", "5")
		writer.handTo(ap).gets(second, "INCRBY n 1", "6")
		writer.gets(first, "HSET cart hat 1", "1")
		writer.handTo(ap).gets(second, "DEL cart", "1")
		s.settlesOn("HGETALL cart", "[]")
	})
}

func TestAnEventualWriteWaitsOnlyForATokenFromAcrossACut(t *testing.T) {
	t.Parallel()
	eachPair(t, everyLevel, []command.Level{eventual}, func(s scene, first, second command.Level) {
		heal := s.cutOff(ap)
		writer := s.visit(us)
		writer.gets(first, "INCRBY n 5", "5")
		writer.gets(first, "HSET cart hat 1", "1")
		traveller := writer.handTo(ap)
		for _, line := range []string{"SET n 0", "DEL cart", "HSET cart hat 2", "HDEL cart hat", "INCR n", "XADD thread * f v"} {
			traveller.gets(second, line, "BEHIND")
		}
		traveller.gets(second, "GET n", "nil")
		stayer := s.visit(ap)
		stayer.gets(second, "INCRBY n 1", "1")
		stayer.gets(second, "HINCRBY cart scarf 1", "1")
		stayer.ask(second, "XADD thread * text hello")
		stayer.gets(second, "SET mine a", "OK")
		stayer.gets(second, "DEL mine", "1")
		s.visit(ap).gets(eventual, "GET n", "1", "nil")
		heal()
		s.settlesOn("GET n", "6")
		s.settlesOn("XLEN thread", "1")
		s.settlesOn("HGETALL cart", "[hat 1 scarf 1]")
	})
}

// A write acts on its token at every level (P22), so only an eventual read may pass over it (P29).
func TestAnEventualWriteWaitsForItsTokenAndThenActsOnIt(t *testing.T) {
	t.Parallel()
	stage(t, func(s scene) {
		heal := s.cutOff(ap)
		writer := s.visit(us)
		writer.gets(causal, "INCRBY views 5", "5")
		writer.gets(causal, "INCRBY reset 5", "5")
		writer.gets(causal, "HSET cart hat 1", "1")
		traveller := writer.handTo(ap)
		for _, line := range []string{"INCR views", "SET reset 0", "HDEL cart hat", "SADD tags new", "XADD thread * text hello"} {
			traveller.gets(eventual, line, "BEHIND")
		}
		writer.handTo(ap).gets(eventual, "GET views", "nil")
		s.visit(ap).gets(eventual, "INCR hits", "1")
		heal()
		s.settlesOn("GET hits", "1")
		s.settlesOn("GET views", "5")
		s.settlesOn("EXISTS tags", "0")
		s.settlesOn("EXISTS thread", "0")
		traveller.gets(eventual, "INCR views", "6")
		traveller.gets(eventual, "SET reset 0", "OK")
		traveller.gets(eventual, "HDEL cart hat", "1")
		s.settlesOn("GET reset", "0")
		s.settlesOn("EXISTS cart", "0")
	})
}

// No level outranks another: each key is written last, a second later, by one side.
func TestConcurrentWritesMerge(t *testing.T) {
	t.Parallel()
	eachPair(t, weakerLevels, everyLevel, func(s scene, nearLevel, farLevel command.Level) {
		heal := s.cutOff(ap)
		near, far := s.visit(ap), s.visit(us)
		near.gets(nearLevel, "SET a near", "OK")
		far.gets(farLevel, "SET b far", "OK")
		s.Sleep(time.Second)
		far.gets(farLevel, "SET a far", "OK")
		near.gets(nearLevel, "SET b near", "OK")

		near.gets(nearLevel, "INCRBY n 1", "1")
		far.gets(farLevel, "INCRBY n 10", "10")
		near.gets(nearLevel, "HSET cart hat 1", "1")
		far.gets(farLevel, "HSET cart scarf 2", "1")
		near.ask(nearLevel, "XADD thread * text hello")
		far.ask(farLevel, "XADD thread * text hi")
		heal()
		s.settlesOn("GET a", "far")
		s.settlesOn("GET b", "near")
		s.settlesOn("GET n", "11")
		s.settlesOn("HGETALL cart", "[hat 1 scarf 2]")
		s.settlesOn("XLEN thread", "2")
	})
}

func TestDeletionSparesWhatItDidNotSee(t *testing.T) {
	t.Parallel()
	eachPair(t, weakerLevels, everyLevel, func(s scene, nearLevel, farLevel command.Level) {
		far := s.visit(us)
		far.gets(farLevel, "INCRBY n 100", "100")
		far.gets(farLevel, "HSET cart hat 1", "1")
		s.settlesOn("HGETALL cart", "[hat 1]")
		heal := s.cutOff(ap)
		near := s.visit(ap)
		near.gets(nearLevel, "INCRBY n 1", "101")
		near.gets(nearLevel, "HSET cart scarf 2", "1")
		s.Sleep(time.Second)
		far.gets(farLevel, "SET n 0", "OK")
		far.gets(farLevel, "DEL cart", "1")
		heal()
		s.settlesOn("GET n", "1")
		s.settlesOn("HGETALL cart", "[scarf 2]")
	})
}

func TestConcurrentStrongWritesTakeTurns(t *testing.T) {
	stage(t, func(s scene) {
		s.visit(us).gets(strong, "SET stock 4", "OK")
		holders, sold := 0, 0
		s.Together(len(s.Machines), func(id int) {
			buyer := &visitor{scene: s, machine: s.Machines[id]}
			if buyer.ask(strong, fmt.Sprintf("SET hold %d NX", id)) == "OK" {
				holders++
			}
			if buyer.ask(strong, "INCREX stock BYINT -1 LBOUND 0") != "[0 0]" {
				sold++
			}
		})
		s.expect(holders == 1 && sold == 4, "%d hold the one hold, and %d of 4 were sold", holders, sold)
		s.settlesOn("GET stock", "0")
	})
}

// Every machine loses power at the acknowledgement, and the leader's region its disks too.
func TestStrongWriteOutlivesItsRegion(t *testing.T) {
	stage(t, func(s scene) {
		leader, _ := s.leaders(s.Machines[0], 0)
		region := s.in(leader.Region)
		s.visit(leader.Region).gets(strong, "SET hold placed", "OK")
		for _, machine := range s.Machines {
			machine.Crash()
		}
		for _, machine := range region {
			machine.ReplaceDisk(world.EmptyImage())
		}
		for _, machine := range s.Machines {
			machine.Start()
		}
		s.awaitHealthy("stuck: a node does not become ready")
		s.visit(leader.Region).gets(strong, "GET hold", "placed")
		s.settlesOn("GET hold", "placed")
	})
}

func TestStrongReadMakesAWeakerWriteStick(t *testing.T) {
	t.Parallel()
	eachPair(t, weakerLevels, []command.Level{strong}, func(s scene, write, read command.Level) {
		writer := s.visit(ap)
		writer.gets(write, "SET k mine", "OK")
		writer.gets(read, "GET k", "mine")
		s.cutPower(s.in(ap)...)
		s.Sleep(3 * time.Second)
		s.visit(us).gets(strong, "GET k", "mine")
		s.visit(eu).gets(strong, "SET k yours IFEQ mine", "OK")
		s.switchOnLater(s.in(ap)...)
	})
}

func TestCausalReadIncludesWhatItsValueDependedOn(t *testing.T) {
	stage(t, func(s scene) {
		s.visit(us).gets(causal, "SET question asked", "OK")
		seller, reader := s.visit(eu), s.visit(ap)
		s.Until(recoveryBound, func() bool { return seller.ask(eventual, "GET question") == "asked" })
		seller.gets(causal, "SET answer given", "OK")
		s.Until(recoveryBound, func() bool { return reader.ask(causal, "GET answer") == "given" })
		heal := s.isolate(s.in(ap)...)
		for _, reader.machine = range s.in(ap) {
			reader.gets(causal, "GET question", "asked")
			reader.gets(causal, "GET answer", "given")
		}
		heal()
	})
}

func TestCutOffRegionRefusesOnlyStrongRequests(t *testing.T) {
	stage(t, func(s scene) {
		shopper := s.visit(ap)
		shopper.gets(strong, "SET hold placed", "OK")
		heal := s.cutOff(ap)
		shopper.gets(strong, "GET hold", "NOQUORUM")
		shopper.gets(strong, "SET hold refused", "NOQUORUM")
		shopper.gets(causal, "GET hold", "placed")
		shopper.gets(causal, "HSET cart hat 1", "1")
		shopper.gets(eventual, "INCR views", "1")
		heal()
		s.Sleep(sweepBound)
		s.settlesOn("GET hold", "placed")
		s.settlesOn("HGETALL cart", "[hat 1]")
	})
}

// Processes that restart have proof of their disks. Machines that reboot need an operator's word.
func TestCutOffRegionRestartsAlone(t *testing.T) {
	t.Parallel()
	for name, restartRegion := range map[string]func(scene){
		"processes": func(s scene) { s.cycle(s.kill, s.in(ap)...) },
		"machines": func(s scene) {
			s.powerCycle(s.in(ap)...)
			s.Sleep(5 * time.Second)
			s.refusesEverything(ap, "cart")
			s.trust(ap)
		},
	} {
		t.Run(name, func(t *testing.T) {
			stage(t, func(s scene) {
				machine := s.in(ap)[0]
				write := s.must(machine, command.Strong, nil, "SET", "k", "agreed")
				heal := s.isolate(s.in(ap)...)
				write = s.must(machine, command.Causal, write, "SET", "cart", "local")
				restartRegion(s)
				s.expectValue(s.must(machine, command.Causal, write, "GET", "k"), "agreed")
				s.expectValue(s.must(machine, command.Causal, write, "GET", "cart"), "local")
				s.Sleep(time.Second)
				s.must(machine, command.Causal, write, "SET", "cart", "after the restart")
				heal()
			})
		})
	}
}

func TestThirdRegionRelays(t *testing.T) {
	stage(t, func(s scene) {
		heal := s.Network.Separate(s.in(us), s.in(ap))
		near, far := s.in(us)[0], s.in(ap)[0]
		write := s.must(near, command.Causal, nil, "SET", "k", "from us")
		s.expectValue(s.must(far, command.Causal, write, "GET", "k"), "from us")
		write = s.must(far, command.Strong, write, "SET", "k", "from ap")
		s.expectValue(s.must(near, command.Causal, write, "GET", "k"), "from ap")
		s.expectValue(s.must(near, command.Strong, nil, "GET", "k"), "from ap")
		heal()
	})
}

// The region that asked hears nothing back, so its client cannot tell that the stock was taken.
func TestOnceSettlesAWriteInDoubt(t *testing.T) {
	stage(t, func(s scene) {
		const take = "ONCE order-1 INCREX stock BYINT -1 LBOUND 0"
		buyer := s.visit(ap)
		buyer.gets(strong, "SET stock 5", "OK")
		s.Sleep(time.Second)
		heal := s.Network.Cut(s.except(s.in(ap)), s.in(ap))
		buyer.gets(strong, take, "UNKNOWN")
		s.visit(us).gets(strong, "GET stock", "4")
		buyer.handTo(us).gets(strong, take, "[4 -1]")
		heal()
		s.settlesOn("GET stock", "4")
	})
}
