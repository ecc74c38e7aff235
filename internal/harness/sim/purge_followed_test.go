package sim

// In these scripts eu returns from a strike with the only copy of the end of ap's stream, as well as of its own.

import (
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/harness/known"
	"github.com/quayside/tidemark/internal/harness/sim/world"
)

// loseWithAPAndStrikeEU has some writes made while us is cut off. It leaves ap emptied, and eu off and struck.
func (s scene) loseWithAPAndStrikeEU(write func()) {
	s.Sleep(4 * time.Second)
	heal := s.isolate(s.in(us)...)
	s.Sleep(4 * time.Second)
	write()
	s.Sleep(time.Second)
	s.cutPower(s.except(s.in(us))...)
	s.restartOn(ap, emptyDisks)
	heal()
	s.Sleep(7 * time.Second)
	for _, machine := range s.in(eu) {
		s.strikePoweredOff(machine)
	}
	s.Sleep(8 * time.Second)
}

func TestAStruckRegionBringsBackNoStrongWriteWithoutTheOneBefore(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		s.loseWithAPAndStrikeEU(func() {
			payer := s.visit(eu)
			payer.gets(strong, "HSET order paid 1", "1")
			shipper := payer.handTo(ap)
			shipper.gets(strong, "HSET order shipped 1", "1")
			shipper.handTo(eu).gets(causal, "HLEN order", "2")
		})
		startAll(s.in(eu))
		s.awaitHealthy("stuck: a node does not become ready")
		s.Sleep(5 * time.Second)
		s.visit(us).gets(strong, "HKEYS order", "[paid shipped]")
	})
}

func TestAPurgeSparesOnlyWhatOthersHadFollowedAndNothingOvertakesThat(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(scene){
		"no fault":            func(scene) {},
		"eu restarts":         func(s scene) { restart(s.in(eu)...) },
		"eu reboots":          func(s scene) { s.restartOn(eu, (*world.Machine).Backup) },
		"us reboots":          func(s scene) { s.restartOn(us, (*world.Machine).Backup) },
		"ap is emptied again": func(s scene) { s.restartOn(ap, emptyDisks) },
		"eu restarts from a checkpoint": func(s scene) {
			heal := s.isolate(s.in(eu)...)
			s.Sleep(30 * time.Second)
			restart(s.in(eu)...)
			heal()
		},
	} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 1, fullSize, func(s scene) {
				s.loseWithAPAndStrikeEU(func() {
					s.visit(eu).gets(strong, "ONCE first INCRBY n 1", "1")
					second := s.visit(ap)
					second.gets(strong, "INCRBY n 10", "11")
					second.handTo(eu).gets(causal, "GET n", "11")
					s.visit(eu).gets(strong, "INCRBY n 100", "111") // with no token, so that ap does not echo it
				})
				over := false
				s.Together(2, func(index int) {
					for index == 0 && !over && s.Now() < 10*time.Minute {
						s.visit(us).gets(strong, "GET n", "NOQUORUM", "UNKNOWN", "11") // a reboot breaks the connection
						s.Sleep(10 * time.Millisecond)
					}
					if index == 1 {
						startAll(s.in(eu))
						s.atOnceWhen("eu awaits a table", func() bool { return s.leaderIs(eu, 0, awaitsTable) })
						fault(s)
						s.awaitHealthy("stuck: a node does not become ready")
						s.Sleep(5 * time.Second)
						over = true
					}
				})
				s.visit(us).gets(strong, "ONCE first INCRBY n 1", "UNKNOWN")
				s.settlesOn("GET n", "11")
			})
		})
	}
}

// The last write is in ap's stream too, so it returns with that, and no strong read finds less meanwhile.
func TestAPurgeSparesAWriteThatWasEchoed(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		s.loseWithAPAndStrikeEU(func() {
			first := s.visit(ap)
			first.gets(strong, "INCRBY n 10", "10")
			first.handTo(eu).gets(strong, "INCRBY n 100", "110")
		})
		over := false
		s.Together(2, func(index int) {
			for index == 0 && !over && s.Now() < 10*time.Minute {
				s.visit(us).gets(strong, "GET n", "NOQUORUM", "110")
				s.Sleep(10 * time.Millisecond)
			}
			if index == 1 {
				startAll(s.in(eu))
				s.awaitHealthy("stuck: a node does not become ready")
				s.Sleep(5 * time.Second)
				over = true
			}
		})
		s.settlesOn("GET n", "110")
	})
}

// eu first returns on disks from before ap's write reached it, and so gives up both writes.
func TestAPurgeSparesNothingForAWriteThatWasGivenUp(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		var earlier diskSupply
		s.loseWithAPAndStrikeEU(func() {
			seller := s.visit(eu)
			seller.gets(strong, "ONCE id INCR n", "1")
			s.Sleep(time.Second)
			earlier = backUp(s.in(eu))
			seller.handTo(ap).gets(causal, "SET note sold", "OK")
		})
		later := backUp(s.in(eu))
		s.restartOn(eu, earlier)
		s.atOnceWhen("eu purges", func() bool { return s.leaderIs(eu, 0, (*regional.Machine).Purging) })
		s.awaitHealthy("stuck: a node does not become ready")
		s.Sleep(5 * time.Second)
		s.visit(us).gets(strong, "ONCE id INCR n", "1")
		s.neverShows(func() { s.restartOn(eu, later) }, map[string]string{"GET n": "2"})
		s.settlesOn("GET n", "1")
	})
}

// Here only us has the end of ap's stream, and its strong log has neither write.
func TestAStruckRegionGivesUpNoStrongWriteThatOneInTheThirdRegionFollowed(t *testing.T) {
	t.Parallel()
	known.Limit(t, "K5", `HKEYS order gave "[shipped]"`)
	stageWith(t, 1, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		s.Network.Drops = func(_ *world.Machine, frame []byte) bool {
			from, to := peers.Ends(frame)
			return s.Machines[from].Region == eu && s.Machines[to].Region == us
		}
		payer := s.visit(eu)
		payer.gets(strong, "HSET order paid 1", "1")
		shipper := payer.handTo(ap)
		shipper.gets(causal, "HLEN order", "1")
		shipper.gets(strong, "HSET order shipped 1", "1")
		s.cutPower(s.in(eu)...)
		s.Sleep(100 * time.Millisecond)
		s.cutPower(s.in(ap)...)
		s.Network.Drops = nil
		s.restartOn(ap, emptyDisks)
		s.Sleep(7 * time.Second)
		for _, machine := range s.in(eu) {
			s.strikePoweredOff(machine)
		}
		s.Sleep(8 * time.Second)
		s.visit(us).gets(strong, "HKEYS order", "NOQUORUM")
		startAll(s.in(eu))
		s.awaitHealthy("stuck: a node does not become ready")
		s.Sleep(5 * time.Second)
		s.visit(us).gets(strong, "HKEYS order", "[paid shipped]", "[]")
	})
}
