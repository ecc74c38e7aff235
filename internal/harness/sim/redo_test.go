package sim

// The scripts here have us go on from snapshots with no operator's word, and then put it back on its own disks.

import (
	"fmt"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
)

func withShards(shards, nodes int) func(*Shape) {
	return func(shape *Shape) {
		fullSize(shape)
		shape.Shards, shape.NodesPerRegion = shards, nodes
	}
}

// goOnFromSnapshots has us make some writes in a cut, and then recover by itself on snapshots from before them. It returns us's own disks.
func (s scene) goOnFromSnapshots(write func()) (own diskSupply) {
	s.keepsLostDisks = true
	s.Sleep(4 * time.Second)
	heal := s.isolate(s.in(us)...)
	s.Sleep(time.Second)
	snapshots := backUp(s.in(us))
	write()
	s.awaitDurable(s.in(us)...)
	own = backUp(s.in(us))
	s.cutPower(s.in(us)...)
	s.Sleep(time.Second)
	heal()
	s.restartOn(us, snapshots)
	s.awaitHealthy("stuck: a node does not become ready")
	return own
}

// giveUpSnapshots restarts us on other disks, and gives the order that status then asks for.
func (s scene) giveUpSnapshots(own diskSupply) {
	s.Sleep(time.Second)
	s.restartOn(us, own)
	s.atOnceWhen("status asks for earlier disks", func() bool { return len(s.awaitedDisks()) > 0 })
	s.strikeEarlierDisks(s.in(us)...)
}

// putBack returns once us has copied a table, and kept its own.
func (s scene) putBack(own diskSupply) {
	s.giveUpSnapshots(own)
	s.atOnceWhen("us has writes to redo", s.isRedoing)
}

func (s scene) isRedoing() (redoing bool) {
	s.onReplicasOfUs(func(n *node.Node, shard topology.ShardID) { redoing = redoing || n.Replica(shard).Regional().Redoing() })
	return redoing
}

func (s scene) onReplicasOfUs(visit func(*node.Node, topology.ShardID)) {
	for _, machine := range s.in(us) {
		machine.Visit(func(n *node.Node) {
			for shard := range topology.ShardID(s.shape.Shards) {
				if n.Replica(shard) != nil {
					visit(n, shard)
				}
			}
		})
	}
}

func (s scene) awaitRedo() {
	s.awaitHealthy("stuck: a node does not become ready")
	s.expect(!s.isRedoing(), "the cluster is healthy before the redo has ended")
	s.Sleep(time.Second)
}

func (s scene) readsEverywhere(reads ...[2]string) {
	for _, read := range reads {
		s.settlesOn(read[0], read[1])
	}
}

func TestEveryKindOfWriteComesBackWithItsDisks(t *testing.T) {
	stageWith(t, 2, withShards(3, 3), func(s scene) {
		shopper := s.visit(us)
		for _, line := range []string{
			"SET gone v", "SET changed old", "INCRBY n 5", "INCRBY reset 5", "HSET cart hat 1 scarf 1 belt 1", "ZADD rank 1 a 5 b 7 c", "SADD tags old stale",
			"SET session v EX 1000", "SET brief v", "SET longer v EX 100", "HSET retyped a 1", "HSET reborn old 1", "XADD log * text trimmed",
		} {
			shopper.handTo(eu).ask(strong, line)
		}
		var thread string
		own := s.goOnFromSnapshots(func() {
			for _, line := range []string{
				"DEL gone", "SET changed new", "ONCE first INCR n", "ONCE second INCR n", "DEL reset", "INCR reset",
				"HSET cart tie 1", "HINCRBY cart scarf 2", "HDEL cart belt", "ZINCRBY rank 2 a", "ZADD rank 6 b", "ZREM rank c", "SADD tags new", "SREM tags stale",
				"PERSIST session", "EXPIRE brief 2", "EXPIRE longer 10000", "SET retyped plain", "XADD chat * text lost", "XTRIM log MAXLEN 0",
				"SET lock mine EX 60", "INCR limiter", "EXPIRE limiter 2", "PEXPIRE reborn 500",
			} {
				shopper.ask(causal, line)
			}
			s.Sleep(time.Second)
			shopper.gets(causal, "HSET reborn new 1", "1")
			thread = shopper.ask(causal, "XRANGE chat - +")
		})
		s.settlesOn("GET n", "5")
		s.putBack(own)
		s.awaitRedo()
		check := func() {
			shopper.gets(causal, "ONCE first INCR n", "6")
			s.readsEverywhere([][2]string{
				{"GET gone", "nil"}, {"GET changed", "new"}, {"GET n", "7"}, {"GET reset", "1"}, {"HGETALL cart", "[hat 1 scarf 3 tie 1]"},
				{"ZRANGE rank 0 -1 WITHSCORES", "[a 3 b 6]"}, {"SMEMBERS tags", "[new old]"}, {"TTL session", "-1"}, {"GET brief", "nil"},
				{"GET retyped", "plain"}, {"XRANGE chat - +", thread}, {"XLEN log", "0"}, {"GET limiter", "nil"}, {"HGETALL reborn", "[new 1]"}, {"TTL reborn", "-1"},
			}...)
		}
		check()
		s.settlesOn("GET lock", "mine")
		s.giveUpSnapshots(own) // a second time changes nothing
		s.awaitRedo()
		check()
		s.Sleep(100 * time.Second)
		s.readsEverywhere([][2]string{{"GET lock", "nil"}, {"GET longer", "v"}}...)
	})
}

