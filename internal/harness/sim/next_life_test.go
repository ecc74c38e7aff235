package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// These scripts take the rules of deletion and expiry through both logs, the streams and collection.

// staysAs expects some replies now, and again once tombstones have been collected. The lines and replies alternate.
func (s scene) staysAs(linesAndReplies ...string) {
	for range 2 {
		for index := 0; index < len(linesAndReplies); index += 2 {
			s.settlesOn(linesAndReplies[index], linesAndReplies[index+1])
		}
		s.Sleep(2 * collection)
	}
}

func TestADeletionSparesTheWritesThatItNeverSaw(t *testing.T) {
	stageWith(t, 1, fullSizeNoGrace, func(s scene) {
		near, far := s.visit(us), s.visit(ap)
		heal := s.cutOff(ap)
		near.gets(strong, "SET pay paid", "OK")
		near.gets(strong, "HSET cart hat 1", "1")
		s.Sleep(time.Second)
		far.gets(causal, "DEL pay", "0")
		far.gets(causal, "HDEL cart hat", "0")
		heal()
		s.staysAs("GET pay", "paid", "HGET cart hat", "1")
	})
}

func TestADeletionBringsBackNothingThatHasExpired(t *testing.T) {
	stageUnderBothRules(t, 1, fullSizeNoGrace, func(s scene) {
		near, far := s.visit(us), s.visit(ap)
		near.gets(strong, "HSET known user ann", "1")
		near.gets(strong, "EXPIRE known 6", "1")
		s.Sleep(500 * time.Millisecond)
		heal := s.cutOff(ap)
		far.gets(causal, "DEL known", "1")
		near.gets(strong, "HSET known role admin", "1")
		near.gets(strong, "HSET unknown role admin", "1")
		near.gets(strong, "EXPIRE unknown 1", "1")
		s.Sleep(6 * time.Second)
		far.gets(causal, "DEL unknown", "0")
		heal()
		s.staysAs("EXISTS known", "0", "EXISTS unknown", "0")
		s.awaitCollection()
	})
}

func TestAWriteThatChangesNothingSparesAKeyThatWasExtendedAcrossACut(t *testing.T) {
	harmless := [][2]string{
		{"EXPIRE %s 1000", "0"}, {"PERSIST %s", "0"}, {"GETDEL %s", "nil"}, {"GETEX %s EX 1000", "nil"}, {"HDEL %s f", "0"},
		{"SREM %s m", "0"}, {"ZREM %s m", "0"}, {"ZREMRANGEBYSCORE %s 0 9", "0"}, {"XDEL %s 1-0", "0"}, {"XTRIM %s MAXLEN 0", "0"},
	}
	stageUnderBothRules(t, 1, fullSizeNoGrace, func(s scene) {
		near := s.visit(us)
		near.eachGets(strong, "SET k%d v EX 6", "OK")
		s.Sleep(500 * time.Millisecond)
		heal := s.cutOff(ap)
		near.eachGets(strong, "EXPIRE k%d 1000", "1")
		s.Sleep(6 * time.Second)
		for index, step := range harmless {
			s.visit(ap).gets(causal, fmt.Sprintf(step[0], fmt.Sprint("k", index)), step[1])
		}
		heal()
		s.eachSettlesOn("GET k%d", "v")
	})
}

func TestARegionThatRestartsDestroysNoKeyThatWasExtendedMeanwhile(t *testing.T) {
	extendDuringRestart(t, us)
	extendDuringRestart(t, ap) // the mark of another region's deadline also waits for the backlog, which hides a fault
}

