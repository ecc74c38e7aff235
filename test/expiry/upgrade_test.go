package expiry

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/quayside/tidemark/internal/model/version"
)

func newPlayAt(m *mix, number version.Number) *play {
	p := newPlay(m.kind)
	for origin := range p.copies {
		p.copies[origin].version = number
	}
	return p
}

// Each log begins to use leases at a moment of its own, or when it takes a write from one that has. The earlier rules break
// the promises that are left out here by themselves.
func TestAnUpgradeWithWritesInFlightLosesNothing(t *testing.T) {
	kept := []string{converges, staysRemoved, noLoss, likeRedis, reclaims, totalsAgree}
	found := newVerdicts()
	for seed := *firstSeed; seed < *firstSeed+*seeds/2; seed++ {
		m := newMix(seed)
		p := newPlayAt(m, version.Fourth)
		p.upgrading = true
		m.play(p, func() {
			if origin := m.IntN(12 * logs); origin < logs {
				p.copies[origin].version = version.Leases
				fmt.Fprintf(&p.story, "   leases begin in log %d\n", origin)
			}
		})
		for origin := range p.copies {
			p.copies[origin].version = version.Leases
		}
		p.end()
		leased := slices.ContainsFunc(p.requests, func(d *deed) bool { return d.leased })
		if leased {
			maps.DeleteFunc(p.broken, func(promise, _ string) bool { return !slices.Contains(kept, promise) })
			p.met["a key came to go by leases"]++
			found.add(seed, p)
		}
	}
	found.report(t, "a key came to go by leases")
}

// A deadline that a log of version 5 has found come stands, whatever had replaced it. So that version breaks the promises
// that are left out here by itself. Whatever it shows of a key, the next version goes on showing.
func TestAnUpgradeFromTheFifthVersionConvergesAndTakesNothing(t *testing.T) {
	kept := []string{converges, staysRemoved, noLoss, likeRedis, reclaims, totalsAgree, collectsUnseen, punctual}
	found := newVerdicts()
	for seed := *firstSeed; seed < *firstSeed+*seeds/2; seed++ {
		m := newMix(seed)
		p := newPlayAt(m, version.Fifth)
		p.upgrading = true
		m.play(p, func() {
			if origin := m.IntN(8 * logs); origin < logs {
				p.copies[origin].version = version.Sixth
				fmt.Fprintf(&p.story, "   rulings begin in log %d\n", origin)
			}
		})
		p.end()
		maps.DeleteFunc(p.broken, func(promise, _ string) bool { return !slices.Contains(kept, promise) })
		if slices.ContainsFunc(p.requests, func(d *deed) bool { return d.ruled && d.leased }) {
			p.met["a key with leases met both versions"]++
		}
		found.add(seed, p)
	}
	found.report(t, "a key with leases met both versions")
}

func TestAKeyThatNeverHasADeadlineIsWrittenAsBeforeLeases(t *testing.T) {
	for seed := range uint64(200) {
		var writes [2][]byte
		later := []version.Number{version.Leases, version.Newest}[seed/100]
		for index, number := range []version.Number{version.Fourth, later} {
			m := newMix(seed)
			m.endless = true
			if later >= version.Sixth { // where a PERSIST is a choice, whatever it finds
				m.verbs = slices.DeleteFunc(m.verbs, func(v verb) bool { return v == expire })
			}
			p := newPlayAt(m, number)
			m.play(p, func() {})
			p.end()
			for _, d := range p.all {
				writes[index] = append(writes[index], bytes.Join(d.writes, nil)...)
			}
		}
		const carrying = 0xc0 // from version.Sixth, a tally's kind says that it has 128 bits
		alike := func(a, b byte) bool { return a == b || (later >= version.Sixth && a <= strong && b == a|carrying) }
		if !slices.EqualFunc(writes[0], writes[1], alike) {
			t.Fatalf("seed %d: the two versions wrote\n%q and\n%q", seed, writes[0], writes[1])
		}
	}
}
