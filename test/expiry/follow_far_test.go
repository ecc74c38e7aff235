package expiry

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/known"
	"github.com/quayside/tidemark/internal/model/keytype"
)

func TestAFollowerPagesThroughARefilledStreamWhoseEntriesAreMinutesApart(t *testing.T) {
	followRefilled(t, time.Hour)
}

func TestAFollowerPagesThroughARefilledStreamWhoseEntriesAreDaysApart(t *testing.T) {
	known.Bug(t, "X20", "did not get through")
	followRefilled(t, 30*24*time.Hour)
}

// A real time takes 53 bits of a cursor, and each pause some more.
func followRefilled(t *testing.T, longest time.Duration) {
	const date, followers = 1.8e12, 500
	longestPause := float64(longest.Milliseconds() / tick)
	stuck := 0
	for seed := range uint64(followers) {
		random := rand.New(rand.NewPCG(seed, 7))
		p := newPlay(keytype.RedisStream)
		p.now = date
		add := func(origin int) *deed {
			p.wait(int(math.Pow(longestPause, random.Float64())))
			return p.do(origin, request{verb: put})
		}
		for _, origin := range random.Perm(logs) {
			add(origin)
			p.heal()
		}
		p.expire(random.IntN(logs), 2)
		p.heal()
		p.wait(3)
		var want uint64
		for range 4 {
			origin := []int{us, eu, strong}[random.IntN(3)]
			want |= add(origin).item
			for _, other := range []int{us, eu, strong} {
				p.send(origin, other)
			}
		}
		f := follower{cursor: "0"}
		for range 6 {
			f.read(p, us, 1)
		}
		if f.given != want || p.met[wasToldOnce] > 0 {
			stuck++
		}
	}
	if stuck > 0 {
		t.Errorf("%d followers of %d did not get through", stuck, followers)
	}
}