// extendDuringRestart has us extend some keys while ap is down. Their first deadlines are from a given region.
func extendDuringRestart(t *testing.T, first hlc.Region) {
	stageWith(t, 2, fullSizeNoGrace, func(s scene) {
		near := s.visit(us)
		s.visit(first).eachGets(causal, "SET n%d 1000 EX 5", "OK")
		s.Sleep(500 * time.Millisecond)
		for _, machine := range s.in(ap) {
			machine.Kill()
		}
		near.eachGets(causal, "EXPIRE n%d 1000", "1")
		s.Sleep(6 * time.Second)
		for _, machine := range s.in(ap) {
			machine.Start()
		}
		s.Together(severalKeys, func(index int) {
			s.Together(2, func(verb int) {
				ask := func() command.Response {
					return s.raw(s.in(ap)[index%3], causal, []string{"INCR", "EXISTS"}[verb], fmt.Sprint("n", index))
				}
				response := ask()
				for ; response.Error != nil; response = ask() {
					s.Sleep(time.Millisecond)
				}
				s.expect(string(response.Reply) == []string{":1001\r\n", ":1\r\n"}[verb], "n%d gave %q", index, response.Reply)
			})
		})
		s.eachSettlesOn("GET n%d", "1001")
	})
}

// The extensions are still on their way to the writer's region as the old deadlines pass.
func TestAnExtensionAtTheLastMomentKeepsItsKeyFromAWriteElsewhere(t *testing.T) {
	stageBeforeLeases(t, 1, fullSizeNoGrace, func(s scene) {
		s.Sleep(4 * time.Second) // for leaders to stop moving
		for index, levels := range [][2]command.Level{{causal, causal}, {causal, strong}} {
			key, deadline := fmt.Sprint("n", index), s.Wall().Add(time.Second)
			s.visit(ap).gets(causal, fmt.Sprintf("SET %s 1000 PXAT %d", key, deadline.UnixMilli()), "OK")
			s.Sleep(deadline.Sub(s.Wall()) - 15*time.Millisecond)
			s.Go(func() { s.visit(ap).gets(levels[0], "PERSIST "+key, "1") })
			s.Sleep(20 * time.Millisecond)
			s.visit(us).gets(levels[1], "INCR "+key, "1001")
		}
	})
}

func TestNothingThatHasExpiredShowsInAKeysNextLife(t *testing.T) {
	stageUnderBothRules(t, 2, fullSizeNoGrace, func(s scene) {
		near, far := s.visit(us), s.visit(ap)
		for _, line := range []string{"INCR tries", "HSET login user ann", "HSET unread user ann"} {
			near.gets(causal, line, "1")
		}
		for _, key := range []string{"tries", "login", "unread"} {
			near.gets(causal, "EXPIRE "+key+" 6", "1")
		}
		s.Sleep(500 * time.Millisecond)
		heal := s.cutOff(ap)
		near.gets(causal, "INCRBY tries 9", "10")
		near.gets(strong, "HSET login role admin", "1")
		near.gets(strong, "HSET unread role admin", "1")
		s.Sleep(6 * time.Second)
		far.gets(causal, "INCR tries", "1")
		far.gets(causal, "PEXPIRE tries 100", "1")
		s.Sleep(time.Second)
		for _, line := range []string{"INCR tries", "EXPIRE tries 1000", "HSET login user bob", "HSET unread user bob"} {
			far.gets(causal, line, "1")
		}
		s.neverShows(heal, map[string]string{"GET tries": "10", "HGET login role": "admin"})
		s.Sleep(2 * collection)
		s.expect(s.reclaimed() > 0, "the key that nobody has read still has its leftovers")
		s.staysAs("GET tries", "1", "HGETALL login", "[user bob]", "HGETALL unread", "[user bob]")
	})
}

func TestAKeysNextLifeTakesNoUnseenWriteThatWasNotToExpire(t *testing.T) {
	stageBeforeLeases(t, 1, fullSizeNoGrace, func(s scene) {
		near, far := s.visit(us), s.visit(ap)
		keys := []string{"extended", "persisted", "remade", "raced"}
		for _, key := range keys {
			near.gets(causal, "HSET "+key+" seen 1", "1")
			near.gets(causal, "EXPIRE "+key+" 6", "1")
		}
		s.Sleep(500 * time.Millisecond)
		heal := s.cutOff(ap)
		near.gets(causal, "DEL remade", "1")
		for _, key := range keys {
			near.gets(causal, "HSET "+key+" unseen 1", "1")
		}
		s.visit(eu).gets(causal, "EXPIRE raced 1000", "1") // before the field has got there
		near.gets(strong, "EXPIRE extended 1000", "1")
		near.gets(causal, "PERSIST persisted", "1")
		s.Sleep(6 * time.Second)
		for _, key := range keys {
			far.gets(causal, "HSET "+key+" new 1", "1")
		}
		heal()
		s.staysAs("HKEYS extended", "[new unseen]", "HKEYS persisted", "[new unseen]", "HKEYS remade", "[new unseen]", "HKEYS raced", "[new unseen]")
	})
}

