package backup

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/ops/backup/archive"
)

// clocksAt has one clock that is right, and two that are wrong by up to some hours.
func clocksAt(random *rand.Rand, now time.Time, mostHours int) clocks {
	var read [3]hlc.Timestamp
	for index := range read {
		read[index] = hlc.At(now.Add(time.Duration(random.IntN(2*mostHours+1)-mostHours) * time.Hour))
	}
	read[random.IntN(len(read))] = hlc.At(now)
	return clocks{cluster: read[0], walls: read[1], before: read[2], after: read[2]}
}

func TestNoRestoredLifetimeIsShortIfOneClockIsRightAtEachEnd(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 10_000 {
		const lifetime = 24 * time.Hour
		mostHours, age := random.IntN(3), time.Duration(random.IntN(300))*time.Minute
		taken := time.Unix(1_800_000_000, 0)
		source, target := clocksAt(random, taken, mostHours), clocksAt(random, taken.Add(age), mostHours)

		date := source.cluster.Add(lifetime + source.outward())
		manifest := archive.Manifest{Began: time.UnixMicro(int64(source.cluster.Add(source.outward())))}
		manifest.Cut[0] = source.cluster.Add(-time.Duration(random.IntN(100)) * time.Minute)
		left := date.Add(target.inward(manifest)).Sub(max(target.cluster, manifest.Cut[0])) // the time follows the cut
		if left < lifetime-age || mostHours == 0 && left != lifetime-age {
			t.Fatalf("from %+v to %+v, %v are left of %v", source, target, left, lifetime-age)
		}
	}
}
