package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
)

// loseACart has us go on from snapshots that lack a write, and then take another.
func (s scene) loseACart() (own diskSupply) {
	s.visit(us).gets(causal, "SET cart old", "OK")
	own = s.goOnFromSnapshots(func() { s.visit(us).gets(causal, "SET cart new", "OK") })
	s.visit(us).gets(causal, "SET since v", "OK")
	s.Sleep(time.Second)
	return own
}

func TestWritesComeBackWithDisksThatReturnOneAtATime(t *testing.T) {
	t.Parallel()
	for name, each := range map[string]struct{ off, between time.Duration }{
		"quickly": {0, 10 * time.Second},
		"slowly":  {30 * time.Second, 30 * time.Second}, // which is long enough for a vote to be made vacant
	} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 2, fullSize, func(s scene) {
				own := s.loseACart()
				for _, machine := range s.in(us) {
					machine.ReplaceDisk(own(machine))
					s.Sleep(each.off)
					machine.Start()
					s.Sleep(each.between)
				}
				s.expect(slices.Equal(s.awaitedDisks(), s.in(us)), "status asks for the disks of %v", s.awaitedDisks())
				s.strikeEarlierDisks(s.in(us)...)
				s.awaitRedo()
				s.readsEverywhere([2]string{"GET cart", "new"}, [2]string{"GET since", "v"})
			})
		})
	}
}

// The third disk is gone. Its machine is emptied, so that the later history leaves the region.
func TestWritesComeBackWithTwoDisksBesideAnEmptyOne(t *testing.T) {
	t.Parallel()
	stageWith(t, 2, fullSize, func(s scene) {
		own := s.loseACart()
		s.Sleep(15 * time.Second) // for a checkpoint, from which a member that has no leader knows of the hole
		s.cutPower(s.in(us)...)
		s.swapDisks(s.in(us)[1:], own)
		s.in(us)[0].Start()
		s.Sleep(20 * time.Second)
		s.expect(len(s.awaitedDisks()) == 3, "status asks for the disks of %v", s.awaitedDisks())
		s.swapDisks(s.in(us)[:1], emptyDisks)
		s.Sleep(10 * time.Second)
		s.strikeEarlierDisks(s.in(us)...)
		s.awaitRedo()
		s.readsEverywhere([2]string{"GET cart", "new"}, [2]string{"GET since", "v"})
	})
}

func TestADiskWithLostWritesStaysOutUntilThoseAreGivenUp(t *testing.T) {
	t.Parallel()
	stageWith(t, 2, fullSize, func(s scene) {
		own, returner := s.loseACart(), s.in(us)[0]
		returner.ReplaceDisk(own(returner))
		returner.Start()
		s.Sleep(30 * time.Second)
		report := returner.Status()
		s.expect(!report.Ready && len(report.Replicas[0].MissingWrites) > 0, "status does not ask for the other disks")
		for _, machine := range s.in(us) {
			s.visitAt(machine).gets(causal, "SET other v", "OK")
			s.visitAt(machine).gets(eventual, "GET cart", "old")
		}
		s.strikeEarlierDisks(s.in(us)...)
		s.awaitHealthy("stuck: a node does not become ready")
		hasWrite := func(image world.Image) bool { return image.Contains("new") }
		s.expect(slices.ContainsFunc(s.copiesSetAside(), hasWrite), "no copy with the write was set aside")
	})
}

// The leader's log is longer than the others', by an entry that it never committed.
func TestAMachineThatWasOnlyAbsentFromATrustedRecoveryRejoins(t *testing.T) {
	t.Parallel()
	stageWith(t, 2, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		leader, follower, third := s.cast(us)
		rest := []*world.Machine{follower, third}
		s.cutPower(rest...)
		s.Go(func() { s.visitAt(leader).ask(causal, "SET never v") })
		s.Sleep(50 * time.Millisecond)
		s.cutPower(leader)
		startAll(rest)
		s.Sleep(7 * time.Second)
		for _, machine := range rest {
			s.giveWordTo(machine, 0, false)
		}
		s.Sleep(5 * time.Second)
		s.visitAt(follower).gets(causal, "SET since v", "OK")
		leader.Start()
		s.Sleep(10 * time.Second)
		s.expect(leader.Status().Ready, "%v does not rejoin", leader)
	})
}