func TestACancelledDeadlineStaysSoWhenTheWriteThatCancelledItIsRemoved(t *testing.T) {
	stageBeforeLeases(t, 1, fullSizeNoGrace, func(s scene) {
		near, far := s.visit(us), s.visit(ap)
		near.eachGets(strong, "HSET cart%d hat 1", "1")
		s.Sleep(500 * time.Millisecond)
		heal := s.cutOff(ap)
		near.eachGets(strong, "EXPIRE cart%d 1", "1")
		s.Sleep(2 * time.Second)
		far.eachGets(causal, "HSET cart%d scarf 1", "1")
		far.eachGets(causal, "HDEL cart%d scarf", "1")
		heal()
		s.Sleep(2 * collection)
		s.eachSettlesOn("HKEYS cart%d", "[hat]")
	})
}

func TestAnEventualAdditionActsOnItsToken(t *testing.T) {
	stageWith(t, 1, fullSizeNoGrace, func(s scene) {
		near := s.visit(us)
		near.gets(causal, "SET n 100", "OK")
		near.gets(causal, "SADD tags a", "1")
		near.gets(causal, "EXPIRE tags 3", "1")
		s.Sleep(time.Second)
		near.gets(causal, "PEXPIRE n 1", "1")
		s.Until(time.Second, func() bool { return near.ask(causal, "GET n") == "nil" })
		near.handTo(ap).gets(eventual, "INCR n", "1")
		near.gets(causal, "SREM tags a", "1")
		near.handTo(ap).gets(eventual, "SADD tags b", "1")
		near.ask(causal, "XADD chat * text question")
		near.handTo(ap).ask(eventual, "XADD chat * text answer")
		s.visit(ap).gets(causal, "XTRIM chat MAXLEN 0", "2")
		s.Sleep(3 * time.Second)
		s.staysAs("GET n", "1", "SMEMBERS tags", "[b]")
	})
}

func TestAPurgeGivesNoDeadKeysDeadlineToTheWriteThatReplacedIt(t *testing.T) {
	stageUnderBothRules(t, 1, fullSize, func(s scene) {
		s.visit(us).gets(strong, "SET cart placeholder EX 60", "OK")
		s.visit(us).gets(strong, "SET n 5 EX 60", "OK")
		dueAt := s.Now() + time.Minute
		heal := s.loseWithAP(true, func() {
			far := s.visit(ap)
			far.gets(strong, "DEL cart", "1")
			s.visit(ap).gets(strong, "SET n 5", "OK")
			s.Sleep(10 * time.Millisecond)
			far.gets(causal, "HSET cart scarf 1", "1")
			far.gets(causal, "INCR n", "6")
		})
		heal()
		s.Sleep(dueAt + time.Second - s.Now())
		s.settlesOn("HGETALL cart", "[scarf 1]")
		s.settlesOn("GET n", "6")
	})
}

