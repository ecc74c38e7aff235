package consensus

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/core/raftlog"
)

func TestAnArbiterNeverBothExcusesAndGrants(t *testing.T) {
	type seat struct {
		since  raftlog.Point
		member uint64
	}
	var grants, lateExcusals int
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		var d docket
		excused, granted := map[seat]bool{}, map[seat]bool{}
		for range 20 {
			set := recovery.InSync{Since: raftlog.Point{Term: 1 + random.Uint64N(2), Index: 1 + random.Uint64N(2)}, Members: []uint64{1, 2, 3}}
			asked := seat{set.Since, 1 + random.Uint64N(3)}
			claims := random.IntN(4) == 0
			r := d.rule(petition{set: set, members: []uint64{asked.member}, claims: claims})
			for _, member := range r.excused {
				excused[seat{r.since, member}] = true
			}
			for _, member := range r.granted {
				granted[seat{r.since, member}] = true
			}
			if excused[asked] && granted[asked] {
				t.Fatalf("seed %d: %+v is both excused and granted", seed, asked)
			}
			if !claims && len(granted) == 0 && !slices.Contains(r.excused, asked.member) {
				t.Fatalf("seed %d: %+v is not excused, though nothing was granted", seed, asked)
			}
			if r.since != d.latest.since {
				lateExcusals += len(r.excused)
			}
		}
		grants += len(granted)
	}
	if grants == 0 || lateExcusals == 0 {
		t.Fatalf("%d grants, and %d excusals from earlier sets", grants, lateExcusals)
	}
}

func TestArbitersAreInTwoRacksAndSeldomChange(t *testing.T) {
	a, b, c, d := recovery.Arbiter{Machine: 1}, recovery.Arbiter{Machine: 2}, recovery.Arbiter{Machine: 3}, recovery.Arbiter{Machine: 4}
	for name, test := range map[string]struct {
		running       []candidate
		present, want []recovery.Arbiter
	}{
		"too few":           {[]candidate{{a, ""}}, []recovery.Arbiter{a, b}, nil},
		"no racks":          {[]candidate{{a, ""}, {b, ""}, {c, ""}}, nil, []recovery.Arbiter{a, b}},
		"racks":             {[]candidate{{a, "x"}, {b, "x"}, {c, "y"}}, nil, []recovery.Arbiter{a, c}},
		"both still run":    {[]candidate{{a, "x"}, {b, "y"}, {c, "x"}, {d, "y"}}, []recovery.Arbiter{d, c}, []recovery.Arbiter{d, c}},
		"one has gone":      {[]candidate{{a, "x"}, {b, "y"}, {c, "x"}}, []recovery.Arbiter{d, c}, []recovery.Arbiter{c, b}},
		"a rack comes back": {[]candidate{{a, "x"}, {b, "y"}, {c, "x"}}, []recovery.Arbiter{a, c}, []recovery.Arbiter{a, b}},
	} {
		if got := chooseArbiters(test.running, test.present); !slices.Equal(got, test.want) {
			t.Errorf("%s: got %v; want %v", name, got, test.want)
		}
	}
}
