package recovery

import (
	"slices"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/model/topology"
)

func init() {
	marked := AllowingLoneVoter(VacantID(2, 0))
	traits["marked"] = func(m *Member) { m.Logged = Voters{Incoming: append(oldVoters(0, 1), marked)} }
	traits["full"] = func(m *Member) { m.Full = true }
	traits["lone"] = func(m *Member) { m.Logged = Voters{Incoming: oldVoters(0)} }
	traits["joined"] = func(m *Member) { m.Logged = Voters{Incoming: append(oldVoters(0, 1), marked), Outgoing: oldVoters(0)} }
}

func TestWhoMayGoAlone(t *testing.T) {
	for description, want := range map[string]bool{
		"marked, absent, absent; away most":               true,
		"marked, marked hung, absent; away most":          true,
		"marked back, absent, absent; away most":          true,
		"lone back, absent, absent; away most":            true,
		"joined back, absent, absent; away most":          true,
		"lone back, empty, absent; away most":             true,
		"marked, absent, empty, absent; away most":        true, // in a move
		"vacant, absent, absent; away most":               false,
		"proven, absent, absent; away most":               false,
		"marked, absent, absent; isolated most":           false,
		"marked, absent, absent; away":                    false,
		"marked, absent, absent; away most founded":       false,
		"marked rebooted, absent, absent; away most":      false,
		"marked trusted, absent, absent; away most":       false,
		"marked back promised, absent, absent; away most": false,
		"absent, lone, absent; away most":                 false,
		"absent, joined, absent; away most":               false,
		"absent, absent, marked; away most":               false,
		"marked, absent, proven; away most":               false, // the two can take writes
		"marked, marked back, absent; away most":          false,
		"marked slow, absent, absent; away most":          true,
		"marked full, absent, absent; away most":          false,
		"marked hung, marked hung, absent; away most":     false,
	} {
		poll := pollOf(description)
		if strings.Count(description, ",") == 3 {
			poll.Members[2].Machine, poll.Members[3].Machine = 3, 2
		}
		decision := Decide(poll)
		if decision.Alone != want || (want && (!decision.Unclean || decision.Proposer != 0)) {
			t.Errorf("%s: got %s, alone: %v", description, describe(decision), decision.Alone)
		}
	}
}

func TestAMajorityDoesNotGoOnWithoutAVoterThatMayBeAlone(t *testing.T) {
	expectDecisions(t, [][2]string{
		{"rebooted, vacant back, proven; isolated", "recover by 0 with [0 1 2]"},
		{"rebooted, marked back ahead, proven; isolated", "await regions, trustable"},
		{"empty, marked back ahead, proven; isolated", "await regions"},
		{"off, marked back ahead, proven; isolated", "await regions"},
		{"rebooted, marked back ahead, proven; away", "recover by 1 with [0 1 2], unclean: true"},
		{"absent, lone ahead, proven", "await [0]"},
		{"absent, joined ahead, proven", "await [0]"},
		{"lone back ahead, marked, absent; isolated", "recover by 0 with [0 1]"},
	})
}

func TestALoneVoterIsAQuorumThatAStrikeDoesNotStop(t *testing.T) {
	poll := pollOf("struck, marked, proven; founded")
	poll.Register.Hosts = Hosts{{Machine: 0}}
	if decision := Decide(poll); !decision.MayBeRunning || !slices.Equal(decision.Absent, []topology.NodeID{0}) {
		t.Errorf("got %s", describe(decision))
	}
	poll.Members[0].PoweredOff = true
	if decision := Decide(poll); !decision.MayLose() {
		t.Errorf("with the word, got %s", describe(decision))
	}
}
