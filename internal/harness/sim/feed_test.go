package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/prefixes"
)

func withFeed(adjust func(*Shape)) func(*Shape) {
	return func(shape *Shape) {
		adjust(shape)
		shape.Feed = prefixes.Set{prefixes.EveryKey}
	}
}

// A churn writes and deletes new keys of the first shard, so that no later change can make up for one that was skipped.
type churn struct {
	scene
	keys []string
}

func (c *churn) writeIn(region hlc.Region, count int) {
	c.Together(count, func(int) {
		key := c.keyIn(0, fmt.Sprint("churn", len(c.keys)))
		c.keys = append(c.keys, key)
		c.write(region, "SET", key, key)
		if c.Chance(0.3) {
			c.write(region, "DEL", pick(c.Random, c.keys...))
		}
	})
}

func (c *churn) write(region hlc.Region, words ...string) {
	refusal := c.insist(c.in(region), parse(causal, words...), recoveryBound).Error
	c.expect(refusal == nil, "%v got %v", words, refusal)
}

// expectExact requires that a mirror comes to have just what its region has, after so many restarts in all.
func (c *churn) expectExact(m *mirror, restarts int, when string) {
	c.expect(c.Until(recoveryBound, func() bool { return m.audit(c.keys) }), "%s, the feed cannot be followed", when)
	c.expect(m.restarts == restarts, "%s, the feed has restarted %d times; want %d", when, m.restarts, restarts)
}

func TestAFeedCursorOutlastsKillsAndAMove(t *testing.T) {
	stageWith(t, 3, withFeed(func(shape *Shape) {
		sized(4, 1)(shape)
		shape.Limits.CheckpointInterval = 200 * time.Millisecond
		shape.Limits.LogBytes = 512
	}), func(s scene) {
		s.Sleep(2 * time.Second)
		c := &churn{scene: s}
		c.writeIn(us, 300)
		eager, idle, listing := s.newMirror(us, 0, "*"), s.newMirror(us, 0, "*"), s.newMirror(us, 0, "*")
		c.expectExact(idle, 0, "at first")
		s.expect(listing.nextPage() && listing.cursor[0] == byte(command.FeedListing), "no listing is under way")
		for range 3 {
			_, leader := s.leaders(s.roster(0, us)[0], 0)
			s.kill(leader)
			c.writeIn(s.anyRegion(), 20)
			c.expectExact(eager, 0, "after a kill")
			s.switchOn(leader)
			s.awaitMove()
		}
		s.kill(s.in(us)...)
		s.switchOnLater(s.in(us)...)
		s.awaitMove()
		for _, leaver := range s.roster(0, us) { // so that every copy has come in a snapshot
			s.drain(leaver)
			c.writeIn(s.anyRegion(), 20)
			c.expectExact(eager, 0, "during a move")
			s.awaitMove()
			s.takeBack(leaver)
			s.awaitMove()
		}
		for _, m := range []*mirror{eager, idle, listing} {
			c.expectExact(m, 0, "in the end")
		}
	})
}

func TestAFeedGivesAllThatATenMinuteCutHeldBack(t *testing.T) {
	t.Parallel()
	for name, spanWrites := range map[string]int{"replayed": 1 << 30, "in spans": 20} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 1, withFeed(func(shape *Shape) {
				sized(3, 1)(shape)
				shape.Limits.SpanWrites = spanWrites
				shape.Limits.ChunkBytes = 1000
			}), func(s scene) {
				s.Sleep(2 * time.Second)
				c := &churn{scene: s}
				mirrors := []*mirror{s.newMirror(us, 0, "*"), s.newMirror(ap, 0, "*")}
				heal := s.isolate(s.in(ap)...)
				for range 10 {
					for _, m := range mirrors {
						c.writeIn(m.region, 40)
						c.expectExact(m, 0, "in the cut")
					}
					s.Sleep(time.Minute)
				}
				heal()
				for index, m := range mirrors {
					m.past = s.raw(s.in(mirrors[1-index].region)[0], causal, "SET", "last", "1").Past
					c.expectExact(m, 0, "after the heal")
					s.expect(len(m.values) > 500, "region %d has only %d keys", m.region, len(m.values))
				}
				folds := s.counter(ap, "span folds")
				s.expect((folds > 0) == (name == "in spans"), "there were %d folds", folds)
			})
		})
	}
}

func TestAFeedGivesTheChangesThatNoClientMade(t *testing.T) {
	stageWith(t, 2, withFeed(sized(3, 1)), func(s scene) {
		s.Sleep(2 * time.Second)
		seller := s.visit(us)
		seller.gets(strong, "SET stock 5", "OK")
		seller.gets(strong, "RESERVE stock order 2 PX 2000", "[3 2]")
		seller.gets(causal, "SET login here PX 2000", "OK")
		s.Sleep(500 * time.Millisecond)
		s.Together(hlc.Regions, func(region int) {
			m := s.newMirror(hlc.Region(region), 0, "*")
			s.expect(m.audit(nil) && fmt.Sprintf("%q", m.values) == `map["login":"$4\r\nhere\r\n" "stock":"$1\r\n3\r\n"]`,
				"at first the copy has %q", m.values)
			s.Sleep(5 * time.Second)
			s.expect(m.audit(nil) && fmt.Sprintf("%q", m.values) == `map["stock":"$1\r\n5\r\n"]`,
				"in the end the copy has %q", m.values)
		})
	})
}

