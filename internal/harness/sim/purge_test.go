package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/harness/known"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/status"
	"github.com/quayside/tidemark/internal/model/wire"
)

// Each weaker write found nothing left to remove, since a lost write had just removed it.
func TestAWeakerWriteRemovesWhatALostDeletionHadHiddenFromIt(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		shopper := s.visit(us)
		shopper.gets(causal, "HSET cart hat 1", "1")
		shopper.gets(strong, "HINCRBY cart scarf 2", "2")
		shopper.gets(causal, "HSET replaced hat 1", "1")
		shopper.ask(strong, "XADD thread * text old")
		heal := s.loseWithAP(true, func() {
			s.visit(ap).gets(strong, "HDEL cart hat scarf", "2")
			s.visit(ap).gets(strong, "DEL replaced", "1")
			s.visit(ap).gets(strong, "DEL thread", "1")
			s.Sleep(100 * time.Millisecond)
			shopper = shopper.handTo(ap)
			shopper.gets(causal, "DEL cart", "0")
			shopper.gets(causal, "SET replaced v", "OK")
			shopper.gets(causal, "DEL thread", "0")
		})
		// The weaker writes had not seen these.
		s.visit(us).gets(causal, "HSET cart gloves 1", "1")
		s.visit(us).gets(strong, "HINCRBY cart scarf 5", "7")
		s.neverShows(heal, nil)
		shopper.handTo(eu).gets(causal, "HGET cart hat", "nil")
		s.settlesOn("HGETALL cart", "[gloves 1 scarf 5]")
		s.settlesOn("GET replaced", "v")
		s.settlesOn("XLEN thread", "0")
	})
}

// us has collected the tombstone of a count, and ap has not, so only the reset in ap's next increment says that the count
// was deleted. The lost write resets another field, and must not take that reset with it.
func TestAPurgeKeepsAResetWhoseTombstoneIsGone(t *testing.T) {
	stageWith(t, 1, func(shape *Shape) {
		fullSize(shape)
		shape.Limits.TombstoneGrace = 5 * time.Second
	}, func(s scene) {
		shopper := s.visit(ap)
		shopper.gets(causal, "HINCRBY cart hats 100", "100")
		shopper.gets(causal, "HINCRBY cart scarves 1", "1")
		shopper.gets(causal, "HDEL cart hats", "1")
		for collected := false; !collected && s.Now() < time.Minute; {
			restart(s.in(ap)...) // which starts its wait afresh
			collected = s.Until(3*time.Second, func() bool { return s.counter(us, "tombstones collected") > 0 })
		}
		s.visit(us).gets(causal, "HSET cart hats 5", "1")
		heal := s.loseWithAP(true, func() {
			shopper.gets(strong, "DEL cart", "1")
			shopper.gets(causal, "HINCRBY cart hats 1", "1")
		})
		s.neverShows(heal, nil)
		s.settlesOn("HGETALL cart", "[hats 6 scarves 1]")
	})
}

// What a purge keeps in the log's header must not grow with what was lost.
func TestAPurgeOfManyResetsKeepsNoListOfThem(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		const counts = 300
		ask := func(line, want string, at func() *visitor) {
			s.Together(counts, func(index int) { at().gets(causal, fmt.Sprintf(line, index), want) })
		}
		inAP := func() *visitor { return s.visitAt(s.in(ap)[0]) }
		ask("INCRBY n%d 100", "100", inAP)
		heal := s.loseWithAP(true, func() {
			s.Together(counts, func(index int) { inAP().gets(strong, fmt.Sprintf("SET n%d 0", index), "OK") })
			s.Sleep(100 * time.Millisecond)
			ask("INCR n%d", "1", inAP)
		})
		heal()
		s.awaitPurge()
		s.expect(s.leaderIs(ap, 0, func(m *regional.Machine) bool {
			var header wire.Writer
			m.Summarize(&header)
			return len(header.Bytes) < 1<<10
		}), "the header has grown")
		s.awaitHealthy("stuck: a node does not become ready")
		s.settlesOn(fmt.Sprint("GET n", counts-1), "101")
		s.Sleep(time.Second)
		ask("GET n%d", "101", func() *visitor { return s.visit(s.anyRegion()) })
	})
}

func smallPages(shape *Shape) {
	fullSize(shape)
	shape.Limits.ChunkBytes = 200
}

func awaitsTable(m *regional.Machine) bool { return m.Tainted() && !m.AwaitsVoid() }