func TestAPurgeBringsBackNothingThatHadExpired(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		keys := []string{"endless", "timed"}
		for _, key := range keys {
			s.visit(us).gets(strong, "HSET "+key+" role admin", "1")
			s.visit(us).gets(strong, "EXPIRE "+key+" 3", "1")
		}
		s.visit(us).gets(strong, "SET n 100 EX 3", "OK")
		heal := s.loseWithAP(true, func() {
			far := s.visit(ap)
			refills := []string{"HSET endless user bob", "HSET timed user bob", "INCR n"}
			s.Together(len(refills), func(index int) { s.visit(ap).gets(strong, refills[index], "1") })
			s.Sleep(10 * time.Millisecond)
			for _, key := range keys {
				far.gets(causal, "HSET "+key+" theme dark", "1")
			}
			far.gets(causal, "EXPIRE timed 3600", "1")
			far.gets(causal, "INCR n", "2")
		})
		heal()
		s.staysAs("HKEYS endless", "[theme]", "HKEYS timed", "[theme]", "GET n", "1")
	})
}

func TestAnIsolatedNodeShowsNoKeyThatIsOverdue(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		_, follower, _ := s.cast(us)
		s.visitAt(follower).gets(causal, "SET k v EX 2", "OK")
		s.visitAt(follower).gets(causal, "SET other v", "OK")
		heal := s.isolate(follower)
		s.Sleep(3 * time.Second)
		s.visitAt(follower).gets(eventual, "GET k", "NOQUORUM")
		s.visitAt(follower).gets(eventual, "GET other", "v")
		heal()
	})
}

func TestNoReadShowsAKeyThatExpiredWhileEveryNodeWasDown(t *testing.T) {
	reads := [][]string{{"EXISTS", "k"}, {"SCAN", "0", "MATCH", "k"}}
	stageWith(t, 3, fullSize, func(s scene) {
		for range 4 { // these are marked first
			s.Together(500, func(int) { s.raw(s.in(us)[0], causal, "SET", fmt.Sprint(s.Random.Uint64()), "v", "EX", "5") })
		}
		s.visit(us).gets(strong, "SET k v EX 5", "OK")
		s.Sleep(time.Second)
		for _, machine := range s.Machines {
			machine.Kill()
		}
		s.Sleep(10 * time.Second)
		for _, machine := range s.Machines {
			machine.Start()
		}
		s.Together(len(reads)*3*len(s.Machines), func(index int) {
			read, level, machine := reads[index%2], command.Level(index/2%3), s.Machines[index/6]
			if read[0] == "SCAN" && level == strong {
				return
			}
			var response command.Response
			s.Until(20*time.Second, func() bool {
				response = s.raw(machine, level, read...)
				return response.Error == nil
			})
			reply := string(response.Reply)
			s.expect(reply == ":0\r\n" || strings.HasSuffix(reply, "*0\r\n"), "%v %s gave %q, %v", level, read, reply, response.Error)
		})
	})
}

func TestADeletionMakesNoUnseenWriteLastOrShowInTheNextLife(t *testing.T) {
	stageWith(t, 1, fullSizeNoGrace, func(s scene) {
		near, far := s.visit(us), s.visit(ap)
		near.gets(causal, "SET slid old EX 100", "OK")
		near.gets(causal, "HSET reused user ann", "1")
		near.gets(causal, "EXPIRE reused 5", "1")
		s.Sleep(500 * time.Millisecond)
		heal := s.cutOff(ap)
		near.gets(causal, "SET slid new EX 8", "OK")
		near.gets(causal, "HSET reused role admin", "1")
		for _, line := range []string{"EXPIRE slid 8", "DEL slid", "DEL reused"} {
			far.gets(causal, line, "1")
		}
		s.Sleep(3 * time.Second)
		far.gets(causal, "HSET reused user bob", "1")
		heal()
		s.settlesOn("GET slid", "new")
		s.Sleep(6 * time.Second)
		s.staysAs("GET slid", "nil", "HGETALL reused", "[user bob]")
	})
}

