package ties

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
)

// plainTie is a tie in a model that keeps a flag on each, and searches them all.
type plainTie struct {
	made  hlc.Timestamp
	keys  []string
	shown bool
	// shownIn is the past of the first group that showed it.
	shownIn hlc.Vector
}

// joined returns the keys that unshown ties join to one, and those ties.
func joined(model []*plainTie, key string) (keys map[string]bool, passed []*plainTie) {
	keys = map[string]bool{key: true}
	for before := -1; len(passed) > before; {
		before = len(passed)
		for _, each := range model {
			if !each.shown && !slices.Contains(passed, each) && slices.ContainsFunc(each.keys, func(key string) bool { return keys[key] }) {
				passed = append(passed, each)
				for _, key := range each.keys {
					keys[key] = true
				}
			}
		}
	}
	return keys, passed
}

func encoded(g *Graph) []byte {
	var w wire.Writer
	g.Encode(&w)
	return w.Bytes
}

// Groups are noted as shown some steps after they were found, as they are once a bundle has been committed.
func TestAGraphGivesTheGroupsThatASearchOfAllTiesDoes(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 1))
		var g Graph
		var model []*plainTie
		var pending []func()
		sizes := map[string]int{}
		for now := hlc.Timestamp(1); now < 200; now++ {
			key := fmt.Sprint(random.IntN(12))
			switch roll := random.IntN(20); {
			case roll < 8:
				added := &plainTie{made: now}
				var members []Member
				for _, number := range random.Perm(12)[:2+random.IntN(2)] {
					name := fmt.Sprint(number)
					sizes[name] = random.IntN(1000)
					added.keys, members = append(added.keys, name), append(members, Member{[]byte(name), sizes[name]})
				}
				g.Tie(now, members)
				model = append(model, added)
			case roll < 13:
				want, passed := joined(model, key)
				if g.Binds([]byte(key)) != (len(passed) > 0) {
					t.Fatalf("seed %d: %s has %d unshown ties, and Binds disagrees", seed, key, len(passed))
				}
				through := hlc.Timestamp(random.IntN(int(now)))
				binds := func(each *plainTie) bool {
					return !each.shown && each.made <= through && slices.Contains(each.keys, key)
				}
				if g.BindsThrough([]byte(key), through) != slices.ContainsFunc(model, binds) {
					t.Fatalf("seed %d: BindsThrough is wrong for %s up to %d", seed, key, through)
				}
				if len(passed) == 0 {
					continue
				}
				group, got := g.GroupOf([]byte(key)), map[string]bool{}
				for name := range group.Names {
					got[string(name)] = true
				}
				if !maps.Equal(got, want) {
					t.Fatalf("seed %d: the group of %s is %v, not %v", seed, key, got, want)
				}
				pending = append(pending, func() {
					past := hlc.Vector{now, hlc.Timestamp(random.IntN(200))}
					group.NoteShown(past)
					for _, each := range passed {
						if !each.shown {
							each.shown, each.shownIn = true, past
						}
					}
				})
			case roll < 17 && len(pending) > 0:
				index := random.IntN(len(pending))
				pending[index]()
				pending = slices.Delete(pending, index, index+1)
			case roll < 19:
				through := now - hlc.Timestamp(random.IntN(int(now)))
				g.End(through, func() bool { return true }, func([]byte) {})
				model = slices.DeleteFunc(model, func(each *plainTie) bool { return each.made <= through })
			default:
				saved := encoded(&g)
				if g, pending = Decode(wire.NewReader(saved)), nil; !bytes.Equal(encoded(&g), saved) {
					t.Fatalf("seed %d: a graph changes when it is saved", seed)
				}
				for _, each := range model {
					each.shown = false
				}
			}
			checkTotals(t, &g, model, sizes)
		}
	}
}

func checkTotals(t *testing.T, g *Graph, model []*plainTie, sizes map[string]int) {
	links, weights, total := 0, map[string]int{}, 0
	var shownThrough hlc.Timestamp
	through, past := g.ShownThrough()
	for index, each := range model {
		links += len(each.keys)
		for _, key := range each.keys {
			weights[key] = Member{[]byte(key), sizes[key]}.weight()
			if each.shown && !each.shownIn.Within(g.ShownIn([]byte(key))) || each.made <= through && !each.shownIn.Within(past) {
				t.Fatalf("a past leaves out the one in which the tie of %d shows", each.made)
			}
		}
		if !slices.ContainsFunc(model[:index+1], func(each *plainTie) bool { return !each.shown }) {
			shownThrough = each.made
		}
	}
	for _, weight := range weights {
		total += weight
	}
	if g.links != links || g.bytes != total || through != shownThrough {
		t.Fatalf("%d links and %d bytes, shown through %d; want %d, %d and %d", g.links, g.bytes, through, links, total, shownThrough)
	}
}

func TestAFullGraphAdmitsNoTieButLetsSingleKeysGrowALittle(t *testing.T) {
	var g Graph
	member := func(name string, mebibytes int) Member { return Member{[]byte(name), mebibytes << 20} }
	g.Tie(1, []Member{member("a", 15), member("b", 0)})
	if !g.Admits([]Member{member("a", 15), member("c", 8)}) || g.Admits([]Member{member("c", 10), member("d", 0)}) {
		t.Error("a tied key counts twice, or another not at all")
	}
	g.Resize(member("b", 20))
	if !g.MayGrow([]byte("a"), 1<<20) || g.MayGrow([]byte("a"), 6<<20) || !g.MayGrow([]byte("untied"), 60<<20) {
		t.Error("growth is not bounded for tied keys alone")
	}
}
