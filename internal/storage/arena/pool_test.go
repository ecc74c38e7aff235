package arena_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/quayside/tidemark/internal/storage/arena"
)

// Each of three arenas is the busy one in turn, while the others only check what they hold, and each reads its neighbour.
func TestTheBusyArenaOfAPoolGetsItsMemoryAndNoneIsAdded(t *testing.T) {
	const members, own, size, keys = 3, 16 * arena.SegmentBytes, 4000, 5000
	var pool arena.Pool
	var supplied atomic.Int64
	var arenas [members]*arena.Arena
	var held [members]model
	for number := range arenas {
		held[number] = model{}
		arenas[number] = arena.New(own, held[number], func(size int) []byte {
			supplied.Add(int64(size))
			return make([]byte, size)
		})
		pool.Join(arenas[number])
	}
	step := func(number, busy int) {
		key := fmt.Append(nil, rand.IntN(keys))
		if content, _ := arenas[number].Get(1, key, nil); !bytes.Equal(content, held[number][string(key)]) {
			t.Errorf("arena %d has the wrong %s", number, key)
		}
		if number == busy {
			held[number][string(key)] = bytes.Repeat([]byte{byte(rand.Int())}, size)
			arenas[number].Put(1, key, held[number][string(key)])
		}
		arenas[number].Trim()
		if content, found := arenas[(number+1)%members].Read(1, key, nil); found && bytes.Count(content, content[:1]) != size {
			t.Error("read a torn entry")
		}
	}
	for busy := range members {
		var working sync.WaitGroup
		for number := range members {
			working.Go(func() {
				for range keys {
					step(number, busy)
				}
			})
		}
		working.Wait()
		// How far that has got is up to the scheduler, so the rest is in turns.
		for turn := range 4 * keys * members {
			step(turn%members, busy)
		}
		if has := len(held[busy]) * size; has < own*5/4 {
			t.Errorf("arena %d holds only %d bytes", busy, has)
		}
	}
	if most := members * (own + 3*arena.SegmentBytes); supplied.Load() > int64(most) {
		t.Errorf("the arenas took %d bytes, and may have %d", supplied.Load(), most)
	}
}