func TestAStrongExtensionAtTheLastMomentKeepsItsKeyFromAWeakerWrite(t *testing.T) {
	stageBeforeLeases(t, 1, fullSizeNoGrace, func(s scene) {
		s.Sleep(4 * time.Second) // for leaders to stop moving
		s.Together(severalKeys, func(index int) {
			s.Sleep(time.Duration(index) * time.Second)
			key, deadline := fmt.Sprint("n", index), s.Wall().Add(500*time.Millisecond)
			s.visit(ap).gets(causal, fmt.Sprintf("SET %s 1000 PXAT %d", key, deadline.UnixMilli()), "OK")
			s.Sleep(deadline.Sub(s.Wall()) - time.Duration(45+3*index)*time.Millisecond)
			s.Go(func() { s.visit(ap).gets(strong, "PERSIST "+key, "1") })
			s.Sleep(deadline.Sub(s.Wall()) + 5*time.Millisecond)
			s.visit(us).gets(causal, "INCR "+key, "1001")
		})
	})
}

// The field's writer never knew of the deadline, and only the agreed state has yet to hear of the DEL.
func TestAStrongReadMarksNoDeadlineThatItsRegionHasWithdrawn(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		near := s.visit(us)
		heal := s.cutOff(ap)
		s.visit(ap).gets(causal, "HSET cart scarf 1", "1")
		near.gets(strong, "HSET cart hat 1", "1")
		near.gets(strong, "EXPIRE cart 4", "1")
		dueAt := s.Now() + 4*time.Second
		near.gets(causal, "DEL cart", "1")
		heal()
		s.Sleep(dueAt + 200*time.Millisecond - s.Now())
		near.gets(strong, "HKEYS cart", "[scarf]")
	})
}

func TestASlowRegionHoldsUpNoWriteToAnExpiredKeyElsewhere(t *testing.T) {
	t.Parallel()
	stageWith(t, 1, fullSize, func(s scene) {
		s.Network.LinkLag = func(from, to *world.Machine) time.Duration {
			if (from.Region == ap) != (to.Region == ap) {
				return 2500 * time.Millisecond
			}
			return 0
		}
		defer func() { s.Network.LinkLag = nil }()
		s.Sleep(10 * time.Second)
		s.visit(us).gets(eventual, "SET tries 5 PX 100", "OK")
		s.Sleep(200 * time.Millisecond)
		s.visit(us).gets(eventual, "INCR tries", "1")
	})
}

// The scarf is bound to the first deadline, since its writer had not seen the extension.
func TestAPersistSavesAFieldThatRacedAnEarlierExtension(t *testing.T) {
	t.Parallel()
	stageWith(t, 1, fullSize, func(s scene) {
		near := s.visit(us)
		near.gets(causal, "HSET cart hat 1", "1")
		near.gets(causal, "EXPIRE cart 9", "1")
		dueAt := s.Now() + 9*time.Second
		s.Sleep(time.Second)
		heal := s.cutOff(ap)
		s.Sleep(4 * time.Second)
		s.visit(eu).gets(causal, "EXPIRE cart 600", "1")
		near.gets(causal, "HSET cart scarf 1", "1")
		s.Sleep(time.Second)
		near.gets(strong, "PERSIST cart", "1")
		s.Sleep(dueAt + time.Second - s.Now())
		s.visit(ap).gets(causal, "HSET cart sock 1", "1")
		heal()
		s.Sleep(5 * time.Second)
		near.gets(strong, "HGET cart scarf", "1")
	})
}

func TestAKeyThatIsMadeAfterADeletionIgnoresAnEarlierExtension(t *testing.T) {
	t.Parallel()
	stageWith(t, 1, fullSize, func(s scene) {
		near, far := s.visit(us), s.visit(ap)
		near.gets(causal, "HSET cart hat 1", "1")
		near.gets(causal, "EXPIRE cart 3", "1")
		s.Sleep(time.Second)
		near.gets(causal, "EXPIRE cart 3", "1")
		s.Sleep(20 * time.Millisecond)
		far.gets(causal, "DEL cart", "1")
		far.gets(causal, "HSET cart scarf 1", "1")
		s.Sleep(4 * time.Second)
		far.gets(strong, "HKEYS cart", "[scarf]")
	})
}

