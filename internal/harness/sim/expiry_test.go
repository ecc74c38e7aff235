package sim

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/consensus"
	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// severalKeys is enough for each region to be the keeper of some.
const severalKeys = 12

func fullSizeNoGrace(shape *Shape) {
	fullSize(shape)
	noGrace(shape)
}

// eachGets is gets for several keys at once, with no token. The line has a %d for their numbers.
func (v *visitor) eachGets(level command.Level, line string, allowed ...string) {
	v.Together(severalKeys, func(index int) {
		v.visitAt(v.machine).gets(level, fmt.Sprintf(line, index), allowed...)
	})
}

func (s scene) eachSettlesOn(line, want string) {
	s.Together(severalKeys, func(index int) { s.settlesOn(fmt.Sprintf(line, index), want) })
}

func (s scene) reclaimed() uint64 {
	const name = "expired keys reclaimed"
	return s.counter(us, name) + s.counter(eu, name) + s.counter(ap, name)
}

func (s scene) isGoneAt(machine *world.Machine, key string) (gone bool) {
	machine.Visit(func(n *node.Node) {
		record := n.Replica(0).Regional().Record([]byte(key))
		gone = record.Gone() || (record.Hides() && !record.Found().Shown)
	})
	return gone
}

// The cluster has gone to rest by the time of the deadlines, and no request wakes it.
func TestEveryTypeExpiresOnTimeAtEveryLevelAndGivesItsSpaceBack(t *testing.T) {
	stageWith(t, 2, fullSizeNoGrace, func(s scene) {
		writes := []string{"SET %s v", "INCR %s", "HSET %s f v", "XADD %s * f v"}
		s.Together(3*len(writes), func(index int) {
			client, level, key := s.visit(s.anyRegion()), command.Level(index%3), fmt.Sprint("k", index)
			client.ask(level, fmt.Sprintf(writes[index/3], key))
			sentAt := s.Now()
			client.gets(level, "EXPIRE "+key+" 10", "1")
			answeredAt := s.Now()
			client.gets(causal, "TTL "+key, "10")
			s.Sleep(sentAt + 9990*time.Millisecond - s.Now())
			s.expect(!s.isGoneAt(client.machine, key), "%s went early", key)
			s.Sleep(answeredAt + 10100*time.Millisecond - s.Now())
			for _, machine := range s.Machines {
				s.expect(s.isGoneAt(machine, key), "%s is still at %v", key, machine)
			}
			client.gets(level, "TYPE "+key, "none")
			client.gets(level, "TTL "+key, "-2")
			client.gets(causal, "SCAN 0 COUNT 100 MATCH "+key, "[0 []]")
		})
		s.awaitCollection()
	})
}

func TestADeadlineHidesNoWriteThatWasMadeAfterIt(t *testing.T) {
	stageBeforeLeases(t, 2, fullSizeNoGrace, func(s scene) {
		near, far := s.visit(us), s.visit(ap)
		near.gets(causal, "HSET cart hat 1", "1")
		near.gets(causal, "INCRBY n 5", "5")
		near.gets(strong, "HSET agreed hat 1", "1")
		s.settlesOn("HLEN agreed", "1")
		heal := s.cutOff(ap)
		near.gets(causal, "EXPIRE cart 1", "1")
		near.gets(strong, "EXPIRE n 1", "1")
		far.gets(causal, "EXPIRE agreed 1", "1")
		s.Sleep(2 * time.Second)
		near.gets(causal, "HLEN cart", "0")
		far.gets(causal, "HSET cart scarf 1", "1")
		far.gets(causal, "INCR n", "6")
		near.gets(strong, "HSET agreed scarf 1", "1")
		heal()
		for range 2 { // before they are reclaimed, and after
			s.settlesOn("HLEN cart", "2")
			s.settlesOn("HLEN agreed", "2")
			s.settlesOn("GET n", "6")
			s.settlesOn("TTL cart", "-1")
			s.Sleep(collection)
		}
		s.expect(s.reclaimed() == 3, "%d deadlines were cleared", s.reclaimed())
	})
}

func TestARegionThatIsCutOffDestroysNoLockThatWasExtended(t *testing.T) {
	stageUnderBothRules(t, 2, fullSizeNoGrace, func(s scene) {
		holder := s.visit(us)
		holder.eachGets(strong, "SET lock%d ann NX EX 6", "OK")
		s.Sleep(time.Second)
		heal := s.cutOff(ap)
		holder.eachGets(strong, "EXPIRE lock%d 1000", "1")
		s.Sleep(3*time.Second + collection)
		s.visit(ap).eachGets(causal, "GET lock%d", "nil")
		heal()
		s.eachSettlesOn("GET lock%d", "ann")
		s.visit(ap).eachGets(strong, "SET lock%d bo NX EX 6", "nil")
	})
}