// ap sends most of its purged stream to eu, and then goes back to disks from before the purge, which still have the lost write.
// In its second purge eu says how much it has, and then loses that. If us has been relayed it all by then, the purge leaves that
// part alone, and ap must not send eu its own version. If not, no table will ever go that far.
func TestASecondPurgeSendsNoLostWriteThoughARegionLosesWhatTheFirstSent(t *testing.T) {
	t.Parallel()
	for name, writes := range map[string]int{"us has it all": 600, "us has a part": 4000} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 1, smallPages, func(s scene) {
				heal := s.loseWithAP(true, func() {
					s.visit(ap).gets(strong, "INCR n", "1")
					s.fillShard(ap, 0, "a", writes)
					s.visit(ap).gets(causal, "SET next v", "OK")
					s.fillShard(ap, 0, "b", 300)
				})
				oldAP, oldEU := backUp(s.in(ap)), backUp(s.in(eu))
				heal()
				s.atOnceWhen("ap awaits a table", func() bool { return s.leaderIs(ap, 0, awaitsTable) })
				heal = s.isolate(s.in(us)...)
				s.atOnceWhen("eu has most of the stream", func() bool { return s.leaderIs(eu, 0, hasNext) })
				s.restartOn(ap, oldAP)
				s.Sleep(3 * time.Second)
				heal()
				s.atOnceWhen("ap awaits a table again", func() bool { return s.leaderIs(ap, 0, awaitsTable) })
				s.restartOn(eu, oldEU)
				s.Until(time.Minute, s.allHealthy) // the copies come in very small pages
				s.awaitHealthy("stuck: a node does not become ready")
				s.settlesOn("GET n", "nil")
				s.settlesOn("GET next", "v")
			})
		})
	}
}

func hasNext(m *regional.Machine) bool { return m.Record([]byte("next")).Cell("").Live() }

// Both other regions lose their disks before ap has a table. Its own is then the only one, and has a write that was given up.
func stagePurgeWithNoTable(t *testing.T, script func(scene)) {
	stageWith(t, 1, fullSize, func(s scene) {
		oldUS, oldEU := backUp(s.in(us)), backUp(s.in(eu))
		s.visit(ap).gets(causal, "SET sent v", "OK")
		heal := s.loseWithAP(true, func() { s.visit(ap).gets(strong, "INCR n", "1") })
		heal()
		s.atOnceWhen("ap awaits a table", func() bool { return s.leaderIs(ap, 0, awaitsTable) })
		s.restartOn(us, oldUS)
		s.restartOn(eu, oldEU)
		s.Sleep(30 * time.Second)
		script(s)
		s.restartOn(ap, emptyDisks)
		s.awaitHealthy("stuck: a node does not become ready")
	})
}

func TestAPurgeWithNoTableToCopyWaitsAndSaysSo(t *testing.T) {
	stagePurgeWithNoTable(t, func(s scene) {
		says := func(m *world.Machine) bool { return m.Status().Replicas[0].Awaits == status.NeedsEmptying }
		s.expect(slices.ContainsFunc(s.in(ap), says), "ap does not say that it cannot purge its stream")
		s.visit(us).gets(eventual, "GET n", "NOQUORUM")
	})
}

func TestAPurgeWithNoTableToCopyEnds(t *testing.T) {
	t.Parallel()
	known.Bug(t, "K27", owedRefusal)
	stagePurgeWithNoTable(t, func(s scene) {
		s.visit(us).isOwed(eventual, "GET sent", "v")
		s.visit(us).isOwed(strong, "GET n", "nil")
	})
}

// Each weaker write was taken only because a lost one had cleared its way. What that had removed must not hide it.
func TestWhatALostDeletionHadRemovedHidesNoLaterWeakerWrite(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		before, lost string
		weaker       []string
		read, want   string
	}{
		"a cart after a thread":  {"XADD k * text old", "DEL k", []string{"HSET k hat 1"}, "HGETALL k", "[hat 1]"},
		"a count after a cart":   {"HSET k hat 1", "SET k 5", []string{"INCR k"}, "GET k", "1"},
		"a count after a word":   {"SET k word", "DEL k", []string{"INCR k"}, "GET k", "1"},
		"a field after a word":   {"HSET k hat word", "HDEL k hat", []string{"HINCRBY k hat 1"}, "HGETALL k", "[hat 1]"},
		"a cart that is emptied": {"SET k word", "DEL k", []string{"HSET k hat 1", "HDEL k hat"}, "EXISTS k", "0"},
		// These two need nothing cleared, so all of the lost write is given up.
		"a removal from no cart": {"XADD k * text old", "DEL k", []string{"HDEL k hat"}, "XLEN k", "1"},
		"a cart after a cart":    {"HSET k hat 1", "DEL k", []string{"HSET k scarf 1"}, "HGETALL k", "[hat 1 scarf 1]"},
	} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 1, fullSize, func(s scene) {
				s.visit(us).ask(strong, c.before)
				shopper := s.visit(ap)
				heal := s.loseWithAP(true, func() {
					shopper.gets(strong, c.lost, "1", "OK")
					for _, line := range c.weaker {
						shopper.gets(causal, line, "0", "1", "6")
					}
				})
				heal()
				s.awaitPurge()
				s.awaitHealthy("stuck: a node does not become ready")
				shopper.handTo(eu).gets(causal, c.read, c.want)
				s.settlesOn(c.read, c.want)
			})
		})
	}
}