func TestAHealTakesNoFieldThatAConcurrentExtensionKept(t *testing.T) {
	t.Parallel()
	stageUnderBothRules(t, 1, fullSize, func(s scene) {
		carts := []struct{ key, inUS, inEU, inAP string }{
			{"a", "TYPE a", "EXPIRE a 600", "TYPE a"},
			{"b", "TYPE b", "PERSIST b", "TYPE b"},
			{"c", "TYPE c", "EXPIRE c 600", "DEL c"},
			{"d", "EXPIRE d 2", "EXPIRE d 600", "DEL d"},
		}
		for _, cart := range carts {
			s.visit(us).gets(causal, "HSET "+cart.key+" old 1", "1")
			s.visit(us).gets(causal, "EXPIRE "+cart.key+" 9", "1")
		}
		dueAt := s.Now() + 9*time.Second
		s.Sleep(time.Second)
		heal := s.cutOff(ap)
		s.Sleep(4 * time.Second)
		for _, cart := range carts {
			s.visit(us).gets(causal, "HSET "+cart.key+" hat 1", "1")
			s.visit(us).gets(causal, cart.inUS, "1", "hash")
			s.Sleep(5 * time.Millisecond)
			s.visit(eu).gets(causal, cart.inEU, "1")
			s.visit(ap).gets(causal, cart.inAP, "1", "hash")
		}
		s.Sleep(dueAt + time.Second - s.Now())
		for _, cart := range carts {
			s.visit(us).gets(strong, "HGET "+cart.key+" hat", "1")
			s.visit(ap).gets(causal, "HSET "+cart.key+" scarf 1", "1")
		}
		heal()
		s.Sleep(5 * time.Second)
		for _, cart := range carts {
			s.visit(us).gets(strong, "HGET "+cart.key+" hat", "1")
		}
	})
}

func TestWhatIsDeletedAfterItHasExpiredStaysGone(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		near, heal := s.visit(us), s.cutOff(ap)
		near.gets(strong, "HSET session role admin", "1")
		near.gets(strong, "EXPIRE session 2", "1")
		s.Sleep(3 * time.Second)
		near.gets(strong, "DEL session", "0")
		s.visit(ap).gets(causal, "HINCRBY session views 1", "1")
		heal()
		s.Sleep(5 * time.Second)
		near.gets(strong, "HGET session role", "nil")
		near.gets(strong, "HGET session views", "1")
	})
}

func TestARemovalFromAnExpiredKeyTakesWhatItNamesAndNoMore(t *testing.T) {
	cases := []struct{ fill, filled, remove, removed, read, left string }{
		{"SET %d v", "OK", "DEL %d", "0", "GET %d", "nil"},
		{"SET %d v", "OK", "EXPIRE %d 0", "0", "GET %d", "nil"},
		{"SET %d v", "OK", "SET %d w PXAT 1", "OK", "GET %d", "nil"},
		{"INCRBY %d 5", "5", "DEL %d", "0", "GET %d", "nil"},
		{"HSET %d a 1 b 1", "2", "DEL %d", "0", "EXISTS %d", "0"},
		{"HSET %d a 1 b 1", "2", "HDEL %d a", "0", "HKEYS %d", "[b]"},
		{"HSET %d a 1 b 1", "2", "HDEL %d c", "0", "HKEYS %d", "[a b]"},
		{"SADD %d a b", "2", "SREM %d a", "0", "SMEMBERS %d", "[b]"},
		{"ZADD %d 1 a 2 b", "2", "ZREM %d a", "0", "ZRANGE %d 0 -1", "[b]"},
		{"ZADD %d 1 a 2 b", "2", "ZREMRANGEBYSCORE %d 0 1", "0", "ZRANGE %d 0 -1", "[b]"},
	}
	stageWith(t, 1, fullSizeNoGrace, func(s scene) {
		s.Together(len(cases), func(key int) {
			near := s.visit(us)
			near.gets(strong, fmt.Sprintf(cases[key].fill, key), cases[key].filled)
			near.gets(strong, fmt.Sprintf("EXPIRE %d 6", key), "1")
		})
		s.Sleep(500 * time.Millisecond)
		heal := s.cutOff(ap)
		s.Together(len(cases), func(key int) { s.visit(us).gets(strong, fmt.Sprintf("EXPIRE %d 1000", key), "1") })
		s.Sleep(6 * time.Second)
		var left []string
		for key, c := range cases {
			s.visit(ap).gets(causal, fmt.Sprintf(c.remove, key), c.removed)
			s.visit(ap).gets(causal, fmt.Sprintf("EXISTS %d", key), "0")
			left = append(left, fmt.Sprintf(c.read, key), c.left)
		}
		heal()
		s.staysAs(left...)
	})
}

