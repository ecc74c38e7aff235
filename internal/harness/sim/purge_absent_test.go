package sim

// In these scripts ap returns from a strike with a lost write, while eu is away.

import (
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/status"
)

func hasPurged(m *regional.Machine) bool { return m.LostPublications() > 0 && !m.Purging() }

func TestARegionThatMissedAPurgeFencesTheStreamAndGetsAllThatWasKept(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		backlogBytes int
		meanwhile    func(scene)
	}{
		"from a stream": {},
		"from a table":  {2000, func(s scene) { s.fillShard(ap, 0, "a", 400); s.Sleep(15 * time.Second) }},
		"from the third region": {0, func(s scene) {
			s.After(5*time.Second, s.isolate(s.in(ap)...))
		}},
		"after a reboot": {0, func(s scene) { s.restartOn(eu, (*world.Machine).Backup) }},
	} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 1, func(shape *Shape) {
				if fullSize(shape); c.backlogBytes != 0 {
					shape.Limits.BacklogBytes = c.backlogBytes
				}
			}, func(s scene) {
				shopper := s.visit(ap)
				healAP := s.loseWithAP(true, func() {
					shopper.gets(strong, "ONCE id INCR n", "1")
					shopper.gets(causal, "SET unsent kept", "OK")
				})
				s.visit(us).gets(strong, "ONCE id INCR n", "1")
				var fencedBefore hlc.Timestamp
				s.leaderIs(eu, 0, func(m *regional.Machine) bool { fencedBefore = m.Fenced()[ap]; return true })
				healEU := s.isolate(s.in(eu)...)
				healAP()
				s.expect(s.Until(15*time.Second, func() bool { return s.leaderIs(ap, 0, hasPurged) }), "ap does not purge without eu")
				s.comesToGet(func() *visitor { return shopper.handTo(us) }, "GET unsent", "kept")
				s.expect(s.Until(15*time.Second, func() bool { return s.in(ap)[0].Status().Ready }), "ap is not ready without eu")
				if c.meanwhile != nil {
					c.meanwhile(s)
				}
				unfenced := func(m *regional.Machine) bool {
					return m.Fenced()[ap] == fencedBefore && m.ResumedIn() < m.Position(ap).Epoch // a recovery of its own sweeps too
				}
				s.neverShows(healEU, map[string]string{"GET n": "2"})
				s.expect(!s.leaderIs(eu, 0, unfenced), "eu went on into the purged stream with no fence, and so with no sweep")
				s.settlesOn("GET unsent", "kept")
				s.settlesOn("GET n", "1")
			})
		})
	}
}

// stageRebootInAPurge leaves ap's log in doubt. For all that it can prove, its purge has ended on later disks, and its stream has since reached eu.
func stageRebootInAPurge(t *testing.T, disks declaration, script func(scene)) {
	stageWith(t, 1, disks.and(fullSize), func(s scene) {
		heal := s.loseWithAP(true, func() { s.visit(ap).gets(strong, "INCR n", "1") })
		s.cutPower(s.in(eu)[1:]...)
		heal()
		s.atOnceWhen("ap purges", func() bool { return s.leaderIs(ap, 0, (*regional.Machine).Purging) })
		s.cutPower(s.in(ap)[1:]...) // the strong log keeps its majority
		startAll(s.in(ap)[1:])
		s.Sleep(20 * time.Second)
		script(s)
		s.switchOnLater(s.in(eu)...)
	})
}

func TestARegionThatMayHaveGoneBackPurgesOnlyWithBothOthers(t *testing.T) {
	stageRebootInAPurge(t, undeclared, func(s scene) {
		s.expect(!s.leaderIs(ap, 0, hasPurged), "ap purged without eu, though its own log is in doubt")
		// Its log recovers only once its disks have been checked against eu's, so eu returns for just that long.
		startAll(s.in(eu)[1:])
		s.atOnceWhen("ap's log has a leader", func() bool { return s.leaderIs(ap, 0, (*regional.Machine).Reconciling) })
		for _, machine := range s.in(eu)[1:] {
			machine.Crash()
		}
		s.Sleep(20 * time.Second)
		s.expect(!s.leaderIs(ap, 0, hasPurged), "ap purged with no answer from eu, though its own log is in doubt")
	})
}

func TestAStrikeEndsTheWaitsBesideAPurgeThatARebootHasInterrupted(t *testing.T) {
	onlyLocalDisksPass(t, "A48", owedRefusal, func(t *testing.T, disks declaration) {
		stageRebootInAPurge(t, disks, func(s scene) {
			s.recoverWithEUStruck()
			s.visit(us).isOwed(strong, "GET n", "nil")
		})
	})
}

func TestAPurgeGoesOnThoughTheStrongLogIsFirstRecovered(t *testing.T) {
	stageWith(t, 2, fullSize, func(s scene) {
		heal := s.loseWithAP(true, func() { s.visit(ap).gets(strong, "ONCE id INCR n", "1") })
		s.visit(us).gets(strong, "ONCE id INCR n", "1")
		s.cutPower(s.in(eu)[1:]...)
		heal()
		s.recoverWithEUStruck()
		s.visit(us).gets(strong, "GET n", "1")
		s.visit(ap).gets(strong, "ONCE id INCR n", "1")
		s.neverShows(func() { s.switchOnLater(s.in(eu)...) }, map[string]string{"GET n": "2"})
	})
}

func TestARegionThatReturnsFromAPowerCutPurgesWithOneOtherOnceItIsTrusted(t *testing.T) {
	stageWith(t, 2, fullSize, func(s scene) {
		heal := s.loseWithAP(true, func() { s.visit(ap).gets(strong, "INCR n", "1") })
		s.cutPower(s.in(eu)...)
		s.restartOn(ap, (*world.Machine).Backup)
		heal()
		s.Sleep(5 * time.Second)
		s.trust(ap)
		s.expect(s.Until(15*time.Second, func() bool { return s.leaderIs(ap, 0, hasPurged) }), "ap does not purge without eu")
		s.comesToGet(func() *visitor { return s.visit(ap) }, "GET n", "nil")
		s.switchOnLater(s.in(eu)...)
	})
}

// The strong log works, but the shard has stopped in both other regions.
func TestARegionThatCannotPurgeYetServesItsOwnClientsAndSaysWhy(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		stayer := s.visit(ap)
		heal := s.loseWithAP(true, func() { stayer.gets(strong, "INCR n", "1") })
		away := slices.Concat(s.in(us)[1:], s.in(eu)[1:])
		s.kill(away...)
		heal()
		s.Sleep(15 * time.Second)
		stayer.gets(causal, "INCR views", "1")
		s.expectStatus(ap, "says that it awaits its vetting", func(r status.Replica) bool { return r.Awaits == status.NeedsVetting })
		restart(away...)
		s.awaitPurge()
		s.awaitHealthy("stuck: a node does not become ready")
		s.settlesOn("GET views", "1")
		s.settlesOn("GET n", "nil")
	})
}
