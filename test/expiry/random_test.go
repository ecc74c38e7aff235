package expiry

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quayside/tidemark/internal/model/keytype"
)

var (
	seeds     = flag.Uint64("seeds", 1200, "how many random histories to play")
	firstSeed = flag.Uint64("first", 0, "the seed of the first")
)

var verbsOf = map[keytype.Type][]verb{
	keytype.Value:       {get, set, setNew, setKeep, add, del, expire},
	keytype.Hash:        {get, put, add, remove, del, expire},
	keytype.SortedSet:   {get, put, add, remove, del, expire},
	keytype.Set:         {get, put, remove, del, expire},
	keytype.RedisStream: {get, put, remove, del, expire},
}

// mix is what a seed decides before its history begins.
type mix struct {
	*rand.Rand
	kind keytype.Type
	// verbs has each as often as it is likely.
	verbs []verb
	// These are the chances of a delivery, of a heal or a collection, and of a change to the links that work.
	chatty, tidy, recut float64
	longestLifetime     int
	writers             int
	// endless means that no command gives a deadline.
	endless bool
}

func newMix(seed uint64) *mix {
	m := &mix{Rand: rand.New(rand.NewPCG(seed, 1))}
	kinds := []keytype.Type{keytype.Value, keytype.Value, keytype.Hash, keytype.Hash, keytype.SortedSet, keytype.Set, keytype.RedisStream}
	m.kind = kinds[m.IntN(len(kinds))]
	for _, v := range verbsOf[m.kind] {
		weight := m.IntN(4) * m.IntN(3)
		if v == get || v == put || v == add || v == expire {
			weight += 1 + m.IntN(4)
		}
		m.verbs = append(m.verbs, slices.Repeat([]verb{v}, weight)...)
	}
	m.chatty = m.Float64() * 0.8
	m.tidy = m.Float64() * 0.5
	m.recut = m.Float64() * 0.4
	m.longestLifetime = 2 + m.IntN(16)
	m.writers = 2 + m.IntN(3)
	return m
}

// play plays the history, and calls between before each request.
func (m *mix) play(p *play, between func()) {
	const mostItems = 50 // which a score holds exactly
	var cut uint32
	for steps := 5 + m.IntN(36); steps > 0 && p.items < mostItems; steps-- {
		between()
		if m.Float64() < m.recut {
			cut = m.Uint32() & (m.Uint32() | m.Uint32()) * uint32(m.IntN(2))
		}
		for m.Float64() < m.chatty {
			from, to := m.IntN(logs), m.IntN(logs)
			if cut>>(from*logs+to)&1 == 0 {
				p.deliver(from, to, m.IntN(3*len(p.all)+1), m.IntN(4) == 0, m.IntN(4) == 0)
			}
		}
		if cut == 0 && m.Float64() < m.tidy {
			p.heal()
		}
		if m.Float64() < m.tidy {
			p.collect(m.IntN(logs))
		}
		if m.IntN(8) == 0 {
			p.wait(m.IntN(m.longestLifetime))
		}
		origin := logs - 1 - m.IntN(m.writers)
		d := p.do(origin, m.request(p))
		if d.makes && !m.endless && m.IntN(2) == 0 { // as a rate limiter does
			p.do(origin, request{verb: expire, until: p.in(1 + m.IntN(m.longestLifetime))})
		}
	}
}

func (m *mix) request(p *play) request {
	r := request{verb: m.verbs[m.IntN(len(m.verbs))], until: never}
	if (r.verb == expire && m.IntN(5) > 0) || ((r.verb == set || r.verb == setNew) && m.IntN(3) > 0) {
		r.until = p.in(1 + m.IntN(m.longestLifetime))
	}
	if m.endless {
		r.until = never
	}
	if m.kind == keytype.Value {
		return r
	}
	r.name = fmt.Sprint("f", m.IntN(3))
	if r.verb == remove {
		added := slices.DeleteFunc(slices.Clone(p.requests), func(d *deed) bool { return !d.adds })
		if len(added) == 0 {
			return request{}
		}
		r.name = added[m.IntN(len(added))].name
	}
	return r
}

// verdicts gathers what the judge found in many histories.
type verdicts struct {
	counts, met map[string]int
	shortest    map[string]string
}

func newVerdicts() *verdicts {
	return &verdicts{counts: map[string]int{}, met: map[string]int{}, shortest: map[string]string{}}
}

func (v *verdicts) add(seed uint64, p *play) {
	for promise, story := range p.broken {
		v.counts[promise]++
		if v.shortest[promise] == "" || len(story) < len(v.shortest[promise]) {
			v.shortest[promise] = fmt.Sprint("seed ", seed, "\n", story)
		}
	}
	for name, count := range p.met {
		v.met[name] += count
	}
}

func (v *verdicts) report(t *testing.T, mustMeet ...string) {
	for promise, story := range v.shortest {
		t.Errorf("in %d histories it is not so that %s:\n%s", v.counts[promise], promise, story)
	}
	for _, name := range mustMeet {
		if v.met[name] == 0 {
			t.Errorf("in no history was it so that %s", name)
		}
	}
	t.Log(v.met)
}

func TestRandomHistoriesKeepEveryPromise(t *testing.T) {
	found := newVerdicts()
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		m := newMix(seed)
		p := newPlay(m.kind)
		m.play(p, func() {})
		p.end()
		found.add(seed, p)
	}
	found.report(t, "a write was found expired", "an expired write returned", "a disposal ended")
}

func TestNoAnswerDependsOnWhetherTombstonesHaveBeenDropped(t *testing.T) {
	found := newVerdicts()
	for seed := *firstSeed; seed < *firstSeed+*seeds/2; seed++ {
		var plays [2]*play
		for index := range plays {
			m := newMix(seed)
			m.tidy = 0.7
			p := newPlay(m.kind)
			for origin := range p.copies {
				p.copies[origin].keepsTombstones = index == 1
			}
			m.play(p, func() {})
			p.agree()
			plays[index] = p
		}
		alike := slices.EqualFunc(plays[0].requests, plays[1].requests, func(a, b *deed) bool { return a.before == b.before })
		if !alike {
			fmt.Fprintf(&plays[0].story, "But with every tombstone kept:\n%s", &plays[1].story)
		}
		plays[0].expect(collectsUnseen, alike)
		if plays[0].copies[us].horizon != 0 {
			plays[0].met["a tombstone was dropped"]++
		}
		found.add(seed, plays[0])
	}
	found.report(t, "a tombstone was dropped")
}