// A cut keeps the keys from being reclaimed, so their old cells are all still there.
func TestAWriteThatFindsAKeyGoneStartsFromNothing(t *testing.T) {
	stageUnderBothRules(t, 2, fullSizeNoGrace, func(s scene) {
		heal := s.cutOff(ap)
		for level, line := range []string{"weak", "causal", "strong"} {
			client, level := s.visit(us), command.Level(level)
			client.gets(level, "HSET cart:"+line+" hat 1", "1")
			client.gets(level, "INCRBY n:"+line+" 5", "5")
			client.gets(level, "SET mixed:"+line+" v PX 500", "OK")
			client.gets(level, "PEXPIRE cart:"+line+" 500", "1")
			s.Sleep(time.Second)
			client.gets(level, "HSET cart:"+line+" scarf 2", "1")
			client.gets(level, "PERSIST mixed:"+line, "0")
			client.gets(level, "HSET mixed:"+line+" f v", "1")
			client.gets(level, "HDEL mixed:"+line+" f", "1")
			client.gets(level, "PEXPIRE n:"+line+" 1", "1")
			s.Sleep(2 * time.Millisecond) // too soon for a mark
			client.gets(level, "INCR n:"+line, "1")
		}
		heal()
		for _, line := range []string{"weak", "causal", "strong"} {
			s.settlesOn("HGETALL cart:"+line, "[scarf 2]")
			s.settlesOn("TTL cart:"+line, "-1")
			s.settlesOn("GET n:"+line, "1")
			s.settlesOn("TYPE mixed:"+line, "none")
		}
	})
}

func TestADeadlineTakesEveryTypeThatAKeyHasAndEndsWithItsLastField(t *testing.T) {
	stageUnderBothRules(t, 2, fullSizeNoGrace, func(s scene) {
		client := s.visit(us)
		heal := s.cutOff(ap)
		s.visit(ap).gets(causal, "SET mixed hidden", "OK")
		client.gets(causal, "HSET mixed f v", "1")
		client.gets(causal, "EXPIRE mixed 2", "1")
		client.gets(causal, "HSET cart hat 1", "1")
		client.gets(causal, "EXPIRE cart 2", "1")
		client.gets(causal, "HDEL cart hat", "1")
		client.gets(causal, "HSET cart scarf 1", "1")
		s.Sleep(3 * time.Second)
		heal()
		s.Sleep(collection)
		s.settlesOn("TYPE mixed", "none")
		s.settlesOn("HGETALL cart", "[scarf 1]")
	})
}

func TestAReleaseBringsBackNoCountThatHasExpired(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		client := s.visit(us)
		client.gets(strong, "SET stock 5 PX 1000", "OK")
		client.gets(strong, "RESERVE stock ann 2 PX 1500", "[3 2]")
		s.Sleep(4 * time.Second)
		client.gets(strong, "RESERVE stock bo 1 PX 1500", "[0 0]")
		s.settlesOn("GET stock", "nil")
	})
}

func TestARepeatNeitherExtendsAKeyNorBringsItBack(t *testing.T) {
	stageWith(t, 2, fullSizeNoGrace, func(s scene) {
		client := s.visit(us)
		for round, want := range []string{"v", "v", "nil", "nil"} {
			for _, level := range []command.Level{causal, strong} {
				client.gets(level, fmt.Sprintf("ONCE a SET %v v EX 100", level), "OK")
				client.gets(level, fmt.Sprintf("ONCE b GETEX %v EX 4", level), "v")
				client.gets(level, fmt.Sprint("GET ", level), want)
			}
			s.Sleep(time.Duration(round+1) * 1500 * time.Millisecond)
		}
	})
}

