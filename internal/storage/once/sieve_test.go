package once_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/quayside/tidemark/internal/model/keyed"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
	"github.com/quayside/tidemark/internal/storage/once"
)

// Each seed has only a few kinds of name, so that most are ruled out by their kind alone.
func TestAScopedLedgerFindsTheIDsOfEveryRegionAndKind(t *testing.T) {
	for seed := range uint64(30) {
		random, store := rand.New(rand.NewPCG(seed, 0)), memory.New()
		open := func() *once.Ledger {
			ledger := once.New(disk.Space{Reader: store, Prefix: []byte("o")}, window, keyed.Key{})
			ledger.Scope(1)
			return ledger
		}
		name := func() []byte {
			whole := fmt.Append([]byte{byte(random.IntN(3)), byte(1 + random.IntN(4))}, random.IntN(20))
			return whole[:min(len(whole), 1+random.IntN(30))]
		}
		ledger, held, key := open(), map[string]bool{}, []byte("k")
		for step := range 400 {
			if added := name(); random.IntN(400) < step {
				ledger.Remember(key, added, added)
				held[string(added)] = true
			}
			switch {
			case step == 100:
				ledger.Age(window)
			case random.IntN(40) == 0:
				batch, header := new(disk.Batch), new(wire.Writer)
				store.Write(batch, ledger.Checkpoint(batch, header))
				store.Sync(store.Unsynced())
				ledger = open()
				ledger.Restore(wire.NewReader(header.Bytes))
			case random.IntN(3) == 0:
				ledger.ReadAhead(store)
				store.Sync(store.Unsynced())
			}
			for range 10 {
				sought := name()
				if _, found := ledger.Recall(key, sought); found != held[string(sought)] {
					t.Fatalf("seed %d, step %d: %q found: %v", seed, step, sought, found)
				}
			}
		}
	}
}

func TestOnlyAKeyThatHasIDsNeedsAList(t *testing.T) {
	const keys = 3000
	store := memory.New()
	space := disk.Space{Reader: store, Prefix: []byte("o")}
	ledger := once.New(space, window, keyed.Key{})
	check := func(when string, mostWrong int) {
		wrong := 0
		for number := range 2 * keys {
			key := fmt.Append(nil, number)
			listed := len(ledger.List(store, key, nil)().Rows)
			if number < keys && (listed != 1 || !ledger.MayList(key)) {
				t.Fatalf("%s, key %s has %d ids, or is denied", when, key, listed)
			}
			if number >= keys && ledger.MayList(key) {
				wrong++
			}
		}
		if wrong > mostWrong {
			t.Errorf("%s, %d keys that have no id would be searched for", when, wrong)
		}
	}
	for number := range keys {
		if number == keys/2 {
			ledger.Age(window)
		}
		ledger.Remember(fmt.Append(nil, number), []byte("id"), []byte("reply"))
	}
	check("at first", keys/100)

	batch, header := new(disk.Batch), new(wire.Writer)
	store.Write(batch, ledger.Checkpoint(batch, header))
	store.Sync(store.Unsynced())
	ledger = once.New(space, window, keyed.Key{})
	ledger.Restore(wire.NewReader(header.Bytes))
	check("just after a restore", keys)
	for range 4 {
		ledger.ReadAhead(store)
		store.Sync(store.Unsynced())
	}
	check("once the filters are read", keys/100)
}
