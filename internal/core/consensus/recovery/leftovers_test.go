package recovery

import (
	"slices"
	"testing"

	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/model/topology"
)

func copyAt(term, index uint64, uncleanTerms ...uint64) Copy {
	return Copy{Last: raftlog.Point{Term: term, Index: index}, History: History{UncleanTerms: uncleanTerms}}
}

func TestALeftoverIsRankedWithTheMembers(t *testing.T) {
	own := copyAt(20, 100, 10, 5)
	decision := Decision{
		Action: Recover, Doubt: Doubt{Needed: 2},
		Participants: []*Member{{Present: true, Answer: Answer{Last: own.Last, History: own.History}}},
	}
	heard := func(c Copy) Outsider { return Outsider{Answered: true, Running: true, Copy: c} }
	for name, example := range map[string]struct {
		outsiders []Outsider // numbered from 1
		want      Action
		named     []topology.NodeID
	}{
		"nothing":             {[]Outsider{heard(Copy{Last: raftlog.Genesis})}, Recover, nil},
		"an older copy":       {[]Outsider{heard(copyAt(7, 500, 5))}, Recover, nil},
		"the best of two":     {[]Outsider{heard(copyAt(20, 101, 10)), heard(copyAt(20, 102, 10))}, TakeLeftover, []topology.NodeID{2}},
		"an unrelated lesser": {[]Outsider{heard(copyAt(9, 1, 8))}, AwaitEmptying, []topology.NodeID{1}},
		"an unrelated better": {[]Outsider{heard(copyAt(40, 1, 30))}, AwaitEmptying, []topology.NodeID{0}},
		"one in use":          {[]Outsider{heard(Copy{InUse: true})}, AwaitMachines, []topology.NodeID{1}},
		"one yet to answer":   {[]Outsider{{Running: true}}, AwaitMachines, []topology.NodeID{1}},
		"the best has gone":   {[]Outsider{{Answered: true, Copy: copyAt(20, 101, 10)}}, AwaitMachines, []topology.NodeID{1}},
		"a lesser has gone":   {[]Outsider{{Answered: true, Copy: copyAt(20, 99, 10)}}, Recover, nil},
		"a silent minority":   {[]Outsider{{}, {Dead: true}, {Struck: true}}, Recover, nil},
		"a silent quorum":     {[]Outsider{{}, {}}, AwaitMachines, []topology.NodeID{1, 2}},
	} {
		for index := range example.outsiders {
			example.outsiders[index].Machine = topology.NodeID(index + 1)
		}
		got := decision.Among(example.outsiders, Place{Slots: 3})
		named := slices.Concat(got.Absent, got.Unrelated)
		if got.Action == TakeLeftover {
			named = append(named, got.Proposer)
		}
		if got.Action != example.want || !slices.Equal(named, example.named) {
			t.Errorf("%s: got action %d for %v; want %d for %v", name, got.Action, named, example.want, example.named)
		}
	}
}

func TestASilentOutsiderIsPassedOverOnlyIfTheLogsBearTheMapOut(t *testing.T) {
	const outsider = 3
	logged := func(machine topology.NodeID, voters Voters) *Member {
		return &Member{Machine: machine, Present: true, Answer: Answer{Last: raftlog.Point{Term: 20, Index: 100}, Logged: voters, Strikes: Strikes{outsider}}}
	}
	empty := func(machine topology.NodeID) *Member {
		return &Member{Machine: machine, Present: true, Answer: Answer{Last: raftlog.Genesis, Strikes: Strikes{outsider}}}
	}
	for name, example := range map[string]struct {
		participants  []*Member
		moved, struck bool
		want          Action
	}{
		"two logs do without it":      {[]*Member{logged(0, full), logged(1, full), empty(2)}, true, false, Recover},
		"the best gives it a vote":    {[]*Member{logged(0, moving), logged(1, full), empty(2)}, false, false, AwaitMachines},
		"only one does without it":    {[]*Member{logged(0, full), empty(1), empty(2)}, true, false, AwaitMachines},
		"a lesser gives it a vote":    {[]*Member{logged(0, full), logged(1, moving), empty(2)}, true, false, AwaitMachines},
		"the group has never moved":   {[]*Member{empty(0), empty(1), empty(2)}, false, false, Recover},
		"an operator has given it up": {[]*Member{logged(0, moving), empty(1), empty(2)}, true, true, Recover},
	} {
		decision := Decision{Action: Recover, Doubt: Doubt{Needed: 2}, Participants: example.participants}
		if got := decision.Among([]Outsider{{Machine: outsider, Dead: true, Struck: example.struck}}, Place{Slots: 3, Moved: example.moved}); got.Action != example.want {
			t.Errorf("%s: got action %d; want %d", name, got.Action, example.want)
		}
	}
}