func TestAnExpiredKeyIsKeptUntilEveryRegionHasSeenItGo(t *testing.T) {
	stageWith(t, 2, fullSizeNoGrace, func(s scene) {
		deaf := s.visit(ap)
		deaf.eachGets(causal, "HSET cart%d hat 1", "1")
		s.Sleep(time.Second)
		heal := s.Network.Cut(s.except(s.in(ap)), s.in(ap))
		s.visit(us).eachGets(causal, "PEXPIRE cart%d 10", "1")
		s.Sleep(100 * time.Millisecond)
		deaf.gets(causal, "SET other later", "OK") // so that us and eu have all of ap's stream up to the marks
		s.Sleep(collection)
		deaf.eachGets(causal, "EXPIRE cart%d 1000", "1")
		heal()
		s.eachSettlesOn("HGETALL cart%d", "[hat 1]")
	})
}

// The command is as late as one that was meant for an earlier life of the key.
func TestALateCommandReclaimsNoKeyThatHasBeenWrittenSince(t *testing.T) {
	stageWith(t, 2, fullSizeNoGrace, func(s scene) {
		s.visit(us).gets(causal, "SET k v EX 5", "OK")
		s.settlesOn("GET k", "v")
		heal := s.cutOff(ap)
		s.visit(ap).gets(causal, "PERSIST k", "1")
		s.Sleep(3 * time.Second)
		leader, _, _ := s.cast(us)
		s.expect(s.isGoneAt(leader, "k"), "the key has not expired")
		leader.Visit(func(n *node.Node) {
			late := regional.Reclaim(n.Replica(0).Regional().Settled(), []byte("k"))
			deadline := n.Clock.Elapsed() + time.Second
			n.Replica(0).Logs()[peers.RegionalLog].Submit(late, deadline, func(consensus.ProposalResult) {})
		})
		s.Sleep(time.Second)
		heal()
		s.settlesOn("GET k", "v")
	})
}

// The extensions are in the agreed state alone until the sweep comes to them, and the old deadlines pass before that.
func TestAnExtensionThatIsNotYetPublishedKeepsItsKey(t *testing.T) {
	t.Parallel()
	for phase := range time.Duration(3) { // of the sweep's period
		t.Run(fmt.Sprint(int(phase)), func(t *testing.T) { extendUnpublished(t, phase*170*time.Millisecond) })
	}
}

func extendUnpublished(t *testing.T, delay time.Duration) {
	stageWith(t, 1, fullSizeNoGrace, func(s scene) {
		s.Sleep(4*time.Second + delay) // for leaders to stop moving
		leader, follower, _ := s.cast(ap)
		s.Go(func() {
			for range 150 { // other deletions keep the horizon and the floor close behind
				s.visit(eu).gets(causal, "DEL other", "0")
				s.Sleep(20 * time.Millisecond)
			}
		})
		s.Together(severalKeys+1, func(index int) {
			if index == severalKeys {
				s.Sleep(900 * time.Millisecond)
				s.Network.SetAside(follower, leader, func() { s.Sleep(3 * time.Second) })
				return
			}
			s.Sleep(time.Duration(index) * 5 * time.Millisecond)
			s.Go(func() { s.visit(eu).gets(strong, fmt.Sprintf("SET lock%d ann PX 1000", index), "OK") })
			s.Sleep(930 * time.Millisecond)
			s.visitAt(follower).gets(strong, fmt.Sprintf("EXPIRE lock%d 1000", index), "UNKNOWN", "1")
		})
		s.Sleep(collection)
		s.eachSettlesOn("GET lock%d", "ann")
	})
}

func TestDeadlinesSurviveRestartsAndTableCopies(t *testing.T) {
	stageWith(t, 2, fullSizeNoGrace, func(s scene) {
		client := s.visit(us)
		client.eachGets(causal, "HSET cart%d hat 1", "1")
		client.eachGets(causal, "EXPIRE cart%d 50", "1")
		dueAt := s.Now() + 50*time.Second
		s.Sleep(collection)
		s.restartOn(ap, emptyDisks)
		s.awaitHealthy("stuck: a node does not become ready")
		s.expect(s.counter(ap, "table copies") > 0, "ap has copied no table")
		s.Sleep(2 * s.Limits.CheckpointInterval)
		restart(s.Machines...)
		s.awaitHealthy("stuck: a node does not become ready")
		heal := s.cutOff(ap)
		s.visit(ap).eachGets(causal, "HLEN cart%d", "1")
		s.Sleep(dueAt + 100*time.Millisecond - s.Now())
		for index := range severalKeys {
			s.expect(s.isGoneAt(s.in(ap)[index%3], fmt.Sprint("cart", index)), "cart%d is still in ap", index)
		}
		heal()
		s.awaitCollection()
	})
}

