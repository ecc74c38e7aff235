package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/agreed"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/harness/sim/world"
)

// In these scripts a lost publication has reached eu alone. eu answers ap's purge from older disks, and then returns
// on the newer ones.

// leakToEU has the strong log lose an increment of n, which is followed by so many weaker writes, and sends all that to
// eu. Then eu goes back, and ap is cut off and written off. It returns eu's disks with the publication.
func (s scene) leakToEU(writes int) (newer diskSupply, heal func()) {
	s.Sleep(4 * time.Second)
	_, _, inUS := s.cast(us)
	_, _, inEU := s.cast(eu)
	pair := []*world.Machine{inUS, inEU}
	heal = s.isolate(slices.Concat(s.in(ap), pair)...)
	s.Sleep(3 * time.Second)
	disks, older := backUp(pair), backUp(s.in(eu))
	s.visit(ap).gets(strong, "ONCE id INCR n", "1")
	s.visit(ap).gets(causal, "SET next v", "OK")
	s.fillShard(ap, 0, "a", writes)
	s.visit(ap).gets(causal, "SET last v", "OK")
	for _, machine := range pair {
		machine.ReplaceDisk(disks(machine))
	}
	s.in(ap)[0].Kill() // so that the strong log has no majority, and with the restart no leader to pass the entry on
	restart(s.in(ap)[1:]...)
	heal()
	healUS := s.isolate(s.in(us)...)
	s.atOnceWhen("eu has the writes", func() bool { return s.leaderIs(eu, 0, hasLast) })
	s.Sleep(time.Second)
	newer = backUp(s.in(eu))
	// This closes eu's stream in ap beyond those disks, so that eu's recovery gives up nothing of theirs.
	s.visitAt(s.in(ap)[1]).gets(causal, "SET closing v", "OK")
	s.Sleep(time.Second)
	heal = s.isolate(s.in(ap)...)
	s.restartOn(eu, older)
	healUS()
	startAll([]*world.Machine{inUS, s.in(ap)[0]})
	s.Sleep(7 * time.Second)
	for _, machine := range s.in(ap) {
		s.strike(machine)
	}
	s.atOnceWhen("ap is written off", func() bool {
		return s.agreedIs(func(m *agreed.Machine) bool { return m.AwaitsVetting(ap) })
	})
	s.expect(!s.leaderIs(us, 0, hasN), "us has the write")
	return newer, heal
}

func hasLast(m *regional.Machine) bool { return m.Record([]byte("last")).Cell("").Live() }

func awaitsEpoch(m *regional.Machine) bool { return m.Purging() && !m.Tainted() }

// endsWithCount requires of every copy that it has the weaker writes, and the same one of these counts.
func (s scene) endsWithCount(allowed ...string) {
	s.Sleep(5 * time.Second)
	s.Until(time.Minute, s.allHealthy) // the copies come in very small pages
	s.awaitHealthy("stuck: a node does not become ready")
	s.settlesOn("GET last", "v")
	s.settlesOn("GET closing", "v")
	count := s.visit(eu).ask(eventual, "GET n")
	s.expect(slices.Contains(allowed, count), "eu has a count of %s; want %q", count, allowed)
	s.settlesOn("GET n", count)
}

// No strong request has done without the increment yet, so it may be kept or given up, but alike everywhere.
func TestAPurgeHearsOfARegionThatGoesForwardBeforeItHasATable(t *testing.T) {
	stageWith(t, 1, smallPages, func(s scene) {
		s.fillShard(us, 0, "b", 1500) // so that the copy lasts
		newer, heal := s.leakToEU(0)
		heal()
		s.atOnceWhen("ap copies", func() bool { return s.leaderIs(ap, 0, isCopying) })
		// eu hears the two in turn, so ap never hears it vouch for what it holds.
		s.restartOn(eu, newer)
		s.atOnceWhen("eu reconciles", func() bool { return s.leaderIs(eu, 0, (*regional.Machine).Reconciling) })
		mendUS := s.Network.Sever(s.in(eu), s.in(us))
		fenced := s.positions(ap)[eu].Fenced
		s.atOnceWhen("ap has answered", func() bool { return s.positions(ap)[eu].Fenced > fenced })
		s.Sleep(time.Second)
		s.expect(s.leaderIs(ap, 0, awaitsTable), "ap has its table already")
		mendAP := s.Network.Sever(s.in(eu), s.in(ap))
		mendUS()
		s.Sleep(20 * time.Second)
		mendAP()
		s.endsWithCount("nil", "1")
	})
}

