package sim

// These scripts show the limits that docs/consistency.md admits to. One that
// starts to fail may be good news, but the page must then change with it.

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
)

func TestWeakerWriteUndercutsACondition(t *testing.T) {
	stage(t, func(s scene) {
		buyer := s.visit(us)
		buyer.gets(strong, "SET hold free", "OK")
		buyer.gets(strong, "SET stock 1", "OK")
		s.settlesOn("GET stock", "1")
		heal := s.cutOff(ap)
		buyer.gets(strong, "SET hold alice IFEQ free", "OK")
		buyer.gets(strong, "INCREX stock BYINT -1 LBOUND 0", "[0 -1]")
		s.Sleep(time.Second)
		s.visit(ap).gets(causal, "SET hold bob", "OK")
		s.visit(ap).gets(causal, "DECR stock", "0")
		heal()
		s.settlesOn("GET hold", "bob")
		s.settlesOn("GET stock", "-1")
	})
}

func TestTokenFromAcrossACutIsBehind(t *testing.T) {
	stage(t, func(s scene) {
		heal := s.cutOff(ap)
		shopper := s.visit(ap)
		shopper.gets(causal, "HSET cart hat 1", "1")
		traveller := shopper.handTo(us)
		traveller.gets(causal, "HGETALL cart", "BEHIND")
		traveller.gets(causal, "GET unrelated", "BEHIND")
		traveller.gets(causal, "HSET cart refused 1", "BEHIND")
		traveller.gets(strong, "HSET cart refused 1", "BEHIND")
		traveller.gets(eventual, "HGETALL cart", "[]")
		shopper.gets(causal, "HGETALL cart", "[hat 1]")
		heal()
		traveller.gets(causal, "HGETALL cart", "[hat 1]")
		s.settlesOn("HGETALL cart", "[hat 1]")
	})
}

// Even an eventual request adds to a token, and neither region has all of the sum.
func TestTokenFromBothSidesOfACutIsBehindOnBoth(t *testing.T) {
	stage(t, func(s scene) {
		heal := s.cutOff(ap)
		shopper := s.visit(ap)
		shopper.gets(causal, "HSET cart hat 1", "1")
		s.visit(us).gets(eventual, "INCR views", "1")
		s.Sleep(time.Second)
		shopper = shopper.handTo(us)
		shopper.gets(eventual, "GET views", "1")
		shopper.gets(causal, "HGETALL cart", "BEHIND")
		shopper.handTo(ap).gets(causal, "HGETALL cart", "BEHIND")
		heal()
		shopper.gets(causal, "HGETALL cart", "[hat 1]")
	})
}

func TestScopeOfOnce(t *testing.T) {
	stage(t, func(s scene) {
		first := s.visit(us)
		first.gets(strong, "ONCE a INCR agreed", "1")
		s.visit(ap).gets(strong, "ONCE a INCR agreed", "1")
		s.visit(ap).gets(strong, "ONCE a INCRBY agreed 100", "ERR")
		first.gets(strong, "ONCE b SET agreed 9 IFEQ 2", "nil")
		first.gets(strong, "INCR agreed", "2")
		first.gets(strong, "ONCE b SET agreed 9 IFEQ 2", "nil")
		s.settlesOn("GET agreed", "2")

		first.gets(causal, "ONCE a INCR n", "1") // the same id, on another key
		for _, machine := range s.in(us) {
			for _, level := range weakerLevels {
				s.visitAt(machine).gets(level, "ONCE a INCR n", "1")
			}
		}
		elsewhere := first.handTo(eu)
		elsewhere.gets(causal, "ONCE a INCR n", "2")
		elsewhere.gets(strong, "ONCE a INCR n", "3")
		s.settlesOn("GET n", "3")
	})
}

