package arena_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/quayside/tidemark/internal/arena"
)

// model is what an arena should hold for its one owner.
type model map[string][]byte

func (model) Gone(arena.Owner) bool { return false }

func (m model) Evict(_ arena.Owner, key, _ []byte) int {
	delete(m, string(key))
	return 0
}

func supply(size int) []byte { return make([]byte, size) }

// Each content repeats one byte, so a reader beside the writer can tell a torn one.
func TestArenaHoldsAllButWhatItEvicted(t *testing.T) {
	const keys = 5000
	held := model{}
	cache, random := arena.New(256<<10, held, supply), rand.New(rand.NewPCG(1, 2))
	var finished atomic.Bool
	var reader sync.WaitGroup
	defer reader.Wait()
	defer finished.Store(true)
	reader.Go(func() {
		for !finished.Load() {
			if content, found := cache.Read(1, fmt.Append(nil, rand.IntN(keys)), nil); found && bytes.Count(content, content[:1]) != len(content) {
				t.Errorf("read a torn entry: %q", content)
			}
		}
	})
	for step := range 200000 {
		key := fmt.Append(nil, random.IntN(keys))
		if content, _ := cache.Get(1, key, nil); !bytes.Equal(content, held[string(key)]) {
			t.Fatalf("step %d: %s is %q, want %q", step, key, content, held[string(key)])
		}
		if random.IntN(8) == 0 {
			delete(held, string(key))
			cache.Delete(1, key)
		} else {
			held[string(key)] = bytes.Repeat([]byte{byte(step)}, 1+random.IntN(200))
			cache.Put(1, key, held[string(key)])
		}
		cache.Trim()
	}
	if len(held) < keys/5 || len(held) > keys/2 {
		t.Errorf("%d entries remain, which does not suit the budget", len(held))
	}
}
