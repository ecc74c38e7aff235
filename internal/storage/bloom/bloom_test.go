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

// A region that makes 4,500 writes a second to one shard has this many ids in a window.
func TestAGrowingFilterStaysSureOfMillions(t *testing.T) {
	const count, asked = 5_400_000, 500_000
	for _, expected := range []int{0, count} {
		filter := bloom.Growing(expected)
		random, hashes := rand.NewPCG(1, 2), make([]uint64, 100)
		for range count / len(hashes) {
			for index := range hashes {
				hashes[index] = random.Uint64()
			}
			filter.AddAll(hashes)
		}
		added, wrong := rand.NewPCG(1, 2), 0
		for range asked {
			if !filter.MayHold(added.Uint64()) {
				t.Fatal("a hash that was added is denied")
			}
			if filter.MayHold(random.Uint64()) {
				wrong++
			}
		}
		if t.Log(wrong, "wrong claims"); wrong > asked/2000 {
			t.Errorf("%d of %d other hashes are claimed", wrong, asked)
		}
	}
}
