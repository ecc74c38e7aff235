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

func TestAKeyThatNeverHasADeadlineIsWrittenAsBeforeLeases(t *testing.T) {
	for seed := range uint64(100) {
		var writes [2][]byte
		for index, number := range []version.Number{version.Fourth, version.Leases} {
			m := newMix(seed)
			m.endless = true
			p := newPlayAt(m, number)
			m.play(p, func() {})
			p.end()
			for _, d := range p.all {
				writes[index] = append(writes[index], bytes.Join(d.writes, nil)...)
			}
		}
		if !bytes.Equal(writes[0], writes[1]) {
			t.Fatalf("seed %d: the two versions wrote\n%q and\n%q", seed, writes[0], writes[1])
		}
	}
}
