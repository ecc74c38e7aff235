package sim

// The scripts here put a region back on its own disks, after it has recovered without them. It then redoes their writes.

import (
	"fmt"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
)

func (s scene) isRedoing() bool { return s.leaderIs(us, 0, (*regional.Machine).Redoing) }

// putBack returns once us has copied a table, and kept its own.
func (s scene) putBack(own diskSupply) {
	s.restartOn(us, own)
	s.atOnceWhen("us has writes to redo", s.isRedoing)
}

func (s scene) awaitRedo() {
	s.atOnceWhen("the redo ends", func() bool {
		return s.leaderIs(us, 0, func(m *regional.Machine) bool { return m.Serving() && !m.Redoing() })
	})
	s.awaitHealthy("stuck: a node does not become ready")
	s.Sleep(time.Second)
}

func TestEveryKindOfAdditionIsRedoneAndNoRemoval(t *testing.T) {
	stageWith(t, 2, fullSize, func(s scene) {
		shopper := s.visit(us)
		for _, line := range []string{"SET gone v", "INCRBY n 5", "HSET cart hat 1 scarf 1", "ZADD rank 1 a", "SET session v EX 1000", "SET brief v EX 1000"} {
			shopper.handTo(eu).ask(strong, line)
		}
		var thread string
		own := s.recoverWithoutAll(func() {
			for _, line := range []string{
				"DEL gone", "ONCE first INCR n", "ONCE second INCR n", "HSET cart tie 1", "HINCRBY cart scarf 2", "ZINCRBY rank 2 a", "SADD tags new",
				"PERSIST session", "XADD chat * text lost", "SET lock mine EX 60", "INCR limiter", "EXPIRE limiter 2", "EXPIRE brief 2",
			} {
				shopper.ask(causal, line)
			}
			thread = shopper.ask(causal, "XRANGE chat - +")
		})
		s.settlesOn("GET n", "5")
		for range 2 { // the second time changes nothing
			s.putBack(own)
			s.awaitRedo()
			shopper.gets(causal, "ONCE first INCR n", "6")
			for _, read := range [][2]string{
				{"GET gone", "v"}, {"GET n", "7"}, {"HGETALL cart", "[hat 1 scarf 3 tie 1]"}, {"ZSCORE rank a", "3"}, {"SMEMBERS tags", "[new]"},
				{"TTL session", "-1"}, {"XRANGE chat - +", thread}, {"GET lock", "mine"}, {"GET limiter", "nil"}, {"GET brief", "v"},
			} {
				s.settlesOn(read[0], read[1])
			}
		}
		s.Sleep(time.Minute)
		s.settlesOn("GET lock", "nil")
	})
}

// Every tombstone has been collected, so only the keys' vectors tell of the later writes.
func TestOnlyKeysThatNobodyHasWrittenSinceAreRedone(t *testing.T) {
	stageWith(t, 2, fullSize, func(s scene) {
		shopper := s.visit(us)
		carts := []string{"untouched", "emptied", "repeated"}
		for _, cart := range carts {
			shopper.gets(causal, "HSET "+cart+" hat 1", "1")
		}
		own := s.recoverWithoutAll(func() {
			for _, cart := range append(carts, "deleted") {
				shopper.gets(causal, "ONCE id HINCRBY "+cart+" scarf 1", "1")
			}
		})
		shopper.handTo(eu).gets(causal, "HDEL emptied scarf", "0")
		shopper.handTo(ap).gets(strong, "DEL deleted", "0")
		shopper.gets(causal, "ONCE id HINCRBY repeated scarf 1", "1")
		s.Sleep(time.Minute)
		s.expect(s.counter(eu, "tombstones collected") > 1, "the removals have left a trace")
		s.putBack(own)
		s.awaitRedo()
		s.settlesOn("HGETALL untouched", "[hat 1 scarf 1]")
		s.settlesOn("HGETALL emptied", "[hat 1]")
		s.settlesOn("HGETALL repeated", "[hat 1 scarf 1]")
		s.settlesOn("EXISTS deleted", "0")
	})
}