// Every tombstone has been collected by the time that the disks return.
func TestWritesThatComeBackAreConcurrentWithThoseMadeSince(t *testing.T) {
	stageWith(t, 2, withShards(2, 3), func(s scene) {
		shopper, other := s.visit(us), s.visit(eu)
		for _, line := range []string{"HSET cart hat 1", "HSET emptied hat 1", "INCRBY n 10", "HSET kept a 1", "SET timed old", "HSET doomed a 1"} {
			shopper.ask(causal, line)
		}
		own := s.goOnFromSnapshots(func() {
			for _, line := range []string{
				"HSET cart scarf 1", "HSET emptied scarf 1", "INCR n", "SET name lost EX 1000", "DEL kept", "SET timed lost", "EXPIRE doomed 2", "SET fresh lost",
			} {
				shopper.ask(causal, line)
			}
		})
		for _, line := range []string{"HSET cart gloves 1", "DEL emptied", "INCRBY n 100", "SET name later", "HSET kept b 2", "EXPIRE timed 200", "HSET doomed b 2"} {
			other.ask(strong, line)
		}
		s.visit(us).gets(causal, "INCRBY n 1000", "1110", "1010")
		s.Sleep(time.Minute)
		s.expect(s.counter(eu, "tombstones collected") > 0, "the removals have left a trace")
		s.putBack(own)
		s.awaitRedo()
		s.readsEverywhere([][2]string{
			{"HGETALL cart", "[gloves 1 hat 1 scarf 1]"}, {"HGETALL emptied", "[scarf 1]"}, {"GET n", "1111"}, {"GET name", "later"}, {"TTL name", "-1"},
			{"HGETALL kept", "[b 2]"}, {"GET timed", "lost"}, {"HGET doomed b", "2"}, {"GET fresh", "lost"},
		}...)
		s.Sleep(150 * time.Second)
		s.settlesOn("GET timed", "nil")
	})
}

func TestALostWriteThatWasRepeatedCountsOnce(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		away  time.Duration
		count string
	}{"within the window": {0, "111"}, "after the window": {3 * time.Minute, "111"}} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 1, func(shape *Shape) {
				fullSize(shape)
				shape.Limits.OnceWindow = time.Minute
			}, func(s scene) {
				repeats := []string{"ONCE b INCRBY n 10", "ONCE c ZINCRBY rank 10 a", "ONCE d SET flag up"}
				own := s.goOnFromSnapshots(func() {
					for _, line := range append([]string{"INCR n", "ZINCRBY rank 1 a"}, append(repeats, "ONCE e INCRBY n 100", "ONCE f INCR alone")...) {
						s.visit(us).ask(causal, line)
					}
				})
				again := s.visit(us)
				for _, line := range repeats {
					again.ask(causal, line)
				}
				s.Sleep(test.away)
				s.putBack(own)
				s.awaitRedo()
				s.readsEverywhere([][2]string{{"GET n", test.count}, {"ZSCORE rank a", "11"}, {"GET flag", "up"}, {"GET alone", "1"}}...)
			})
		})
	}
}

const lostCounts = 1500

