package recovery

import (
	"testing"

	"github.com/quayside/tidemark/internal/core/raftlog"
)

func TestLostDisksThatCouldBeAQuorumAreWaitedFor(t *testing.T) {
	expectDecisions(t, [][2]string{
		{"proven, empty, empty", "await [1 2], their disks"},
		{"behind, behind, rebooted", "await [0 1], their disks"},
		{"behind, empty, behind waived", "await [0 1], their disks"},
		{"empty, empty, empty; founded", "await [0 1 2], their disks"},
		{"empty promised, empty, empty", "await [0 1 2], their disks"}, // a memento shows that the log has run
		{"proven, empty, empty waived", "recover by 0 with [0 1 2], doubt 1 of []"},
		{"rebooted, rebooted, empty", "recover by 0 with [0 1 2], doubt 2 of [0 1]"},
		{"empty, empty, empty", "recover by 0 with [0 1 2], doubt 2 of []"}, // a new cluster
		{"proven, proven, proven, proven, empty, empty, empty, empty, empty", "await [4 5 6 7 8], their disks"},
	})
}

func TestDisksFromBeforeAnUncleanRecoveryThatTheyVotedInAreLost(t *testing.T) {
	poll := pollOf("rebooted, rebooted, rebooted; founded")
	if decision := Decide(poll); decision.Action != Recover {
		t.Errorf("with no votes on record: %s", describe(decision))
	}
	poll.Register.Hosts = Hosts{{0, 0}, {1, 0}, {2, 0}}
	if decision := Decide(poll); !decision.LostDisks {
		t.Errorf("with their votes on record: %s", describe(decision))
	}
}

func TestARecoveryThatWasCutShortLosesNoDisk(t *testing.T) {
	const term = 7
	promising := func(description string, at uint64) Decision {
		poll := pollOf(description)
		poll.Members[0].History = History{UncleanTerms: []uint64{term}, At: at, Led: term}
		for _, m := range poll.Members {
			if m.Last == raftlog.Genesis {
				m.Promised, m.PromisedWith = term+1, full.Incoming
			}
		}
		return Decide(poll)
	}
	if decision := promising("rebooted heir, empty, empty", term+1); decision.Action != Recover {
		t.Errorf("with the recovery's entry: %s", describe(decision))
	}
	if decision := promising("rebooted heir, empty, empty", term); !decision.LostDisks {
		t.Errorf("without it: %s", describe(decision))
	}
}

func TestAProposerThatLostPowerBeforeItsEntryHasLostNoDisk(t *testing.T) {
	alone := pollOf("rebooted; founded")
	alone.Slots, alone.Register.Hosts = 1, Hosts{{0, 0}}
	alone.Members[0].Logged = Voters{Incoming: oldVoters(0)}
	// The third was left out of that unclean recovery.
	three := pollOf("rebooted, rebooted, rebooted; founded")
	three.Register.Hosts = Hosts{{0, 0}, {1, 0}, {2, 0}}
	three.Members[1].Promised, three.Members[1].PromisedWith = three.Register.Latest(), oldVoters(0, 1)
	for _, poll := range []Poll{alone, three} {
		if decision := Decide(poll); decision.Action != Recover {
			t.Errorf("of %d: %s", poll.Slots, describe(decision))
		}
	}
}

// An unclean recovery was entered in the register and dropped. The recovery that took its place does not list it, and
// its third member has since forfeited its proof.
func TestTheProposerOfARecoveryAfterAnUncleanRecoveryThatWasDroppedHasLostNoDisk(t *testing.T) {
	poll := pollOf("rebooted later, rebooted later, behind later; founded")
	poll.Register.Hosts = Hosts{{0, 0}, {1, 0}, {2, 0}}
	for _, m := range poll.Members {
		m.History.At = m.Last.Term
	}
	poll.Members[1].Promised = poll.Members[1].Last.Term
	if decision := Decide(poll); decision.Action != Recover {
		t.Error(describe(decision))
	}
}

// The first two still have their mementos. The third saw their names vote on other machines, whose disks may have the latest writes.
func TestTheDisksOfSuccessorsAreAwaited(t *testing.T) {
	poll := pollOf("proven, proven, proven ahead")
	poll.Members[2].History.Lives = []uint64{NewID(0, 1<<20), NewID(1, 1<<20), NewID(2, 0)}
	if got := describe(Decide(poll)); got != "await [0 1], their disks" {
		t.Error(got)
	}
}