func TestARegionThatGoesForwardDropsWhatAPurgeHasRewritten(t *testing.T) {
	t.Parallel()
	for name, await := range map[string]func(scene){
		"before its epoch": func(s scene) {
			s.atOnceWhen("ap awaits its epoch", func() bool { return s.leaderIs(ap, 0, awaitsEpoch) })
			restart(s.in(ap)...)
		},
		"as it is sent": func(s scene) {
			s.atOnceWhen("us has some of the stream", func() bool { return s.leaderIs(us, 0, hasNext) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 2, smallPages, func(s scene) {
				newer, heal := s.leakToEU(300)
				heal()
				await(s)
				s.restartOn(eu, newer)
				s.endsWithCount("nil")
			})
		})
	}
}

// ap's second purge, on disks from before its first, is told that the void publication has left.
func TestARegionThatGoesForwardDropsWhatTwoPurgesHaveRewritten(t *testing.T) {
	stageWith(t, 1, smallPages, func(s scene) {
		newer, heal := s.leakToEU(1500)
		oldAP := backUp(s.in(ap))
		heal()
		s.atOnceWhen("us has some of the stream", func() bool { return s.leaderIs(us, 0, hasNext) })
		s.restartOn(ap, oldAP)
		s.awaitPurge()
		s.atOnceWhen("ap has resumed", func() bool { return s.leaderIs(ap, 0, hasResumed) })
		s.atOnceWhen("us is in ap's epoch", func() bool { return s.positions(us)[ap].Epoch == s.positions(ap)[ap].Epoch })
		s.restartOn(eu, newer)
		s.endsWithCount("nil")
	})
}

// eu's older disks have told the strong log that it lacks the increment, which is then repeated while ap still copies.
func TestARegionThatGoesForwardKeepsToItsAccountOfAStruckOne(t *testing.T) {
	stageWith(t, 2, fullSize, func(s scene) {
		newer, heal := s.leakToEU(0)
		heal()
		s.atOnceWhen("eu has resumed", func() bool { return s.leaderIs(eu, 0, hasResumed) })
		heal = s.isolate(s.in(ap)...)
		s.expect(s.leaderIs(ap, 0, (*regional.Machine).Tainted), "ap has its table already")
		s.Sleep(7 * time.Second)
		for _, machine := range s.in(ap) {
			s.strike(machine)
		}
		s.comesToGetAt(strong, "ONCE id INCR n", "1")
		s.restartOn(eu, newer)
		heal()
		s.endsWithCount("1")
	})
}

// eu's newer disks end before the second purge's rewrite begins. Its older ones have no room for the stream, so us trims none of it.
func TestARegionThatGoesForwardDropsWhatOnlyTheFirstOfTwoPurgesHasRewritten(t *testing.T) {
	stageWith(t, 1, smallPages, func(s scene) {
		newer, heal := s.leakToEU(0)
		s.fillShard(ap, 0, "later", 1500) // so that us gets only a part, and ap's old disks take nothing back
		oldAP := backUp(s.in(ap))
		heal()
		s.atOnceWhen("ap awaits its epoch", func() bool { return s.leaderIs(ap, 0, awaitsEpoch) })
		giveRoom(peers.Exhausted, s.in(eu)...)
		s.atOnceWhen("us has as much as eu's newer disks", func() bool { return s.leaderIs(us, 0, hasLast) })
		s.restartOn(ap, oldAP)
		s.awaitPurge()
		s.atOnceWhen("ap has resumed", func() bool { return s.leaderIs(ap, 0, hasResumed) })
		s.atOnceWhen("us is in ap's epoch", func() bool { return s.positions(us)[ap].Epoch == s.positions(ap)[ap].Epoch })
		s.expect(!s.leaderIs(eu, 0, hasLast), "eu has the stream")
		s.restartOn(eu, newer)
		giveRoom(peers.Ample, s.in(eu)...)
		s.endsWithCount("nil")
	})
}