func TestASilentOutsiderIsAwaitedIfItMayHaveServedSinceTheMap(t *testing.T) {
	const outsider = 3
	var participants []*Member
	for machine := range topology.NodeID(3) {
		participants = append(participants, &Member{Machine: machine, Present: true, Answer: Answer{
			Disk: Unproven, Last: raftlog.Point{Term: 20, Index: 100}, Logged: full, Strikes: Strikes{outsider},
		}})
	}
	regional, strong := Place{Slots: 3, Moved: true}, Place{Slots: 3, Moved: true, Strong: true}
	for name, example := range map[string]struct {
		outsider   Outsider
		place      Place
		registered bool
		want       Action
	}{
		"removed from a strong log":       {Outsider{Removed: true}, strong, false, AwaitMachines},
		"dead beside a strong log":        {Outsider{Dead: true}, strong, false, AwaitMachines},
		"drained from a strong log":       {Outsider{}, strong, false, AwaitMachines},
		"it answers":                      {Outsider{Removed: true, Answered: true}, strong, false, Recover},
		"it is struck":                    {Outsider{Removed: true, Struck: true}, strong, false, Recover},
		"the map shows no move":           {Outsider{}, Place{Slots: 3, Strong: true}, false, AwaitMachines},
		"the register has seen it leave":  {Outsider{Removed: true}, regional, false, Recover},
		"the register says that it votes": {Outsider{Removed: true}, regional, true, AwaitMachines},
	} {
		decision := Decision{Action: Recover, Doubt: Doubt{Needed: 2}, Participants: participants}
		if example.registered {
			decision.Register.Hosts = Hosts{{Machine: outsider}}
		}
		example.outsider.Machine = outsider
		if got := decision.Among([]Outsider{example.outsider}, example.place); got.Action != example.want {
			t.Errorf("%s: got action %d; want %d", name, got.Action, example.want)
		}
	}
}

func TestOnlyALeaderThatHasItAllLetsACopyBeErased(t *testing.T) {
	const leaver = 3
	leftover := copyAt(20, 100, 10, 5)
	leader := func(c Copy, voters Voters) Answer {
		return Answer{Leads: true, Applied: c.Last, History: c.History, Running: voters, Logged: voters}
	}
	follower := leader(leftover, full)
	follower.Leads = false
	for name, example := range map[string]struct {
		answer Answer
		want   Disposal
	}{
		"its own leader":            {leader(leftover, full), Erase},
		"a follower":                {follower, Keep},
		"one that needs its vote":   {leader(leftover, moving), Keep},
		"one that has applied less": {leader(copyAt(20, 99, 10, 5), full), Keep},
		"one of an older founding":  {leader(copyAt(7, 500, 5), full), Keep},
		"one of a later founding":   {leader(copyAt(40, 1, 30, 10), full), SetAside},
		"one of an unrelated one":   {leader(copyAt(9, 1, 8), full), SetAside},
	} {
		if got := example.answer.DisposalOf(leaver, leftover); got != example.want {
			t.Errorf("%s: got %d; want %d", name, got, example.want)
		}
	}
}
