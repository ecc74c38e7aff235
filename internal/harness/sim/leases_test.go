package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
)

// The rules of leases are tested at length in test/expiry. These scripts are for what needs a cluster.

func withLeases(adjust func(*Shape)) func(*Shape) {
	return func(shape *Shape) {
		adjust(shape)
		shape.Version = version.Leases
	}
}

// A stager is stageWith, or one of the two below.
type stager func(t *testing.T, seeds uint64, adjust func(*Shape), script func(scene))

// stageBeforeLeases is stageWith for a script about the earlier rules, which a cluster follows until it is upgraded.
func stageBeforeLeases(t *testing.T, seeds uint64, adjust func(*Shape), script func(scene)) {
	stageWith(t, seeds, func(shape *Shape) {
		adjust(shape)
		shape.Version = version.Fourth
	}, script)
}

// stageUnderBothRules is for one that the earlier rules and leases must both pass, each by its own means.
func stageUnderBothRules(t *testing.T, seeds uint64, adjust func(*Shape), script func(scene)) {
	stageBeforeLeases(t, seeds, adjust, script)
	stageWith(t, 1, withLeases(adjust), script)
}

func TestARefillInACutHidesTheLastLifeAndAnExtensionBringsItBack(t *testing.T) {
	stageWith(t, 1, withLeases(withFeed(fullSizeNoGrace)), func(s scene) {
		types := []struct{ key, first, refill, read, hidden, back string }{
			{"cart", "HSET cart hat 1", "HSET cart scarf 1", "HKEYS cart", "[scarf]", "[hat scarf]"},
			{"tags", "SADD tags old", "SADD tags new", "SMEMBERS tags", "[new]", "[new old]"},
			{"rank", "ZINCRBY rank 5 ann", "ZINCRBY rank 2 ann", "ZRANGE rank 0 -1 WITHSCORES", "[ann 2]", "[ann 7]"},
			{"chat", "XADD chat * text old", "XADD chat * text new", "XLEN chat", "1", "2"},
			{"hits", "INCRBY hits 1000", "INCR hits", "GET hits", "1", "1001"},
		}
		far := s.visit(ap)
		for _, each := range types {
			far.ask(causal, each.first)
			far.gets(causal, "EXPIRE "+each.key+" 6", "1")
		}
		far.gets(causal, "SET login ann EX 6", "OK")
		s.Sleep(500 * time.Millisecond)
		heal := s.cutOff(ap)
		for _, key := range []string{"cart", "tags", "rank", "chat", "hits", "login"} {
			s.visit(us).gets(strong, "EXPIRE "+key+" 1000", "1")
		}
		s.Sleep(6 * time.Second)
		far.gets(causal, "SCAN 0 COUNT 100", "[0 []]")
		feed := s.newMirror(ap, 0, "login")
		s.expect(feed.audit(nil) && len(feed.values) == 0, "the feed has %q", feed.values)
		for _, each := range types {
			far.ask(causal, each.refill)
			far.gets(causal, each.read, each.hidden)
		}
		follower := s.subscribe()
		follower.gets(far.machine, "new")
		follower.gets(far.machine, "")
		s.Sleep(2 * collection) // nothing may be reclaimed meanwhile
		heal()
		for _, each := range types {
			s.settlesOn(each.read, each.back)
		}
		follower.startsAgain(far.machine, "old new")
		follower.gets(s.in(eu)[0], "")
		far.gets(causal, "SCAN 0 COUNT 100 MATCH login", "[0 [login]]")
		s.expect(feed.audit(nil) && len(feed.values) == 1, "after the heal the feed has %q", feed.values)
	})
}

func TestAFollowerThatPassedHiddenEntriesGoesOnOnceTheyAreReclaimed(t *testing.T) {
	stageWith(t, 1, withLeases(fullSize), func(s scene) {
		writer, follower := s.visit(us), s.subscribe()
		for life := range 3 {
			writer.ask(causal, "XADD chat * text missed")
			writer.gets(causal, "PEXPIRE chat 300", "1")
			s.Sleep(time.Second)
			writer.ask(causal, fmt.Sprint("XADD chat * text ", life))
			s.Sleep(time.Second)
			follower.gets(s.in(eu)[life], fmt.Sprint(life))
			follower.gets(s.in(ap)[life], "")
			s.Sleep(time.Duration(life) * 30 * time.Second)
			follower.gets(s.in(us)[life], "")
		}
	})
}