func TestFillingAnExpiredKeyInACutDestroysNothingThatWasExtended(t *testing.T) {
	t.Parallel()
	stageWith(t, 1, fullSize, func(s scene) {
		near := s.visit(us)
		near.gets(strong, "HSET cart hat 1", "1")
		near.gets(strong, "EXPIRE cart 6", "1")
		s.Sleep(500 * time.Millisecond)
		heal := s.cutOff(ap)
		near.gets(strong, "EXPIRE cart 1000", "1")
		s.Sleep(6 * time.Second)
		s.visit(ap).gets(causal, "HSET cart scarf 1", "1")
		heal()
		s.Sleep(5 * time.Second)
		near.gets(strong, "HGET cart hat", "1")
	})
}

func TestFillingADeletedKeyBringsBackNothingThatExpiredElsewhere(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		near, far := s.visit(us), s.visit(ap)
		near.gets(causal, "HSET session user ann", "1")
		near.gets(causal, "EXPIRE session 60", "1")
		s.Sleep(time.Second)
		heal := s.cutOff(ap)
		near.gets(strong, "HSET session role admin", "1")
		near.gets(strong, "EXPIRE session 3", "1")
		far.gets(causal, "DEL session", "1")
		far.gets(causal, "HSET session flash bye", "1")
		s.Sleep(4 * time.Second)
		heal()
		s.Sleep(5 * time.Second)
		near.gets(strong, "HGET session role", "nil")
		s.staysAs("HKEYS session", "[flash]", "TTL session", "-1")
	})
}

// The other side's deadline speaks for what this region wrote in the key's last life, and must not take its next.
func TestAKeyThatIsFilledAgainByItsOnlyWriterOutlastsADeadlineFromAcrossACut(t *testing.T) {
	stageWith(t, 1, fullSizeNoGrace, func(s scene) {
		near, far := s.visit(us), s.visit(ap)
		far.gets(causal, "HSET session user ann", "1")
		far.gets(causal, "EXPIRE session 60", "1")
		s.Sleep(time.Second)
		heal := s.cutOff(ap)
		near.gets(causal, "EXPIRE session 3", "1")
		s.Sleep(time.Second)
		far.gets(causal, "DEL session", "1")
		far.gets(causal, "HSET session flash bye", "1")
		s.Sleep(4 * time.Second)
		heal()
		s.staysAs("HKEYS session", "[flash]")
	})
}

func TestTheLaterOfTwoRivalDeadlinesDecidesWhatOutlastsARefillAcrossACut(t *testing.T) {
	stageBeforeLeases(t, 1, fullSizeNoGrace, func(s scene) {
		first, second, far := s.visit(us), s.visit(eu), s.visit(ap)
		heal := s.cutOff(ap)
		for _, key := range []string{"kept", "ended"} {
			far.gets(causal, "SADD "+key+" old", "1")
			far.gets(causal, "EXPIRE "+key+" 2", "1")
			first.gets(causal, "SADD "+key+" hat", "1")
		}
		s.Sleep(time.Second)
		first.gets(causal, "EXPIRE kept 2", "1")
		second.gets(causal, "EXPIRE ended 3600", "1")
		second.gets(causal, "EXPIRE kept 3600", "1")
		first.gets(causal, "EXPIRE ended 2", "1")
		s.Sleep(4 * time.Second)
		far.gets(causal, "SADD kept scarf", "1")
		far.gets(causal, "SADD ended scarf", "1")
		heal()
		s.staysAs("SMEMBERS kept", "[hat scarf]", "SMEMBERS ended", "[scarf]")
	})
}

