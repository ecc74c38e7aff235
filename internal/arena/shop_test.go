package arena

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"testing"
)

// stubs keeps the start of a collection, as a table does.
type stubs struct{}

const (
	stubBytes = 60
	// The kinds of key are owners.
	listings, counts, carts, threads, holds Owner = 1, 2, 3, 4, 5
)

func (stubs) Gone(Owner) bool { return false }

func (stubs) Evict(owner Owner, _, content []byte) int {
	if (owner == carts || owner == threads) && len(content) > stubBytes {
		return stubBytes
	}
	return 0
}

// BenchmarkShop counts what one node of nine would fetch from its disk in twenty minutes of
// a shop's peak, at a twentieth of the scale. Threads grow, and holds pile up.
func BenchmarkShop(b *testing.B) {
	for name, budget := range map[string]int{"default": 52 << 20, "smaller": 44 << 20, "smallest": 36 << 20} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				const requests = 24_000_000
				b.ReportMetric(float64(shopMisses(budget, requests))*1e6/requests, "misses/Mrequest")
			}
		})
	}
}

func shopMisses(budget, requests int) (misses int) {
	const keys, localUsers, nodeShare = 10_000, 4_500, 0.15
	cache := New(budget, stubs{}, func(size int) []byte { return make([]byte, size) })
	random, content, buffer := rand.New(rand.NewPCG(1, 1)), make([]byte, 32<<10), make([]byte, 32<<10)
	sizes := map[[2]int]int{}
	// use reads a key, or else writes it and makes it grow. Only a thread's write can do with a stub.
	use := func(owner Owner, number, first, growth int, get func(Owner, []byte, []byte) ([]byte, bool)) {
		key := binary.BigEndian.AppendUint64(nil, uint64(number))
		size, exists := sizes[[2]int{int(owner), number}]
		cached, found := get(owner, key, buffer[:0])
		keep := max(size, first) + growth
		if sizes[[2]int{int(owner), number}] = keep; found && owner == threads && growth > 0 {
			keep = len(cached) + growth
		} else if exists && len(cached) < size {
			misses++
		}
		if keep != len(cached) {
			cache.Put(owner, key, content[:min(keep, len(content))])
		}
		cache.Trim()
	}
	popular := func() int { return int(math.Pow(1+random.Float64()*(math.Pow(keys, 0.1)-1), 10)) } // Zipf 0.9
	for request := range requests {
		switch percent, here := 100*random.Float64(), random.Float64() < nodeShare; {
		case percent < 5:
			use(counts, popular(), 150, 0, cache.Get)
		case percent < 7.3:
			use(carts, random.IntN(keys), 400, 0, cache.Get)
		case percent < 8.1:
			use(threads, random.IntN(keys), 450, 190, cache.Get)
		case percent < 8.7:
			use(holds, request, 300, 0, cache.Get)
		case percent < 9.2:
			use(listings, popular(), 950, 0, cache.Get)
		case !here:
		case percent < 61:
			use(listings, popular(), 950, 0, cache.Read)
		case percent < 82.2:
			use(counts, popular(), 150, 0, cache.Read)
		case percent < 94.2:
			use(carts, random.IntN(localUsers), 400, 0, cache.Read)
		default:
			use(threads, random.IntN(localUsers), 450, 0, cache.Read)
		}
	}
	return misses
}
