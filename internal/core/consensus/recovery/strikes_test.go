package recovery

import (
	"slices"
	"testing"

	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/model/topology"
)

func TestAStrikeHoldsWhileEachQuorumHasAWitness(t *testing.T) {
	const four = "proven, proven, proven, proven"
	for members, awaited := range map[string][]topology.NodeID{
		"proven, rebooted told, struck":                       nil,
		"rebooted told, empty told, struck":                   nil,
		"trusted, empty told, struck":                         nil,
		"proven, rebooted, struck":                            {2},
		"proven told, empty, off":                             {2},
		"rebooted, empty told, struck":                        {2},
		four + ", empty told, empty, struck, struck, struck":  nil,
		four + ", empty, empty, struck, struck, struck":       {6, 7, 8},
		four + ", empty, struck, struck, struck, struck":      {5, 6, 7, 8},
		four + ", empty told, struck, struck, struck, struck": nil,
	} {
		poll := pollOf(members)
		poll.allTold = false
		got := Explain(poll)
		if (got.Action == Recover) != (awaited == nil) || !slices.Equal(got.Absent, awaited) || got.MayBeRunning {
			t.Errorf("%s: got %q, want it to await %v", members, describe(got), awaited)
		}
	}
}

func TestAStrikeNeedsWitnessesInTheRostersOfOtherMapsToo(t *testing.T) {
	const struck, registered, stranger = 3, 4, 5
	empty := func(machine topology.NodeID, strikes ...topology.NodeID) Outsider {
		return Outsider{Machine: machine, Answered: true, Running: true, Copy: Copy{Last: raftlog.Genesis, Strikes: strikes}}
	}
	for name, example := range map[string]struct {
		members string
		other   Outsider
		awaited []topology.NodeID
	}{
		"all were told":              {"rebooted told, rebooted told, proven", empty(registered, struck), nil},
		"a member was not":           {"rebooted told, rebooted, proven", empty(registered, struck), []topology.NodeID{struck}},
		"its partner was not":        {"rebooted told, rebooted told, proven", empty(registered), []topology.NodeID{struck}},
		"one with no vote was not":   {"rebooted told, rebooted told, proven", empty(stranger), nil},
		"a member's partner was not": {"rebooted told, rebooted told, struck", empty(registered, struck), []topology.NodeID{2}},
	} {
		decision := Decide(pollOf(example.members))
		decision.Register.Hosts = Hosts{{Machine: struck}, {Machine: registered}}
		got := decision.Among([]Outsider{{Machine: struck, Struck: true}, example.other}, Place{Slots: 3})
		if (got.Action == Recover) != (example.awaited == nil) || !slices.Equal(got.Absent, example.awaited) {
			t.Errorf("%s: got %q, want it to await %v", name, describe(got), example.awaited)
		}
	}
}
