package table_test

import (
	"fmt"
	"math/big"
	"testing"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/keyed"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
	"github.com/quayside/tidemark/internal/storage/table"
)

// cancellingFields finds fields whose fingerprints cancel under a key, by Gaussian elimination.
// Any 129 fingerprints include such a set, however strong the hash.
func cancellingFields(key keyed.Key) []cell.Part {
	type combination struct{ digest, members *big.Int }
	var fields []cell.Part
	byTopBit := map[int]combination{}
	for {
		field := cell.Part{Name: fmt.Sprint(table.Fields, len(fields))}
		field.Cell = field.Cell.Set(cell.Author{Stamp: 1}, []byte("v"))
		fingerprint := field.Cell.Fingerprint(&key, field.Name)
		digest, _ := new(big.Int).SetString(fmt.Sprintf("%016x%016x", fingerprint[0], fingerprint[1]), 16)
		members := new(big.Int).SetBit(new(big.Int), len(fields), 1)
		fields = append(fields, field)
		for byTopBit[digest.BitLen()].digest != nil {
			earlier := byTopBit[digest.BitLen()]
			digest.Xor(digest, earlier.digest)
			members.Xor(members, earlier.members)
		}
		if digest.BitLen() > 0 {
			byTopBit[digest.BitLen()] = combination{digest, members}
			continue
		}
		var chosen []cell.Part
		for index, field := range fields {
			if members.Bit(index) == 1 {
				chosen = append(chosen, field)
			}
		}
		return chosen
	}
}

func TestFieldsCancelOnlyForOneWhoHasTheKey(t *testing.T) {
	secrets := table.Secrets{Digest: keyed.Key{1}}
	noticed := func(fields []cell.Part) int {
		cache := table.NewCache(1<<20, secrets, nil)
		space := disk.Space{Reader: memory.New(), Prefix: []byte("t")}
		full, empty := table.Open(space, cache).Record([]byte("k")), table.Open(space, cache).Record([]byte("k"))
		full.Merge(fields, hlc.Vector{1})
		return len(full.Beyond(empty))
	}
	guessed := cancellingFields(keyed.Key{})
	if count := noticed(guessed); count != len(guessed) {
		t.Errorf("a comparison noticed %d of %d fields that were chosen without the key", count, len(guessed))
	}
	if noticed(cancellingFields(secrets.Digest)) != 0 {
		t.Error("the attack fails even with the key, so this test shows nothing")
	}
}

// A snapshot carries rows to a node whose keys in memory are others.
func TestAStoredDigestHoldsInAnotherProcess(t *testing.T) {
	store, key := memory.New(), []byte("k")
	field := func(name string) []cell.Part {
		return []cell.Part{{Name: table.Fields + name, Cell: cell.Cell{}.Set(cell.Author{Stamp: 1}, []byte("v"))}}
	}
	open := func(prefix string, process byte) *table.Table {
		cache := table.NewCache(1<<20, table.Secrets{Digest: keyed.Key{1}, Memory: keyed.Key{process}}, nil)
		return table.Open(disk.Space{Reader: store, Prefix: []byte(prefix)}, cache)
	}
	first, batch := open("a", 1), new(disk.Batch)
	first.Record(key).Merge(field("x"), hlc.Vector{1})
	store.Write(batch, first.Checkpoint(batch))
	store.Sync(store.Unsynced())

	restored, rebuilt := open("a", 2).Record(key), open("b", 3).Record(key)
	restored.Merge(field("y"), hlc.Vector{1})
	rebuilt.Merge(append(field("y"), field("x")...), hlc.Vector{1})
	if !restored.SameElements(rebuilt) {
		t.Error("two records with the same fields have different digests")
	}
}