// loseCounts has us go on without two increments of each of many counts, which are far apart in its stream.
func (s scene) loseCounts() (own diskSupply) {
	return s.goOnFromSnapshots(func() {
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

func (s scene) awaitSomeRedone() {
	s.atOnceWhen("some keys are redone", func() bool { return s.counter(us, "writes of redos") > 0 })
}

func TestARepeatDuringARedoCountsOnce(t *testing.T) {
	stageWith(t, 2, fullSize, func(s scene) {
		s.putBack(s.loseCounts())
		s.awaitSomeRedone()
		s.visit(us).gets(causal, fmt.Sprint("ONCE 2 INCR n", lostCounts-1), "2")
		s.awaitRedo()
		s.onEachCount(func(key string) { s.visit(ap).gets(causal, "GET "+key, "2") })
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
			restart(s.in(us)...)
			heal()
		},
	} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 1, fullSize, func(s scene) {
				s.putBack(s.loseCounts())
				s.awaitSomeRedone()
				fault(s)
				s.Sleep(time.Second)
				s.awaitRedo()
				s.onEachCount(func(key string) {
					s.visit(us).gets(causal, "ONCE 2 INCR "+key, "2")
					s.visit(eu).gets(causal, "GET "+key, "2")
				})
			})
		})
	}
}

// The photo is behind many other writes of its shard, and the album is all that the other shard has lost.
func TestNobodySeesAWriteComeBackAndThenMissesItsCause(t *testing.T) {
	stageWith(t, 2, withShards(2, 3), func(s scene) {
		inShard := func(prefix string, shard topology.ShardID) (key string) {
			for number := 0; key == "" || s.Map.ShardOf([]byte(key)) != shard; number++ {
				key = fmt.Sprint(prefix, number)
			}
			return key
		}
		photo, album, writer := inShard("photo", 0), inShard("album", 1), s.visit(us)
		s.putBack(s.goOnFromSnapshots(func() {
			s.onEachCount(func(key string) { s.visit(us).gets(causal, "INCR "+inShard(key+":", 0), "1") })
			writer.gets(causal, "SET "+photo+" sunset", "OK")
			writer.gets(causal, "SET "+album+" new", "OK")
		}))
		s.Together(3, func(client int) {
			reader := []*visitor{s.visit(us), s.visit(eu), writer}[client]
			s.atOnceWhen("the album is back", func() bool { return reader.ask(causal, "GET "+album) == "new" })
			reader.gets(causal, "GET "+photo, "sunset")
		})
	})
}

func TestAKeyThatHasBecomeStrongOnlyIsNotRedone(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		s.putBack(s.goOnFromSnapshots(func() {
			s.visit(us).gets(causal, "DECR stock", "-1")
			s.visit(us).gets(causal, "INCR views", "1")
		}))
		s.onReplicasOfUs(func(n *node.Node, shard topology.ShardID) {
			n.Replica(shard).CheckWrite = func(write *command.Request) *command.Error {
				if string(write.Key) == "stock" {
					return command.Errorf(command.WrongLevel, "this key is strong-only")
				}
				return nil
			}
		})
		s.awaitRedo()
		s.readsEverywhere([][2]string{{"GET views", "1"}, {"GET stock", "nil"}}...)
	})
}

func TestAFollowerGetsTheEntriesThatAreRedone(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		s.visit(us).ask(causal, "XADD chat * text kept")
		own := s.goOnFromSnapshots(func() { s.visit(us).ask(causal, "XADD chat * text lost") })
		abroad := s.subscribe()
		abroad.gets(s.in(eu)[0], "kept")
		s.putBack(own)
		s.awaitRedo()
		abroad.gets(s.in(eu)[0], "lost")
	})
}

func TestWritesThatAnOperatorGaveUpAfterTheRecoveryAreNotRedone(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		own := s.goOnFromSnapshots(func() { s.visit(us).gets(causal, "INCR n", "1") })
		s.strikeEarlierDisks(s.in(us)...)
		s.giveUpSnapshots(own)
		began := s.Until(10*time.Second, func() bool { return s.leaderIs(us, 0, (*regional.Machine).Redoing) })
		s.expect(!began, "a redo has begun")
		s.awaitRedo()
		s.settlesOn("GET n", "nil")
	})
}

// A backup settles each shard first.
func TestAShardDoesNotSettleOnHalfARedo(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		s.putBack(s.loseCounts())
		s.awaitSomeRedone()
		leader, _, _ := s.cast(us)
		settled := false
		leader.Visit(func(n *node.Node) {
			n.Replica(0).Settle(hlc.Vector{}, 10*time.Second, func(response command.Response) {
				settled = response.Error == nil
				s.expect(!n.Replica(0).Regional().Redoing(), "the shard has settled amid its redo")
			})
		})
		s.awaitRedo()
		s.expect(settled, "the shard has not settled after its redo")
	})
}