func TestARedoUndoesNoRemovalThatFollowsTheCopy(t *testing.T) {
	stageWith(t, 2, fullSize, func(s scene) {
		s.visit(us).gets(causal, "HSET cart hat 1", "1")
		s.putBack(s.recoverWithout(s.visit(us), "HSET cart scarf 1", "1"))
		s.visit(ap).gets(causal, "DEL cart", "1")
		s.awaitRedo()
		s.settlesOn("EXISTS cart", "0")
	})
}

func TestARedoUndoesNoPersistThatFoundNoDeadline(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		shopper := s.visit(us)
		shopper.gets(strong, "SET order kept", "OK")
		own := s.recoverWithout(shopper, "EXPIRE order 30", "1")
		shopper.gets(strong, "PERSIST order", "0")
		s.putBack(own)
		s.awaitRedo()
		s.settlesOn("TTL order", "-1")
	})
}

func TestAKeyThatHasBecomeStrongOnlyIsNotRedone(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		s.putBack(s.recoverWithoutAll(func() {
			s.visit(us).gets(causal, "DECR stock", "-1")
			s.visit(us).gets(causal, "INCR views", "1")
		}))
		for _, machine := range s.in(us) {
			machine.Visit(func(n *node.Node) {
				n.Replica(0).CheckWrite = func(write *command.Request) *command.Error {
					if string(write.Key) == "stock" {
						return command.Errorf(command.WrongLevel, "this key is strong-only")
					}
					return nil
				}
			})
		}
		s.awaitRedo()
		s.settlesOn("GET views", "1")
		s.settlesOn("GET stock", "nil")
	})
}

func TestAFollowerGetsTheEntriesThatAreRedone(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		s.visit(us).ask(causal, "XADD chat * text kept")
		own := s.recoverWithoutAll(func() { s.visit(us).ask(causal, "XADD chat * text lost") })
		abroad, atHome := s.subscribe(), s.subscribe()
		abroad.gets(s.in(eu)[0], "kept")
		s.putBack(own)
		var first string
		s.atOnceWhen("us serves", func() bool {
			first = atHome.next(s.in(us)[0])
			return first != "NOQUORUM" && first != "BEHIND"
		})
		s.expect(first == "kept", "the follower began with %q", first)
		s.awaitRedo()
		abroad.gets(s.in(eu)[0], "lost")
		atHome.gets(s.in(us)[0], "lost")
	})
}

const lostCounts = 1500

// loseCounts has us give up two increments of each of many counts, which are far apart in its stream.
func (s scene) loseCounts() (own diskSupply) {
	return s.recoverWithoutAll(func() {
		for _, id := range []string{"1", "2"} {
			s.onEachCount(func(key string) { s.visit(us).gets(causal, "ONCE "+id+" INCR "+key, id) })
		}
	})
}

func (s scene) onEachCount(do func(key string)) {
	const clients = 50
	s.Together(clients, func(client int) {
		for index := client; index < lostCounts; index += clients {
			do(fmt.Sprint("n", index))
		}
	})
}

func (s scene) expectCount(key string, allowed ...string) {
	s.visit(us).gets(eventual, "GET "+key, allowed...)
	s.visit(s.anyOther(us)).gets(eventual, "GET "+key, s.visit(us).ask(eventual, "GET "+key))
}

func TestARepeatDuringARedoCountsOnce(t *testing.T) {
	stageWith(t, 2, fullSize, func(s scene) {
		s.putBack(s.loseCounts())
		answers := map[string]int{}
		for index := 0; index < lostCounts && s.isRedoing(); index++ {
			// The later increment comes first, and from both ends of the stream.
			for _, key := range []int{index, lostCounts - 1 - index, max(0, int(s.counter(us, "keys redone"))-1)} {
				answers[s.visit(us).ask(causal, fmt.Sprint("ONCE 2 INCR n", key))]++
			}
			s.Sleep(time.Millisecond)
		}
		s.expect(answers["1"] > 0 && answers["UNKNOWN"] > 0 && answers["3"] == 0, "the repeats got %v", answers)
		s.awaitRedo()
		s.onEachCount(func(key string) { s.expectCount(key, "1", "2") })
	})
}

