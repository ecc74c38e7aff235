package recovery

import (
	"testing"

	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/model/topology"
)

func TestALeftoverIsSetAsideAfterAnUncleanRecoveryOnlyIfThatMayLackSomeOfIt(t *testing.T) {
	const leaver, first, second = topology.NodeID(3), 1 << generationShift, 2 << generationShift
	founding, kept := Splice{Term: first, Kept: raftlog.Genesis}, raftlog.Point{Term: first + 1, Index: 50}
	before := History{UncleanTerms: []uint64{first}, Splices: Splices{founding}}
	for name, test := range map[string]struct {
		leftover Copy
		struck   []topology.NodeID
		want     Disposal
	}{
		"all of it was kept":    {Copy{Last: kept, History: before}, nil, Erase},
		"it goes further":       {Copy{Last: raftlog.Point{Term: kept.Term, Index: 51}, History: before}, nil, SetAside},
		"its machine is struck": {Copy{Last: kept, History: before}, []topology.NodeID{leaver}, SetAside},
		"it cannot be read":     {Copy{Last: raftlog.Genesis}, nil, SetAside},
	} {
		leader := Answer{Leads: true, Applied: raftlog.Point{Term: second + 1, Index: 60}, History: History{
			UncleanTerms: []uint64{second, first}, Splices: Splices{founding, {second, kept, first}}, Struck: test.struck,
		}}
		if got := leader.DisposalOf(leaver, test.leftover); got != test.want {
			t.Errorf("%s: the disposal is %d; want %d", name, got, test.want)
		}
	}
}
