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
			cache.MoveOut(1, key)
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

// The keys that are wanted take half of the arena, and each is used about once a lap.
func TestWhatIsUsedAgainOutlastsWhatIsUsedInOneBurst(t *testing.T) {
	const budget, wanted, tiny = 4 << 20, 2000, 2000
	held, random := model{}, rand.New(rand.NewPCG(1, 2))
	cache, misses := arena.New(budget, held, supply), 0
	use := func(key string, size int) (missed bool) {
		_, found := cache.Read(1, []byte(key), nil)
		if !found {
			held[key] = make([]byte, size)
			cache.Put(1, []byte(key), held[key])
		}
		cache.Trim()
		return !found
	}
	for number := range tiny {
		use(fmt.Sprint("tiny ", number), 50)
	}
	const steps = 60_000
	for step := range steps {
		for range 3 {
			use(fmt.Sprint("burst ", step/2), 1000)
		}
		if use(fmt.Sprint("wanted ", random.IntN(wanted)), 1000) && step > steps/2 {
			misses++
		}
	}
	if misses > steps/2/20 {
		t.Errorf("%d of the last %d uses of wanted keys missed", misses, steps/2)
	}
	for number := range tiny {
		if held[fmt.Sprint("tiny ", number)] == nil {
			t.Fatalf("tiny key %d was evicted, which freed next to nothing", number)
		}
	}
}

// hoarder lets nothing go until it is told to.
type hoarder struct {
	relented bool
	offers   int
}

func (*hoarder) Gone(arena.Owner) bool { return false }

func (h *hoarder) Evict(_ arena.Owner, _, content []byte) int {
	h.offers++
	if h.relented {
		return 0
	}
	return len(content)
}

func TestEntriesThatCannotGoAreNotMovedAgainAndAgain(t *testing.T) {
	const budget, size, keys, keysInTurn = 4 << 20, 1000, 12_000, 10
	keeper := &hoarder{}
	cache := arena.New(budget, keeper, supply)
	for number := range keys {
		cache.Put(1, fmt.Append(nil, number), make([]byte, size))
		if number%keysInTurn == 0 {
			cache.Trim()
		}
	}
	if keeper.offers > 5*keys {
		t.Errorf("%d entries were moved for %d that were added", keeper.offers, keys)
	}
	keeper.relented = true
	for range 200 {
		cache.Trim()
	}
	left := 0
	for number := range keys {
		if _, found := cache.Get(1, fmt.Append(nil, number), nil); found {
			left++
		}
	}
	if left > budget/size {
		t.Errorf("%d entries remain once all may go", left)
	}
}