// The other region sets the key again before each of its deadlines has been heard of.
func TestAKeyThatIsAlwaysAboutToExpireHoldsUpNoWriteElsewhere(t *testing.T) {
	stageWith(t, 2, withLeases(fullSize), func(s scene) {
		s.Sleep(4 * time.Second) // for leaders to stop moving
		done := false
		s.Go(func() {
			for !done {
				s.visit(ap).gets(causal, fmt.Sprint("SET n 5 PX ", 10+s.Random.IntN(21)), "OK")
				s.Sleep(s.Between(0, 20*time.Millisecond))
			}
		})
		for range 100 {
			sentAt, line := s.Now(), pick(s.Random, "DEL n", "INCR n")
			reply := s.visit(us).ask(causal, line)
			took := s.Now() - sentAt
			s.expect(reply[0] <= '9' && took < 100*time.Millisecond, "%s gave %s after %v", line, reply, took)
			s.Sleep(s.Between(0, 30*time.Millisecond))
		}
		done = true
		s.Sleep(time.Second)
	})
}

func TestAPausedRegionDestroysNoKeyThatGoesByLeases(t *testing.T) {
	stageWith(t, 1, withLeases(fullSizeNoGrace), func(s scene) { s.extendDuringStall(pauseProcesses, 3*time.Second) })
}

// A key's room is 16 MiB, and 20 with what it has removed or hides.
func TestAKeysLastLifeLeavesItsNextAllTheRoom(t *testing.T) {
	page := strings.Repeat("x", 1_000_000)
	stageWith(t, 1, withLeases(fullSize), func(s scene) {
		s.Sleep(4 * time.Second)
		writer := s.visit(us)
		for life := range 2 {
			for field := range 12 {
				writer.gets(causal, fmt.Sprintf("HSET pages %d.%d %s", life, field, page), "1")
			}
			s.Sleep(time.Second)
			writer.gets(causal, "HLEN pages", "12")
			writer.gets(causal, "PEXPIRE pages 20", "1")
			s.Sleep(25 * time.Millisecond)
		}
	})
}

func TestAKeyThatIsNeverQuietIsRidOfWhatItHides(t *testing.T) {
	for _, level := range []command.Level{causal, strong} {
		t.Run(level.String(), func(t *testing.T) {
			t.Parallel()
			stageWith(t, 1, withLeases(fullSizeNoGrace), func(s scene) {
				const hits = 120
				s.Together(hlc.Regions, func(region int) {
					writer := s.visit(hlc.Region(region))
					for hit := range hits {
						writer.gets(level, fmt.Sprintf("SADD seen %d.%d", region, hit), "1")
						if writer.ask(causal, "TTL seen") == "-1" {
							writer.gets(level, "PEXPIRE seen 600", "0", "1")
						}
						s.Sleep(100 * time.Millisecond)
					}
					held := s.elementsAt(writer.machine, "seen")
					s.expect(held < hits*hlc.Regions/2, "region %d holds %d members", region, held)
				})
				s.visit(us).gets(causal, "PEXPIRE seen 1", "0", "1")
				s.awaitCollection()
			})
		})
	}
}

func TestAReservationGivesNothingBackToACountThatHasExpired(t *testing.T) {
	stageWith(t, 1, withLeases(fullSizeNoGrace), func(s scene) {
		seller := s.visit(us)
		seller.gets(strong, "SET stock 5 EX 2", "OK")
		seller.gets(strong, "RESERVE stock first 2 PX 60000", "[3 2]")
		seller.gets(strong, "TTL stock", "2")
		s.Sleep(2 * time.Second)
		seller.gets(strong, "RESERVE stock second 1 PX 60000", "[0 0]")
		seller.gets(strong, "RELEASE stock first", "1")
		seller.gets(strong, "EXISTS stock", "0")
		seller.gets(strong, "INCRBY stock 4", "4")
		seller.gets(strong, "RESERVE stock third 3 PX 60000", "[1 3]")
		s.staysAs("GET stock", "1", "TTL stock", "-1")
	})
}

func TestARangeRemovalTakesHiddenElementsToo(t *testing.T) {
	stageWith(t, 1, withLeases(fullSizeNoGrace), func(s scene) {
		near, far := s.visit(us), s.visit(ap)
		far.gets(causal, "ZADD rank 1 low 9 high", "2")
		for range 3 {
			far.ask(causal, "XADD chat * text old")
		}
		far.gets(causal, "EXPIRE rank 5", "1")
		far.gets(causal, "EXPIRE chat 5", "1")
		s.Sleep(500 * time.Millisecond)
		heal := s.cutOff(ap)
		near.gets(causal, "PERSIST rank", "1")
		near.gets(causal, "PERSIST chat", "1")
		s.Sleep(5 * time.Second)
		far.gets(causal, "ZREMRANGEBYSCORE rank 0 5", "0")
		far.gets(causal, "XTRIM chat MAXLEN 1", "0")
		heal()
		s.staysAs("ZRANGE rank 0 -1", "[high]", "XLEN chat", "1")
	})
}

