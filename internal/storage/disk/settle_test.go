package disk

import (
	"fmt"
	"iter"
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

func TestStemsChangeNothingButTheMemoryOfABatch(t *testing.T) {
	listed := func(changes iter.Seq[Change]) (list []string) {
		for change := range changes {
			list = append(list, fmt.Sprintf("%d %q %q", change.Action, change.Key, change.Value))
		}
		return list
	}
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 2))
		var plain, stemmed, part Batch
		var stem []byte
		for index := range random.IntN(400) {
			if random.IntN(10) == 0 {
				stem = []byte("a stem that is longer than a step"[:random.IntN(34)] + "0011"[random.IntN(5):])
			}
			rest, value := []byte(fmt.Sprint(random.IntN(120))[1:]), fmt.Append(nil, index)
			switch key := slices.Concat(stem, rest); random.IntN(30) {
			case 0:
				plain.DeleteSpan(Span{key, append(key, '5')})
				part.DeleteSpan(Span{key, append(key, '5')})
			case 1:
				stemmed.Take(&part)
			case 2, 3:
				plain.Put(key, value)
				part.Put(key, value)
			case 4, 5, 6:
				plain.Delete(key)
				part.DeleteUnder(stem, rest)
			default:
				plain.Put(key, value)
				part.PutUnder(stem, rest, value)
			}
		}
		stemmed.Take(&part)
		_, want := plain.Settle(func() {})
		_, got := stemmed.Settle(func() {})
		if !slices.Equal(listed(got), listed(want)) || !slices.Equal(listed(stemmed.Changes()), listed(plain.Changes())) || stemmed.Size() != plain.Size() {
			t.Fatalf("seed %d: the batch settles to %v, and not %v", seed, listed(got), listed(want))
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