func TestAKeysNextLifeExtendsNothingThatExpiredInItsLast(t *testing.T) {
	stageWith(t, 1, fullSizeNoGrace, func(s scene) {
		near, far := s.visit(us), s.visit(ap)
		near.gets(causal, "HSET session user ann", "1")
		near.gets(causal, "EXPIRE session 8", "1")
		s.Sleep(time.Second)
		heal := s.cutOff(ap)
		near.gets(causal, "HSET session role admin", "1")
		far.gets(causal, "DEL session", "1")
		far.gets(causal, "HSET session guest bob", "1")
		far.gets(causal, "EXPIRE session 3600", "1")
		s.Sleep(5 * time.Second)
		heal()
		s.staysAs("HKEYS session", "[guest]")
	})
}

func TestAKeyThatIsDeletedAndFilledAtAnotherLevelTakesWritesWithIDs(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		client := s.visit(us)
		for key, levels := range [][2]command.Level{{causal, strong}, {strong, causal}} {
			for _, line := range []string{"HSET %d hat 1", "EXPIRE %d 3600", "DEL %d"} {
				client.gets(levels[0], fmt.Sprintf(line, key), "1")
			}
			client.gets(levels[1], fmt.Sprintf("HSET %d scarf 1", key), "1")
			client.gets(levels[0], fmt.Sprintf("ONCE new HSET %d boots 1", key), "1")
		}
	})
}

// Each region collects the PERSIST that spares the hat at its own time.
func TestAnExpireTakesNoFieldThatACollectedPersistHadSpared(t *testing.T) {
	stageBeforeLeases(t, 2, fullSize, func(s scene) {
		adder, persister, far := s.visit(us), s.visit(eu), s.visit(ap)
		adder.gets(causal, "SADD cart old", "1")
		adder.gets(causal, "EXPIRE cart 7", "1")
		s.Sleep(time.Second)
		heal := s.cutOff(ap)
		adder.gets(causal, "SADD cart hat", "1")
		persister.gets(causal, "PERSIST cart", "1")
		s.Sleep(4 * time.Second)
		far.gets(causal, "SADD cart scarf", "1")
		heal()
		s.Sleep(3 * time.Second)
		heal = s.cutOff(ap)
		s.Sleep(2 * collection)
		persister.gets(causal, "EXPIRE cart 3600", "1")
		heal()
		s.Sleep(3 * time.Second)
		s.staysAs("SMEMBERS cart", "[hat scarf]")
	})
}

func TestAKeyThatIsMadeAfterTheDeletionOfAnExpiredOneIgnoresAnEarlierExtension(t *testing.T) {
	stageWith(t, 1, fullSizeNoGrace, func(s scene) {
		near, far := s.visit(us), s.visit(ap)
		near.gets(causal, "HSET cart old 1", "1")
		near.gets(causal, "EXPIRE cart 7", "1")
		s.Sleep(time.Second)
		heal := s.cutOff(ap)
		near.gets(causal, "EXPIRE cart 16", "1")
		s.Sleep(4 * time.Second)
		far.gets(causal, "DEL cart", "0")
		far.gets(causal, "HSET cart new 1", "1")
		heal()
		s.Sleep(16 * time.Second)
		s.staysAs("HKEYS cart", "[new]")
	})
}

func TestAKeyThatBothSidesOfACutLeftToExpireDoes(t *testing.T) {
	t.Parallel()
	stageWith(t, 1, fullSize, func(s scene) {
		near := s.visit(us)
		near.gets(causal, "HSET session user ann", "1")
		near.gets(causal, "EXPIRE session 15", "1")
		s.Sleep(time.Second)
		heal := s.cutOff(ap)
		near.gets(causal, "EXPIRE session 1", "1")
		s.Sleep(2 * time.Second)
		s.visit(ap).gets(causal, "HINCRBY session views 1", "1")
		heal()
		s.Sleep(20 * time.Second)
		near.gets(strong, "EXISTS session", "0")
	})
}
