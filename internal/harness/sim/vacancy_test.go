package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
)

// The scripts here try to commit a write without a member whose log says that it is in every quorum.

// The follower has the entry that vacates the slot, and never hears that it is committed. So it can
// still be elected with the vote of the member that was absent, and count that one's acknowledgements.
func TestANewLeaderCommitsNoWriteByVotersThatItsLogHasReplaced(t *testing.T) {
	stageWith(t, 5, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		leader, follower, absent := s.cast(us)
		healRegion, healAbsent := s.isolate(s.in(us)...), s.isolate(absent)
		s.Network.LinkLag = func(from, to *world.Machine) time.Duration {
			if from == follower && to == leader {
				return 30 * time.Millisecond
			}
			return 0
		}
		for end := s.Now() + time.Minute; leader.Status().Counters["slots vacated"] == 0 && s.Now() < end; {
			s.Sleep(2 * time.Millisecond)
		}
		s.Sleep(10 * time.Millisecond)
		healLink := s.Network.Cut([]*world.Machine{leader}, []*world.Machine{follower})
		s.Sleep(100 * time.Millisecond)
		healLeader := s.isolate(leader)
		healLink()
		s.Network.LinkLag = nil

		elections := follower.Status().Counters["elections won"]
		s.Go(func() {
			s.Sleep(500 * time.Millisecond)
			healAbsent()
		})
		s.Sleep(400 * time.Millisecond)
		acknowledged := s.visitAt(follower).ask(causal, "SET k acknowledged") == "OK"
		s.expect(follower.Status().Counters["elections won"] > elections, "the other two have elected nobody")

		healAbsent = s.isolate(absent)
		follower.ReplaceDisk(world.EmptyImage())
		follower.Start()
		healLeader()
		s.Sleep(3 * time.Second)
		healRegion() // the leader vouches alone only once it can ask the strong log
		s.Sleep(5 * time.Second)
		healAbsent()
		if acknowledged {
			s.settlesOn("GET k", "acknowledged")
		}
	})
}

// An operator lets the group go on without one of its two voters, whose log goes on saying that it is in every quorum.
func TestAVoterThatWasLeftOutDoesNotOverruleALaterLog(t *testing.T) {
	t.Parallel()
	for name, goOnWithout := range map[string]func(scene, *world.Machine){
		"struck": func(s scene, voter *world.Machine) { s.strikePoweredOff(voter) },
		// In a cut the voter must be struck too. But here the other two reboot, so it is the word for their disks that ends the wait.
		"trusted": func(s scene, voter *world.Machine) {
			others := slices.DeleteFunc(s.in(us), func(m *world.Machine) bool { return m == voter })
			s.cutPower(others...)
			restart(others...)
			s.Sleep(time.Second)
			s.strikePoweredOff(voter)
			s.Sleep(3 * time.Second)
			s.visitAt(others[0]).gets(causal, "SET k refused", "NOQUORUM")
			s.trust(us)
		},
	} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 3, fullSize, func(s scene) {
				s.Sleep(4 * time.Second)
				emptied, leftOut, keeper := s.cast(us)
				healRegion := s.isolate(s.in(us)...)
				keeper.Kill()
				s.Sleep(20 * time.Second)
				leftOut.Kill()
				keeper.Start()
				s.Sleep(3 * time.Second)
				goOnWithout(s, leftOut)
				s.Sleep(3 * time.Second)
				s.visitAt(keeper).gets(causal, "SET k acknowledged", "OK")

				emptied.ReplaceDisk(world.EmptyImage())
				s.Sleep(time.Second)
				leftOut.Start()
				emptied.Start()
				s.Sleep(3 * time.Second)
				healRegion()
				s.settlesOn("GET k", "acknowledged")
			})
		})
	}
}

