package consensus

import (
	"math/rand/v2"
	"testing"
)

// Two followers each await a few proposals at a time. Any frame that they have ever sent may come, again and again.
func TestALeaderTakesEachProposalOnceAndRemembersFew(t *testing.T) {
	const awaited = 8
	random := rand.New(rand.NewPCG(1, 1))
	var l leading
	var frames []proposal
	var last [2]uint64
	taken := map[[2]uint64]bool{}
	for range 20_000 {
		id := random.Uint64N(2)
		last[id] += random.Uint64N(2)
		frames = append(frames, proposal{id: id, oldest: 1 + last[id], serial: 1 + last[id] + random.Uint64N(awaited)})
		p := frames[max(0, len(frames)-1-random.IntN(1<<random.IntN(8)))]
		name, isNew := [2]uint64{p.id, p.serial}, l.isNew(p)
		if isNew && taken[name] || !isNew && !taken[name] && p.serial > last[p.id] {
			t.Fatalf("whether %+v is new: %v", p, isNew)
		}
		taken[name] = taken[name] || isNew
		if held := len(l.serials[p.id].taken); held > awaited {
			t.Fatalf("%d numbers are remembered", held)
		}
	}
}
