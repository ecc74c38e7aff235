package bloom_test

import (
	"math/rand/v2"
	"testing"

	"github.com/quayside/tidemark/internal/storage/bloom"
)

// Each wrong claim is a read of the disk for which a whole node waits.
func TestAFilterHoldsAllThatWasAddedAndLittleElse(t *testing.T) {
	const count = 500_000
	var filter bloom.Filter
	for random, added := rand.NewPCG(1, 2), 0; added < count; added++ {
		filter.Add(random.Uint64())
	}
	added, others, wrong := rand.NewPCG(1, 2), rand.NewPCG(3, 4), 0
	for range count {
		if !filter.MayHold(added.Uint64()) {
			t.Fatal("a hash that was added is denied")
		}
		if filter.MayHold(others.Uint64()) {
			wrong++
		}
	}
	if t.Log(wrong, "wrong claims"); wrong > count/5000 {
		t.Errorf("%d of %d other hashes are claimed", wrong, count)
	}
}