// The core is told nothing of rights. So no write that such a user may send must ever get the reply of one that they may not.
func TestARepeatTellsNoValueToOneWhoMayNotRead(t *testing.T) {
	stage(t, func(s scene) {
		for _, level := range []command.Level{causal, strong} {
			count, note, first := fmt.Sprint("count-", level), fmt.Sprint("note-", level), s.visit(us)
			first.gets(level, "ONCE a INCRBY "+count+" 42", "42")
			first.gets(level, "ONCE b SET "+note+" first", "OK")
			first.gets(level, "ONCE c SET "+note+" later", "OK")
			first.gets(level, "ONCE a SET "+count+" 7", "ERR")
			first.gets(level, "ONCE d INCRBY "+count+" 1", "43")
			for _, machine := range s.in(us) {
				again := s.visitAt(machine)
				again.gets(level, "ONCE a SET "+count+" 7", "ERR")
				again.gets(level, "ONCE a DEL "+count, "ERR")
				again.gets(level, "ONCE b SET "+note+" first", "OK")
				again.gets(level, "ONCE a INCRBY "+count+" 42", "42")
			}
			first.gets(level, "ONCE e INCRBY "+count+" 0", "43")
			first.user = "writer"
			first.gets(level, "ONCE a DEL "+count, "1")
			first.gets(level, "GET "+note, "later")
		}
	})
}

func TestOnceLastsFifteenMinutes(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates over half an hour")
	}
	stageWith(t, 1, func(*Shape) {}, func(s scene) {
		client := s.visit(us)
		repeat := func(want string) {
			client.gets(causal, "ONCE a INCR weaker", want)
			client.gets(strong, "ONCE a INCR agreed", want)
		}
		repeat("1")
		s.Sleep(15 * time.Minute)
		repeat("1")
		s.Sleep(30 * time.Minute)
		repeat("2")
	})
}

func TestLateEntryLandsBehindACursor(t *testing.T) {
	stage(t, func(s scene) {
		heal := s.cutOff(ap)
		late := s.visit(ap).ask(causal, "XADD thread * text late")
		s.Sleep(time.Second)
		reader := s.visit(us)
		cursor := reader.ask(causal, "XADD thread * text seen")
		reader.gets(causal, "XLEN thread", "1")
		heal()
		s.settlesOn("XRANGE thread - +", fmt.Sprintf("[[%s [text late]] [%s [text seen]]]", late, cursor))
		s.settlesOn("XRANGE thread ("+cursor+" +", "[]")
		s.settlesOn("XLEN thread", "2")
	})
}

func TestConcurrentTypesHideEachOther(t *testing.T) {
	stage(t, func(s scene) {
		heal := s.cutOff(ap)
		near, far := s.visit(ap), s.visit(us)
		near.gets(causal, "HSET a hat 1", "1")
		near.ask(causal, "XADD b * text hello")
		s.Sleep(time.Second) // being later does not help
		far.gets(strong, "SET a plain", "OK")
		far.gets(causal, "HSET b hat 1", "1")
		heal()
		s.settlesOn("TYPE a", "hash")
		s.settlesOn("TYPE b", "stream")
		far.gets(strong, "GET a", "WRONGTYPE")

		near.gets(causal, "HDEL a hat", "1")
		s.settlesOn("GET a", "plain")
		far.gets(causal, "SET b plain", "OK")
		s.settlesOn("GET b", "plain")
	})
}

func TestConcurrentIncrementsDoNotWrap(t *testing.T) {
	stage(t, func(s scene) {
		largest := fmt.Sprint(int64(math.MaxInt64))
		heal := s.cutOff(ap)
		near := s.visit(ap)
		near.gets(causal, "INCRBY n "+largest, largest)
		near.gets(causal, "INCR n", "ERR")
		s.visit(us).gets(causal, "INCR n", "1")
		heal()
		s.settlesOn("GET n", fmt.Sprint(uint64(math.MaxInt64)+1))
	})
}

func TestCollectionStopsGrowingAt16MiB(t *testing.T) {
	stageWith(t, 1, usualLimits, func(s scene) {
		mebibyte := strings.Repeat("x", command.MaxValueBytes-100)
		add := func(field any) string { return fmt.Sprint("HSET cart ", field, " ", mebibyte) }
		shopper := s.visit(us)
		for field := range 15 {
			shopper.gets(causal, add(field), "1")
		}
		s.settlesOn("HLEN cart", "15")
		heal := s.cutOff(ap)
		s.visit(ap).gets(causal, add("concurrent"), "1")
		shopper.gets(causal, add("last"), "1")
		for _, level := range everyLevel {
			shopper.gets(level, add("excess"), "ERR")
		}
		heal()
		s.settlesOn("HLEN cart", "17")
		shopper.gets(causal, "HDEL cart 0 1", "2")
		s.settlesOn("HLEN cart", "15")
		shopper.gets(causal, add("again"), "1")
	})
}