func TestARedoGoesOnAfterAFault(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(scene){
		"restarts":    func(s scene) { restart(s.in(us)...) },
		"a power cut": func(s scene) { s.restartOn(us, (*world.Machine).Backup) },
		"a refill in a cut": func(s scene) {
			leader, _, _ := s.cast(us)
			heal := s.isolate(s.in(us)...)
			leader.ReplaceDisk(world.EmptyImage())
			leader.Start()
			s.Sleep(20 * time.Second)
			s.expect(s.isRedoing(), "the redo has gone on with no news of the other regions")
			restart(s.in(us)...)
			heal()
		},
	} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 1, fullSize, func(s scene) {
				s.putBack(s.loseCounts())
				s.atOnceWhen("some keys are redone", func() bool { return s.counter(us, "keys redone") > 0 })
				fault(s)
				s.Sleep(time.Second)
				s.awaitRedo()
				s.onEachCount(func(key string) {
					s.visit(us).gets(causal, "ONCE 2 INCR "+key, "2")
					s.expectCount(key, "2")
				})
			})
		})
	}
}

// us has heard all that it waits for when it is cut off, and so redoes the write after eu has acknowledged another.
func TestARedoUndoesNoOverwriteThatIsOnItsWay(t *testing.T) {
	stageWith(t, 2, fullSize, func(s scene) {
		s.putBack(s.recoverWithoutAll(func() {
			s.onEachCount(func(key string) { s.visit(us).gets(causal, "INCR "+key, "1") })
			s.visit(us).gets(causal, "SET k lost", "OK")
		}))
		s.atOnceWhen("some keys are redone", func() bool { return s.counter(us, "keys redone") > 0 })
		heal := s.isolate(s.in(us)...)
		s.visit(eu).gets(causal, "SET k later", "OK")
		s.visit(us).gets(eventual, "GET k", "nil")
		s.Sleep(2 * time.Second)
		s.visit(us).gets(eventual, "GET k", "lost")
		heal()
		s.settlesOn("GET k", "later")
	})
}

// The others recover without a strong write too, on which the weaker one was made.
func TestAKeyWithALostStrongWriteIsNotRedone(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		shopper := s.visit(us)
		shopper.gets(causal, "HSET cart hat 1", "1")
		shopper.gets(causal, "EXPIRE cart 1000", "1")
		heal := s.loseWith(us, true, func() {
			shopper.gets(strong, "PERSIST cart", "1")
			shopper.gets(causal, "HSET cart scarf 1", "1")
			shopper.gets(causal, "SET other v", "OK")
		})
		own := backUp(s.in(us))
		s.restartOn(us, emptyDisks)
		heal()
		s.awaitHealthy("stuck: a node does not become ready")
		s.putBack(own)
		s.awaitRedo()
		s.settlesOn("GET other", "v")
		s.settlesOn("HGETALL cart", "[hat 1]")
	})
}

// Copies, spans and the strong log take a cell from before the horizon, of which a table has no trace, for one that was deleted.
func TestNoHorizonPassesTheCellsThatARedoHasYetToWrite(t *testing.T) {
	stageWith(t, 1, func(shape *Shape) {
		fullSize(shape)
		shape.Limits.TombstoneGrace = 0
	}, func(s scene) {
		s.putBack(s.loseCounts())
		var stamp hlc.Timestamp
		passed := func() bool { return s.leaderIs(eu, 0, func(m *regional.Machine) bool { return m.Horizon() >= stamp }) }
		s.atOnceWhen("us may redo", func() bool {
			return s.leaderIs(us, 0, func(m *regional.Machine) bool {
				stamp = m.RedoStamp()
				return m.MayRedo()
			})
		})
		s.visit(eu).gets(causal, "HSET cart hat 1 scarf 1", "2")
		s.visit(eu).gets(causal, "HDEL cart hat", "0", "1")
		s.atOnceWhen("the horizon passes", passed)
		s.expect(s.counter(us, "keys redone") == lostCounts, "only %d keys had been redone", s.counter(us, "keys redone"))
	})
}
