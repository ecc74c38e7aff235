package once_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/keyed"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
	"github.com/quayside/tidemark/internal/storage/once"
)

const window = time.Minute

func TestAReplyLastsBetweenOneAndTwoWindows(t *testing.T) {
	const step = window / 10
	random, store := rand.New(rand.NewPCG(1, 0)), memory.New()
	space := disk.Space{Reader: store, Prefix: []byte("o")}
	ledger := once.New(space, window, keyed.Key{})
	checkpoint := func() {
		batch, header := new(disk.Batch), new(wire.Writer)
		store.Write(batch, ledger.Checkpoint(batch, header))
		if store.Sync(store.Unsynced()); random.IntN(2) == 0 {
			ledger = once.New(space, window, keyed.Key{})
			ledger.Restore(wire.NewReader(header.Bytes))
		}
	}
	id := func(number int) []byte { return fmt.Append(nil, number) }
	for now := range 300 {
		ledger.Remember([]byte("k"), id(now), id(-now))
		if ledger.Age(step); random.IntN(5) == 0 {
			checkpoint()
		}
		if store.Sync(store.Unsynced()); random.IntN(3) == 0 {
			ledger.ReadAhead(store)
		}
		for then := range now + 1 {
			age := time.Duration(now+1-then) * step
			reply, found := ledger.Recall([]byte("k"), id(then))
			if age <= window && string(reply) != string(id(-then)) || age > 2*window && found {
				t.Fatalf("after %v, the reply to %d is %q", age, then, reply)
			}
		}
	}
	ledger.Age(window)
	ledger.Age(window)
	if checkpoint(); !ledger.Empty() || store.Size() != 0 {
		t.Errorf("%d bytes outlast two windows", store.Size())
	}
}

func TestAnIDBelongsToItsKey(t *testing.T) {
	ledger := once.New(disk.Space{Reader: memory.New(), Prefix: []byte("o")}, window, keyed.Key{})
	ledger.Remember([]byte("ab"), []byte("c"), []byte("reply"))
	ledger.Remember([]byte("ab"), nil, []byte("reply"))
	ledger.Checkpoint(new(disk.Batch), new(wire.Writer)) // which never reaches the disk
	for pair, want := range map[[2]string]bool{{"ab", "c"}: true, {"a", "bc"}: false, {"x", "c"}: false, {"ab", ""}: false} {
		if _, found := ledger.Recall([]byte(pair[0]), []byte(pair[1])); found != want {
			t.Errorf("key and id %q found: %v", pair, found)
		}
	}
}

func TestARestoredLedgerSoonStopsSearchingTheDisk(t *testing.T) {
	const ids = 40_000
	store, key := memory.New(), []byte("k")
	reader := &memory.Counted{Reader: store}
	space := disk.Space{Reader: reader, Prefix: []byte("o")}
	ledger, batch, header := once.New(space, window, keyed.Key{}), new(disk.Batch), new(wire.Writer)
	for number := range ids {
		if ledger.Remember(key, fmt.Append(nil, number), key); number == ids/2 {
			ledger.Age(window)
		}
	}
	ledger.Checkpoint(batch, header)
	store.Write(batch, nil)
	ledger = once.New(space, window, keyed.Key{})
	ledger.Restore(wire.NewReader(header.Bytes))
	for range 4 {
		ledger.ReadAhead(store)
		store.Sync(store.Unsynced())
	}
	for number := range 2 * ids {
		if _, found := ledger.Recall(key, fmt.Append(nil, number)); found != (number < ids) {
			t.Fatalf("id %d found: %v", number, found)
		}
	}
	if reader.Gets > ids*11/10 {
		t.Errorf("%d searches of the disk for %d ids that are there", reader.Gets, ids)
	}
}

func TestAChosenIDCostsNoSearchOfTheDisk(t *testing.T) {
	// These have the same xxhash.
	first, second := []byte("fsku-000ooDAAAAAYBoWa46x"), []byte("fsku-000fecAAAAAE7RtS5X0")
	ledger := once.New(disk.Space{Reader: memory.New(), Prefix: []byte("o")}, window, keyed.Key{1})
	ledger.Remember([]byte("k"), first, []byte("reply"))
	if _, found := ledger.Recall([]byte("k"), second); found || ledger.Waits() > 0 {
		t.Errorf("a new id was found: %v, after %d searches", found, ledger.Waits())
	}
}

func TestAScanGivesWhatRecallWouldInTheOrderOfNames(t *testing.T) {
	for seed := range uint64(40) {
		random, store := rand.New(rand.NewPCG(seed, 0)), memory.New()
		space := disk.Space{Reader: store, Prefix: []byte("o")}
		ledger := once.New(space, window, keyed.Key{})
		const ids = 2000
		id := func(number int) []byte { return fmt.Appendf(nil, "%04d", number) }
		for generation := range random.IntN(4) {
			ledger.Age(window)
			for range random.IntN(3) * 600 {
				ledger.Remember([]byte("k"), id(random.IntN(ids)), id(generation))
			}
			batch := new(disk.Batch)
			store.Write(batch, ledger.Checkpoint(batch, new(wire.Writer)))
			store.Sync(store.Unsynced())
		}
		var want, got []string
		for number := range ids {
			if reply, found := ledger.Recall([]byte("k"), id(number)); found {
				want = append(want, fmt.Sprintf("k %s %s", id(number), reply))
			}
		}
		for next, more := []byte(nil), true; more; {
			room := 1 + random.IntN(700)
			more = false
			once.Scan(space, next, func(name, value []byte) bool {
				if room--; room < 0 {
					next, more = bytes.Clone(name), true
					return false
				}
				key, id := once.SplitName(name)
				got = append(got, fmt.Sprintf("%s %s %s", key, id, value))
				return true
			})
		}
		if !slices.Equal(got, want) {
			t.Errorf("seed %d: the scan gave %d ids, which are not the %d that the ledger has", seed, len(got), len(want))
		}
	}
}