// Each strong write here is lost, and a weaker one that had seen it is kept.
func TestAPurgeMendsTheLeasesThatWereMadeFromLostOnes(t *testing.T) {
	stageWith(t, 1, withLeases(fullSize), func(s scene) {
		near := s.visit(us)
		near.gets(strong, "HSET doomed hat 1", "1")
		near.gets(strong, "SET reset 5 EX 60", "OK")
		near.gets(strong, "SET replaced old EX 60", "OK")
		near.gets(strong, "HSET remade hat 1", "1")
		s.visit(ap).gets(causal, "INCRBY refilled 10", "10")
		near.gets(strong, "EXPIRE remade 60", "1")
		dueAt := s.Now() + time.Minute
		heal := s.loseWithAP(true, func() {
			far := s.visit(ap)
			for _, line := range []string{"EXPIRE doomed 50", "SET reset 5", "SET replaced new EX 50", "DEL remade", "SET refilled 5"} {
				s.visitAt(far.machine).gets(strong, line, "1", "OK")
			}
			far.gets(causal, "HSET doomed scarf 1", "1")
			far.gets(causal, "INCR reset", "6")
			far.gets(causal, "PERSIST replaced", "1")
			far.gets(causal, "HSET remade scarf 1", "1")
			far.gets(causal, "PEXPIRE refilled 50", "1")
			s.Sleep(200 * time.Millisecond)
			far.gets(causal, "INCR refilled", "1")
		})
		heal()
		s.Sleep(dueAt + 10*time.Second - s.Now())
		s.staysAs("HKEYS doomed", "[hat scarf]", "GET reset", "6", "GET replaced", "old", "HKEYS remade", "[scarf]", "GET refilled", "1")
	})
}

func TestHiddenWritesSurviveATableCopyAndARestart(t *testing.T) {
	stageWith(t, 1, withLeases(fullSizeNoGrace), func(s scene) {
		near := s.visit(us)
		near.eachGets(causal, "ZADD rank%d 1 old", "1")
		near.eachGets(causal, "EXPIRE rank%d 5", "1")
		s.Sleep(500 * time.Millisecond)
		heal := s.cutOff(ap)
		s.visit(ap).eachGets(causal, "PERSIST rank%d", "1")
		s.Sleep(5 * time.Second)
		near.eachGets(causal, "ZADD rank%d 2 new", "1")
		s.Sleep(2 * s.Limits.CheckpointInterval)
		restart(s.in(us)...)
		s.Sleep(10 * time.Second)
		near.eachGets(causal, "ZRANGE rank%d 0 -1", "[new]")
		s.restartOn(eu, emptyDisks)
		heal()
		s.awaitHealthy("stuck: a node does not become ready")
		s.eachSettlesOn("ZRANGE rank%d 0 -1", "[old new]")
	})
}

// No region has any trace of the key's first life, whose deadline would take the second.
func TestAStrongLogThatWentBackBringsNoLeaseBack(t *testing.T) {
	stageWith(t, 1, withLeases(fullSizeNoGrace), func(s scene) {
		client := s.visit(us)
		client.gets(strong, "HSET cart hat 1", "1")
		client.gets(strong, "EXPIRE cart 40", "1")
		s.Sleep(4 * time.Second)
		older := backUp(s.Machines)
		client.gets(causal, "DEL cart", "1")
		s.Sleep(2 * collection)
		s.expect(s.counter(eu, "tombstones collected") > 0, "eu has not collected the replaced lease")
		client.gets(causal, "HSET cart scarf 1", "1")
		s.Sleep(time.Second)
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
		s.Sleep(40 * time.Second)
		s.settlesOn("HKEYS cart", "[scarf]")
	})
}

func TestLeasesTakeOverTheDeadlinesOfAClusterThatServes(t *testing.T) {
	justBefore := func(shape *Shape) {
		fullSizeNoGrace(shape)
		shape.Version = version.Leases - 1
	}
	stageWith(t, 1, justBefore, func(s scene) {
		s.roll(laterRelease, s.Machines...)
		near := s.visit(us)
		for _, key := range []string{"extended", "untouched", "written"} {
			near.gets(causal, "HSET "+key+" hat 1", "1")
			near.gets(causal, "EXPIRE "+key+" 15", "1")
		}
		near.gets(strong, "SET lock ann EX 15", "OK")
		s.takePhase()
		s.takePhase()
		s.expectVersion(laterRelease, s.Machines...)
		heal := s.cutOff(ap)
		near.gets(strong, "SET lock bob NX", "nil")
		near.gets(strong, "EXPIRE extended 1000", "1")
		near.gets(causal, "HSET written boots 1", "1")
		s.Sleep(15 * time.Second)
		s.visit(ap).gets(causal, "HSET extended scarf 1", "1")
		near.gets(strong, "SET lock bob NX", "OK")
		heal()
		s.staysAs("HKEYS extended", "[hat scarf]", "EXISTS untouched", "0", "EXISTS written", "0", "GET lock", "bob")
	})
}

// elementsAt counts those that a machine holds of a key, whether shown or hidden.
func (s scene) elementsAt(machine *world.Machine, key string) (held int) {
	machine.Visit(func(n *node.Node) {
		record := n.Replica(0).Regional().Record([]byte(key))
		held = record.LiveElements() + record.HiddenElements()
	})
	return held
}