func TestCollectionStopsGrowingAt65536Elements(t *testing.T) {
	stageWith(t, 1, usualLimits, func(s scene) {
		const batches, batch = 16, 4096
		shopper := s.visit(us)
		for first := 0; first < batches*batch; first += batch {
			line := []string{"HSET cart"}
			for field := first; field < first+batch; field++ {
				line = append(line, fmt.Sprint(field, " 1"))
			}
			shopper.gets(causal, strings.Join(line, " "), fmt.Sprint(batch))
		}
		shopper.gets(causal, "HINCRBY cart excess 1", "ERR")
		shopper.gets(causal, "HDEL cart 0", "1")
		shopper.gets(causal, "HSET cart one 1 two 2", "ERR")
		shopper.gets(causal, "HSET cart one 1", "1")
		s.settlesOn("HLEN cart", "65536")
	})
}

func TestRegionRolledBackInACutServesNothing(t *testing.T) {
	stage(t, func(s scene) {
		shopper := s.visit(ap)
		shopper.gets(causal, "SET k old", "OK")
		s.settlesOn("GET k", "old")
		s.awaitDurable(s.Machines...)
		backups := backUp(s.in(ap))
		shopper.gets(causal, "SET k new", "OK")
		s.settlesOn("GET k", "new")

		heal := s.cutOff(ap)
		s.restartOn(ap, backups)
		s.Sleep(5 * time.Second)
		shopper.gets(causal, "GET k", "NOQUORUM")
		s.refusesEverything(ap, "k")
		heal()
		s.settlesOn("GET k", "new")
		shopper.gets(causal, "GET k", "new")
	})
}

func TestARestoredRegionInACutRefuses(t *testing.T) {
	stage(t, func(s scene) {
		shopper := s.visit(ap)
		backups := backUp(s.in(ap))
		shopper.gets(causal, "SET k kept", "OK")
		s.settlesOn("GET k", "kept")
		heal := s.cutOff(ap)
		for _, machine := range s.in(ap) {
			machine.ReplaceDisk(backups(machine))
		}
		// A second restart must not make the disks look sound.
		for range 2 {
			for _, machine := range s.in(ap) {
				machine.Crash()
				machine.Start()
			}
			s.Sleep(5 * time.Second)
			s.visit(ap).gets(causal, "GET k", "NOQUORUM")
		}
		heal()
		s.settlesOn("GET k", "kept")
	})
}

func TestEmptyRegionInACutRefuses(t *testing.T) {
	stage(t, func(s scene) {
		shopper := s.visit(ap)
		shopper.gets(causal, "SET k kept", "OK")
		s.settlesOn("GET k", "kept")
		heal := s.cutOff(ap)
		s.restartOn(ap, emptyDisks)
		s.Sleep(15 * time.Second)
		for _, level := range everyLevel {
			shopper.gets(level, "GET k", "NOQUORUM")
		}
		heal()
		shopper.gets(causal, "GET k", "kept")
	})
}

func TestAbsentMachineBlocksGroupUntilItReturns(t *testing.T) {
	stage(t, func(s scene) {
		absent, restarted, bystander := s.cast(us)
		shopper := s.visitAt(bystander)
		shopper.gets(causal, "SET k kept", "OK")
		s.Sleep(time.Second)
		absent.Crash()
		restarted.Crash()
		restarted.Start()
		s.Sleep(30 * time.Second)
		for _, level := range weakerLevels {
			shopper.gets(level, "SET k refused", "NOQUORUM")
		}
		s.visit(eu).gets(causal, "SET other elsewhere", "OK")
		s.visit(eu).gets(strong, "SET agreed elsewhere", "OK")

		absent.ReplaceDisk(world.EmptyImage())
		absent.Start()
		s.awaitHealthy("stuck: a node does not become ready")
		shopper.gets(causal, "GET k", "kept")
		s.settlesOn("GET k", "kept")
	})
}