// The increment from ap is left over from the key's last life, and only a reader would have it swept.
func TestAFeedListsAKeyThatHasLeftovers(t *testing.T) {
	stageWith(t, 1, withFeed(sized(3, 1)), func(s scene) {
		s.Sleep(2 * time.Second)
		seller := s.visit(us)
		seller.gets(causal, "SET offer 1 PX 4000", "OK")
		s.Sleep(500 * time.Millisecond)
		heal := s.cutOff(ap)
		s.visit(ap).gets(causal, "INCR offer", "2")
		s.Sleep(4500 * time.Millisecond)
		seller.gets(causal, "SET offer 100 EX 3600", "OK")
		heal()
		s.Sleep(10 * time.Second)
		m := s.newMirror(eu, 0, "*")
		s.expect(m.audit(nil) && fmt.Sprintf("%q", m.values) == `map["offer":"$3\r\n100\r\n"]`, "the copy has %q", m.values)
	})
}

func TestAFeedsTokenFindsTheChangeAtALaggingReplica(t *testing.T) {
	stageWith(t, 1, withFeed(sized(3, 1)), func(s scene) {
		s.Sleep(2 * time.Second)
		leader, _, laggard := s.cast(us)
		heal := s.isolate(laggard)
		s.visitAt(leader).gets(causal, "SET key new", "OK")
		request := s.changesRequest(eventual, 0, "0")
		reader := s.visitAt(laggard)
		reader.past = leader.Call(&request).Past
		reader.gets(causal, "GET key", "NOQUORUM")
		heal()
	})
}

// Of the four machines one leads, two follow, and one has no replica.
func TestABlockedFeedWakesForAKeyThatMatchesAndForARestart(t *testing.T) {
	stageWith(t, 2, withFeed(sized(4, 1)), func(s scene) {
		s.Sleep(2 * time.Second)
		began := s.Now()
		s.Go(func() {
			for _, key := range []string{"other", "wanted"} {
				s.Sleep(2 * time.Second)
				s.visit(eu).gets(causal, "SET "+key+" v", "OK")
			}
			s.Sleep(2 * time.Second)
			s.setFeed("w", true)
			s.setFeed(prefixes.EveryKey, false)
		})
		s.Go(func() {
			request := s.changesRequest(causal, 0, "0", "MATCH", "*none", "BLOCK", "7000")
			page := parsePage(s.in(us)[0].Call(&request))
			s.expect(fmt.Sprint(page[1:]) == "[1 []]", "a restart with no keys gave %v", page)
			s.expect(s.Now() < began+7*time.Second, "a restart with no keys did not end the wait")
		})
		s.Together(4, func(index int) {
			cursor := "0"
			for step, want := range []string{"[0 [wanted]]", "[1 [wanted]]", "[0 []]"} {
				block := []string{"60000", "60000", "2000"}[step]
				request := s.changesRequest(causal, 0, cursor, "MATCH", "*ed", "BLOCK", block)
				page := parsePage(s.in(us)[index].Call(&request))
				late := s.Now() - began - time.Duration(4+2*step)*time.Second
				s.expect(fmt.Sprint(page[1:]) == want && late >= 0 && late < time.Second, "%v came %v late", page, late)
				cursor = page[0].String()
			}
		})
	})
}

func TestAFeedRestartsWhenItsTableIsReplacedByACopy(t *testing.T) {
	stageWith(t, 2, withFeed(smallBacklog(2)), func(s scene) {
		c := &churn{scene: s}
		m := s.newMirror(ap, 0, "*")
		c.expectExact(m, 0, "at first")
		_, key, heal := s.cutWhileATableStandsIn()
		c.writeIn(ap, 10)
		c.keys = append(c.keys, key)
		c.expectExact(m, 0, "while the old table stands in")
		heal()
		s.Until(time.Minute, s.allHealthy)
		c.expectExact(m, 1, "after the copy")
		s.expect(m.values[key] != "", "the key that came in the copy is missing")
	})
}

// The second history begins from the very state that the first did, and comes to the same positions.
func TestAFeedRestartsEachTimeItsDisksGoBack(t *testing.T) {
	stageWith(t, 2, withFeed(sized(3, 1)), func(s scene) {
		s.Sleep(2 * time.Second)
		c := &churn{scene: s}
		m := s.newMirror(ap, 0, "*")
		snapshot := backUp(s.in(ap))
		for round := range 2 {
			heal := s.isolate(s.in(ap)...)
			c.writeIn(ap, 10)
			c.expectExact(m, round, "before the loss")
			s.expect(len(m.values) > 0, "the copy is empty")
			s.restartOn(ap, snapshot)
			heal()
			s.Until(time.Minute, s.allHealthy)
			c.expectExact(m, round+1, "after the loss")
			s.expect(len(m.values) == 0, "the copy keeps writes that were destroyed: %q", m.values)
		}
	})
}
