package disk

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestSettleGivesTheLastChangeToEachRowInOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, count := range []int{0, 1, 32, 33, 1000, 50_000} {
		batch := new(Batch)
		last := map[string]string{}
		for index := range count {
			key := fmt.Sprint("a long shared prefix:\x00"[:random.IntN(23)], random.IntN(1+count/4))
			last[key] = fmt.Sprint(index)
			batch.Put([]byte(key), []byte(last[key]))
		}
		var keys []string
		_, rows := batch.Settle(func() {})
		for row := range rows {
			keys = append(keys, string(row.Key))
			if last[string(row.Key)] != string(row.Value) {
				t.Fatalf("%q has %q, and not %q", row.Key, row.Value, last[string(row.Key)])
			}
		}
		if !slices.Equal(keys, slices.Sorted(maps.Keys(last))) {
			t.Fatalf("the rows of %d changes are not all there in order", count)
		}
	}
}

func BenchmarkSettle(b *testing.B) {
	items := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.01, 10, 200_000)
	batch := new(Batch)
	for index := range 100_000 {
		batch.Put(fmt.Appendf(nil, "a shard's prefix:kind %d:%d", index%4, items.Uint64()), make([]byte, 100))
	}
	for b.Loop() {
		_, rows := batch.Settle(func() {})
		for range rows {
		}
	}
}