// The large values spread the rewrite over several entries. It is stopped between two, and taken up by replicas of
// which one has restarted from a checkpoint, and one has been sent a snapshot.
func TestAPurgeThatIsInterruptedInItsRewriteGoesOn(t *testing.T) {
	stageWith(t, 1, func(shape *Shape) {
		fullSize(shape)
		shape.Limits.CheckpointInterval = 300 * time.Millisecond
	}, func(s scene) {
		const rounds = 45
		photo, shopper := strings.Repeat("x", 900<<10), s.visit(ap)
		for _, key := range []string{"a", "b", "c"} { // so that the copy has several pages, and can be continued
			shopper.gets(causal, "SET "+key+" "+photo, "OK")
		}
		shopper.gets(causal, "INCRBY n 100", "100")
		heal := s.loseWithAP(true, func() {
			s.visit(ap).gets(strong, "SET n 0", "OK")
			s.Sleep(100 * time.Millisecond)
			for round := range rounds {
				shopper.gets(causal, fmt.Sprint("SET photo", round, " ", photo), "OK")
				shopper.gets(causal, "INCR n", fmt.Sprint(round+1))
			}
		})
		heal()
		s.atOnceWhen("ap copies", func() bool { return s.leaderIs(ap, 0, isCopying) })
		leader, second, _ := s.cast(ap)
		stagedLittle := func(m *regional.Machine) bool { return m.Tainted() && !m.Outcome().Deferred }
		for s.leaderIs(ap, 0, stagedLittle) {
			s.Sleep(20 * time.Microsecond)
		}
		restart(leader)
		heal = s.isolate(s.in(ap)...)
		s.Sleep(2 * time.Second)
		restart(leader)
		s.Sleep(2 * time.Second)
		second.ReplaceDisk(world.EmptyImage())
		second.Start()
		s.Sleep(5 * time.Second)
		s.expect(s.leaderIs(ap, 0, isCopying), "the copy is over")
		heal()
		s.awaitHealthy("stuck: a node does not become ready")
		s.expect(s.counter(ap, "table copies continued") > 0, "the copy began again")
		s.settlesOn("GET n", fmt.Sprint(100+rounds))
		for round := range rounds {
			s.settlesOn(fmt.Sprint("STRLEN photo", round), fmt.Sprint(len(photo)))
		}
	})
}

// Each weaker write bears the name of the lost strong one that it removed.
func TestAPurgeLeavesNoKeyInDoubtForAWriteThatWasRemoved(t *testing.T) {
	t.Parallel()
	known.Bug(t, "K43", `HSET cart scarf 1 gave "UNKNOWN"`, `new INCR n gave "UNKNOWN"`)
	stageWith(t, 1, fullSize, func(s scene) {
		heal := s.loseWithAP(true, func() {
			shopper, seller := s.visit(ap), s.visit(ap)
			shopper.gets(strong, "HSET cart hat 1", "1")
			seller.gets(strong, "ONCE lost INCR n", "1")
			shopper.gets(causal, "HDEL cart hat", "1")
			seller.gets(causal, "SET n 5", "OK")
		})
		heal()
		s.awaitPurge()
		s.settlesOn("GET n", "5")
		s.visit(us).gets(strong, "ONCE new HSET cart scarf 1", "1")
		s.visit(us).gets(strong, "ONCE new INCR n", "6")
	})
}

// The second write is answered without the first, so one of the two must be undone.
func TestAStrongWriteThatOnlyAStruckRegionHasOutlastsOneThatMissedIt(t *testing.T) {
	t.Parallel()
	known.Limit(t, "K5", `GET pay still gives "void"`)
	stageWith(t, 1, fullSize, func(s scene) {
		heal := s.loseWithAP(true, func() { s.visit(ap).gets(strong, "SET pay paid", "OK") })
		s.visit(us).insists(s, strong, "SET pay void NX", "OK")
		s.neverShows(heal, nil)
		s.settlesOn("GET pay", "paid")
	})
}

func TestAStrongWriteThatOnlyAStruckRegionHasReturnsWithIt(t *testing.T) {
	t.Parallel()
	known.Bug(t, "K5a", `GET pay still gives "nil"`, `GET pay gave "nil"`)
	stageWith(t, 1, fullSize, func(s scene) {
		heal := s.loseWithAP(true, func() { s.visit(ap).gets(strong, "SET pay paid", "OK") })
		s.neverShows(heal, nil)
		s.settlesOn("GET pay", "paid")
	})
}