// The voter that was left out has lapsed, but the other one's trusted disk seconds it. Only the later log on
// that disk shows that the slot was filled. The operator's word is true both times.
func TestAVoterThatWasLeftOutDoesNotOverruleATrustedLog(t *testing.T) {
	stageWith(t, 3, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		rebooted, leftOut, keeper := s.cast(us)
		healRegion := s.isolate(s.in(us)...)
		keeper.Kill()
		s.Sleep(20 * time.Second)
		leftOut.Kill()
		keeper.Start()
		s.Sleep(3 * time.Second)
		s.strikePoweredOff(leftOut)
		s.trust(us)
		s.visitAt(keeper).gets(causal, "SET k acknowledged", "OK")

		keeper.Kill()
		rebooted.Crash()
		rebooted.Start()
		leftOut.Start()
		s.Sleep(3 * time.Second)
		s.trust(us)
		s.visitAt(rebooted).gets(causal, "GET k", "acknowledged")
		keeper.Start()
		healRegion()
		s.settlesOn("GET k", "acknowledged")
	})
}

// A voter starts on the wrong volume, and there promises a recovery that fills the slot. It then gets its own back.
// It has lapsed, which is enough beside an empty disk. Beside an old one that an operator wrongly vouches for, only
// the promise keeps the two from going on without the write.
func TestAPromiseGivenOnAnEmptyDiskBindsTheOldOne(t *testing.T) {
	t.Parallel()
	t.Run("beside an empty disk", func(t *testing.T) { stagePromiseOnAnEmptyDisk(t, false) })
	t.Run("beside a wrongly trusted disk", func(t *testing.T) { stagePromiseOnAnEmptyDisk(t, true) })
}

func stagePromiseOnAnEmptyDisk(t *testing.T, wronglyTrusted bool) {
	stageWith(t, 3, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		emptied, swapped, keeper := s.cast(us)
		healRegion := s.isolate(s.in(us)...)
		keeper.Kill()
		s.Sleep(20 * time.Second)
		swapped.Kill()
		own, replacement := swapped.Backup(), world.EmptyImage()
		if wronglyTrusted {
			replacement = emptied.Backup()
		}
		swapped.ReplaceDisk(world.EmptyImage())
		emptied.Crash()
		for _, machine := range s.in(us) {
			machine.Start()
		}
		s.Sleep(time.Second)
		for _, machine := range s.in(us) {
			machine.TrustDisk()
		}
		for end := s.Now() + 5*time.Second; emptied.Status().Counters["foundings"] == 0 && s.Now() < end; {
			s.Sleep(50 * time.Microsecond)
		}
		swapped.Kill()
		swapped.ReplaceDisk(own)
		s.Sleep(3 * time.Second)
		s.visitAt(keeper).gets(causal, "SET k acknowledged", "OK")

		healKeeper := s.isolate(keeper)
		emptied.ReplaceDisk(replacement)
		emptied.Start()
		swapped.Start()
		if wronglyTrusted {
			s.Sleep(time.Second)
			emptied.TrustDisk()
		}
		s.Sleep(3 * time.Second)
		healKeeper()
		healRegion()
		s.settlesOn("GET k", "acknowledged")
	})
}

// The voter is cut off and never restarts, so it has not lapsed. Only the later log shows that it was left out.
func TestAVoterThatWasCutOffDoesNotOverruleALaterLog(t *testing.T) {
	stageWith(t, 3, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		emptied, leftOut, keeper := s.cast(us)
		keeper.Kill()
		s.Sleep(20 * time.Second)
		healLeftOut := s.isolate(leftOut)
		keeper.Start()
		s.Sleep(3 * time.Second)
		emptied.TrustDisk()
		keeper.TrustDisk()
		s.Sleep(3 * time.Second)
		healRegion := s.isolate(s.in(us)...)
		s.visitAt(keeper).gets(causal, "SET k acknowledged", "OK")

		emptied.ReplaceDisk(world.EmptyImage())
		s.Sleep(time.Second)
		healLeftOut()
		emptied.Start()
		s.Sleep(3 * time.Second)
		healRegion()
		s.settlesOn("GET k", "acknowledged")
	})
}
