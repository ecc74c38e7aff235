package sim

import (
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/harness/sim/world"
)

// The leader begins to lag just as a follower dies, so both that are left stand at nearly the same moment. Each
// has its pre-vote granted. If both go on, they split the vote, and the election takes four round trips and not two.
func TestTwoSlowPreVotesDoNotSplitTheVote(t *testing.T) {
	const lag = 1900 * time.Millisecond
	stageWith(t, 12, fullSize, func(s scene) {
		s.Sleep(3 * time.Second)
		laggard, sound, dead := s.cast(us)
		term := func() (term uint64) {
			sound.Visit(func(n *node.Node) { term = n.Replica(0).Logs()[0].Term() })
			return term
		}
		s.visitAt(laggard).gets(causal, "SET k v", "OK")
		before, began := term(), s.Now()
		laggard.Lag = lag
		dead.Crash()
		s.Sleep(time.Second)
		s.expect(s.Until(time.Minute, func() (leads bool) {
			sound.Visit(func(n *node.Node) { leads = n.Replica(0).Logs()[0].Leader() == sound.ID })
			return leads
		}), "%v never leads", sound)
		s.expect(term() == before+1, "the election took %d terms and %v", term()-before, s.Now()-began)
		laggard.Lag = 0
		dead.Start()
	})
}

// A leader that lags loses its place in the middle of a move, beside a dead machine. The newcomer has the best claim to lead
// and too short a log, so the laggard and the leaver must settle it between them, and each needs the other's vote.
func TestTwoSlowCandidatesDoNotDeferToEachOther(t *testing.T) {
	stageWith(t, 3, sized(4, 1), func(s scene) {
		s.Sleep(3 * time.Second)
		laggard, leaver, dead, newcomer := s.in(us)[0], s.in(us)[1], s.in(us)[2], s.in(us)[3]
		laggard.Lag, dead.Lag = 700*time.Millisecond, 700*time.Millisecond
		s.Sleep(3 * time.Second)
		stop := s.keepWriting(leaver)
		s.drain(leaver)
		s.killBeforeTheSwap(laggard, dead)
		s.expect(s.Until(recoveryBound, func() bool { return newcomer.Status().Counters["rejoins"] == 2 }), "%v never joins", newcomer)
		defer s.Network.SetAside(laggard, newcomer, func() {
			s.expect(s.Until(recoveryBound, func() bool { return laggard.Status().Replicas[0].Regional.Role != "leader" }), "%v leads on", laggard)
		})()
		stop()
		s.Sleep(time.Second)
		s.expect(s.Until(15*time.Second, func() bool { return newcomer.Status().Replicas[0].Regional.Leader != "" }), "nobody is elected")
		laggard.Lag = 0
		dead.Start()
	})
}

func leadsFirstShard(m *world.Machine) bool { return m.Status().Replicas[0].Regional.Leader == m.Name }

// killBeforeTheSwap kills a voter too late for the laggard that leads to miss it before it lets a newcomer in. It would otherwise let the move wait.
func (s scene) killBeforeTheSwap(laggard, voter *world.Machine) {
	s.expect(s.Until(recoveryBound, func() bool { return leadsFirstShard(laggard) }), "%v never leads", laggard)
	s.Sleep(laggard.Lag / 2)
	voter.Crash()
	voter.Lag = 0
}

// The leader lags, so it hears late from the newcomer that it has just let in, and without which it has no majority.
func TestASlowLeaderOutlastsTheSwapThatItMade(t *testing.T) {
	stageWith(t, 3, sized(4, 1), func(s scene) {
		s.Sleep(3 * time.Second)
		laggard, leaver, dead, newcomer := s.in(us)[0], s.in(us)[1], s.in(us)[2], s.in(us)[3]
		laggard.Lag, dead.Lag = 800*time.Millisecond, 800*time.Millisecond
		s.Sleep(3 * time.Second)
		s.drain(leaver)
		s.killBeforeTheSwap(laggard, dead)
		before := laggard.Status().Counters["handovers"]
		s.Until(recoveryBound, func() bool { return !leadsFirstShard(laggard) })
		s.Sleep(100 * time.Millisecond)
		s.expect(leadsFirstShard(newcomer), "%v stepped down, and did not hand over", laggard)
		s.expect(laggard.Status().Counters["handovers"] == before+1, "%v began a handover amid the swap", laggard)
		laggard.Lag = 0
		dead.Start()
	})
}

// The laggard is further behind than the log reaches, and is silent while it fetches the snapshot that it needs.
// If the third machine is back, its earlier ID still has the vote, and must not be counted on for a prompt quorum.
func TestASlowLeaderOutlastsAShortCopyByTheVoterThatItNeeds(t *testing.T) {
	t.Parallel()
	for _, thirdReturns := range []bool{false, true} {
		stageWith(t, 2, func(shape *Shape) {
			sized(3, 1)(shape)
			shape.Limits.LogBytes = 600
			shape.Limits.CheckpointInterval = 100 * time.Millisecond
		}, func(s scene) {
			s.Sleep(3 * time.Second)
			leader, laggard, third := s.cast(us)
			laggard.Lag = 2 * time.Second
			heal := s.isolate(laggard)
			for range 100 {
				s.visitAt(leader).gets(causal, "SET k v", "OK")
				s.Sleep(10 * time.Millisecond)
			}
			third.Crash()
			heal()
			s.Sleep(2 * time.Second)
			s.expect(s.Until(time.Minute, func() bool { return leadsFirstShard(leader) }), "%v is not elected again", leader)
			if thirdReturns {
				third.Start()
			}
			s.expect(s.Until(time.Minute, func() bool { return fetchesSnapshot(laggard) }), "%v needs no snapshot", laggard)
			s.Sleep(time.Second)
			s.expect(leadsFirstShard(leader), "%v has stepped down", leader)
			laggard.Lag = 0
			third.Start()
		})
	}
}

func fetchesSnapshot(m *world.Machine) bool {
	return m.Status().Replicas[0].Regional.SnapshotFrom != ""
}
