package recovery

import (
	"slices"
	"testing"

	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/model/wire"
)

func TestWhatSplicesSayOfAnotherLog(t *testing.T) {
	at := func(term, index uint64) raftlog.Point { return raftlog.Point{Term: term, Index: index} }
	first, second, third := Splice{10, raftlog.Genesis, 0}, Splice{20, at(12, 7), 10}, Splice{30, at(21, 90), 20}
	present := History{UncleanTerms: []uint64{30, 20, 10}, Splices: Splices{first, second, third}}
	earlier := History{UncleanTerms: []uint64{10}, Splices: Splices{first}}
	rival := History{UncleanTerms: []uint64{10}, Splices: Splices{first, {11, at(10, 3), 10}}}
	for name, test := range map[string]struct {
		theirs, own    History
		last           raftlog.Point
		dropped, known bool
	}{
		"the log that was kept":          {present, earlier, at(12, 7), false, true},
		"a deposed leader's longer one":  {present, earlier, at(11, 9), false, true},
		"one entry more":                 {present, earlier, at(12, 8), true, true},
		"later terms than any splice":    {present, earlier, at(40, 2), true, true},
		"a rival's, with earlier terms":  {present, rival, at(11, 5), false, false},
		"from before the first recorded": {History{Splices: Splices{third}}, History{UncleanTerms: []uint64{10}}, at(12, 8), false, false},
		"of the later history":           {earlier, present, at(31, 99), false, false},
	} {
		if dropped, known := test.theirs.Dropped(test.own, test.last); dropped != test.dropped || known != test.known {
			t.Errorf("%s: dropped is %v, and known %v", name, dropped, known)
		}
	}
	var w wire.Writer
	present.Encode(&w)
	if r := wire.NewReader(w.Bytes); !slices.Equal(DecodeHistory(r).Splices, present.Splices) || r.Err() != nil || r.More() {
		t.Error("the splices do not survive encoding")
	}
}
