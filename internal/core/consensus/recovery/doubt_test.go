package recovery

import (
	"slices"
	"testing"

	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/wire"
)

func doubtOf(needed int, unproven ...topology.NodeID) Doubt {
	return Doubt{Needed: needed, Unproven: unproven}
}

func (d Doubt) equals(other Doubt) bool {
	return d.Needed == other.Needed && slices.Equal(d.Unproven, other.Unproven)
}

func TestWhatAnOperatorsWordLeavesOfADoubt(t *testing.T) {
	for name, test := range map[string]struct {
		doubt     Doubt
		trustable bool
		left      Doubt // by the word for machine 1
	}{
		"there is none":               {Doubt{}, false, Doubt{}},
		"one more disk is needed":     {doubtOf(1, 1, 2), true, Doubt{}},
		"two more are":                {doubtOf(2, 0, 1, 2), true, doubtOf(1, 0, 2)},
		"just enough can be trusted":  {doubtOf(2, 1, 2), true, doubtOf(1, 2)},
		"too few can":                 {doubtOf(2, 1), false, doubtOf(2, 1)},
		"none can":                    {doubtOf(1), false, doubtOf(1)},
		"the machine is not in doubt": {doubtOf(1, 0, 2), true, doubtOf(1, 0, 2)},
	} {
		before := doubtOf(test.doubt.Needed, slices.Clone(test.doubt.Unproven)...)
		left := test.doubt.Trusting(1)
		if !left.equals(test.left) || test.doubt.Trustable() != test.trustable {
			t.Errorf("%s: %+v is left, and Trustable is %v", name, left, test.doubt.Trustable())
		}
		if test.doubt.Awaits(1) == left.equals(before) {
			t.Errorf("%s: Awaits is %v", name, test.doubt.Awaits(1))
		}
		if again := left.Trusting(1); !again.equals(left) || !test.doubt.equals(before) {
			t.Errorf("%s: the same word again leaves %+v, and the original is now %+v", name, again, test.doubt)
		}
		var w wire.Writer
		test.doubt.Encode(&w)
		if decoded := DecodeDoubt(wire.NewReader(w.Bytes)); !decoded.equals(test.doubt) {
			t.Errorf("%s: it is decoded as %+v", name, decoded)
		}
	}
}

// endsWith reports whether the word for a set of machines, one bit for each, ends the doubt.
func (d Doubt) endsWith(machines int) bool {
	for _, machine := range machinesIn(machines) {
		d = d.Trusting(machine)
	}
	return d.None()
}

func machinesIn(set int) (machines []topology.NodeID) {
	for machine := range topology.NodeID(4) {
		if set>>machine&1 == 1 {
			machines = append(machines, machine)
		}
	}
	return machines
}

func TestTwoDoubtsEndOnlyWhenBothWould(t *testing.T) {
	const sets = 1 << 4
	doubts := []Doubt{{}}
	for index := range 3 * sets {
		doubts = append(doubts, doubtOf(1+index/sets, machinesIn(index%sets)...))
	}
	for _, one := range doubts {
		if !one.And(Doubt{}).equals(one) || !(Doubt{}).And(one).equals(one) || !one.And(one).equals(one) {
			t.Errorf("%+v is changed by itself, or by no doubt", one)
		}
		for _, other := range doubts {
			for word := range sets {
				if one.And(other).endsWith(word) && !(one.endsWith(word) && other.endsWith(word)) {
					t.Fatalf("%+v and %+v end with the word for %v", one, other, machinesIn(word))
				}
			}
		}
	}
}