// As in TestAStrongLogThatWentBackBringsNoDeletedValueBack. No region has any trace of the deadline.
func TestAStrongLogThatWentBackBringsNoDeadlineBack(t *testing.T) {
	stageBeforeLeases(t, 2, fullSizeNoGrace, func(s scene) {
		client := s.visit(us)
		client.gets(strong, "HSET cart hat 1", "1")
		client.gets(strong, "EXPIRE cart 15", "1")
		s.Sleep(4 * time.Second)
		older := backUp(s.Machines)
		client.gets(causal, "PERSIST cart", "1")
		s.Sleep(2 * collection)
		s.expect(s.counter(eu, "tombstones collected") > 0, "eu has not collected the cleared deadline")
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
		s.visit(ap).gets(strong, "TTL cart", "-1")
		s.Sleep(collection)
		s.settlesOn("HLEN cart", "1")
	})
}

func TestAPurgeGivesUpTheMarkOfALostDeadline(t *testing.T) {
	stageUnderBothRules(t, 1, fullSize, func(s scene) {
		s.visit(us).gets(strong, "SET k v", "OK")
		s.visit(us).gets(strong, "SET replaced v", "OK")
		heal := s.loseWithAP(true, func() {
			s.visit(ap).gets(strong, "PEXPIRE k 300", "1")
			s.visit(ap).gets(strong, "SET replaced w PX 300", "OK")
			s.Sleep(time.Second)
			s.visit(ap).gets(causal, "GET k", "nil")
		})
		s.visit(us).gets(strong, "GET k", "v")
		s.neverShows(heal, map[string]string{"GET replaced": "w"})
		s.settlesOn("GET k", "v")
		s.settlesOn("GET replaced", "v")
	})
}

func TestAWrongClockTakesNoKeyEarlyAndKeepsNone(t *testing.T) {
	stageWith(t, 2, fullSize, func(s scene) {
		for _, machine := range s.Machines {
			machine.Skew = []time.Duration{time.Hour, 0, -time.Hour}[machine.Region]
		}
		s.Sleep(time.Second)
		for _, region := range []hlc.Region{us, ap} {
			heal := s.cutOff(region)
			client := s.visit(region)
			client.gets(causal, "SET k v EX 2", "OK")
			s.Sleep(1500 * time.Millisecond)
			left, _ := strconv.Atoi(client.ask(causal, "PTTL k"))
			s.expect(400 < left && left <= 700, "%d ms are left", left)
			s.Sleep(time.Second)
			client.gets(causal, "GET k", "nil")
			heal()
		}
	})
}

func TestACrowdOfColdKeysExpiresOnTimeForReadersAndHoldsUpNoCore(t *testing.T) {
	const keys = 10_000
	smallCache := func(shape *Shape) {
		fullSize(shape)
		shape.Limits.CacheBytes = 3 << 19 // half of the keys, and more than are marked between two checkpoints
		shape.Limits.CheckpointInterval = 100 * time.Millisecond
	}
	stageWith(t, 1, smallCache, func(s scene) {
		heal := s.cutOff(us) // so that its own marks are all that it gets
		leader, _, _ := s.cast(us)
		dueAt := s.Now() + 10*time.Second
		var deadline string
		leader.Visit(func(n *node.Node) { deadline = fmt.Sprint(n.Clock.Physical().Add(10*time.Second) / 1000) })
		value := string(slices.Repeat([]byte("v"), 200))
		for first := 0; first < keys; first += 500 {
			s.Together(500, func(index int) {
				s.raw(leader, causal, "SET", fmt.Sprint("k", first+index), value, "PXAT", deadline)
			})
		}
		waits := func() (total int) {
			for _, machine := range s.in(us) {
				machine.Visit(func(n *node.Node) { total += n.Replica(0).Regional().Waits() })
			}
			return total
		}
		s.Sleep(dueAt - time.Second - s.Now())
		before := waits()
		s.Sleep(dueAt + 80*time.Millisecond - s.Now())
		s.expect(s.counter(us, "keys expired") < keys/2, "the marks were not paced")
		s.visit(us).eachGets(eventual, "GET k99%02d", "nil")
		s.expect(s.Until(5*time.Second, func() bool { return s.counter(us, "keys expired") == keys }),
			"only %d keys were marked", s.counter(us, "keys expired"))
		// A replica learns of a reader's key only from the log, as it does of any write's.
		s.expect(waits()-before <= 2*severalKeys, "the cores waited for the disk %d times", waits()-before)
		heal()
	})
}
