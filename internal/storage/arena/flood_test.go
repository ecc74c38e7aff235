package arena

import (
	"encoding/binary"
	"fmt"
	"math/big"
	"math/bits"
	"testing"

	"github.com/cespare/xxhash/v2"
)

// collidingKeys returns keys that all have one xxhash. The second word of each undoes the first.
func collidingKeys(count int) [][]byte {
	const (
		prime1 = 11400714785074694791
		prime2 = 14029467366897019727
		prime4 = 9650029242287828579
		prime5 = 2870177450012600261
	)
	inverse := func(odd uint64) uint64 {
		return new(big.Int).ModInverse(new(big.Int).SetUint64(odd), new(big.Int).Lsh(big.NewInt(1), 64)).Uint64()
	}
	var keys [][]byte
	for first := range uint64(count) {
		mixed := bits.RotateLeft64(first*prime2, 31) * prime1
		state := bits.RotateLeft64((prime5+16)^mixed, 27)*prime1 + prime4
		second := bits.RotateLeft64(state*inverse(prime1), -31) * inverse(prime2)
		keys = append(keys, binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, first), second))
	}
	return keys
}

func holding(keys [][]byte) *Arena {
	a := New(1<<30, nil, func(size int) []byte { return make([]byte, size) })
	for _, key := range keys {
		a.Put(1, key, make([]byte, 100))
	}
	return a
}

func TestChosenKeysDoNotPileUp(t *testing.T) {
	keys := collidingKeys(2000)
	if xxhash.Sum64(keys[0]) != xxhash.Sum64(keys[len(keys)-1]) {
		t.Fatal("the keys do not collide, so this test shows nothing")
	}
	a, other := holding(keys), holding(nil)
	compared := 0
	for _, key := range keys {
		for range a.index.candidates(a.hash(1, key)) {
			compared++
		}
	}
	if compared > 2*len(keys) {
		t.Errorf("finding %d keys compares %d", len(keys), compared)
	}
	if a.hash(1, keys[0]) == other.hash(1, keys[0]) {
		t.Error("the hash does not depend on its key")
	}
}

func BenchmarkRead(b *testing.B) {
	numbered := func(format string, count int) (keys [][]byte) {
		for number := range count {
			keys = append(keys, fmt.Appendf(nil, format, number))
		}
		return keys
	}
	run := func(name string, keys [][]byte) {
		b.Run(name, func(b *testing.B) {
			a, buffer := holding(keys), make([]byte, 0, 128)
			for number := 0; b.Loop(); number += 7919 {
				a.Read(1, keys[number%len(keys)], buffer)
			}
		})
	}
	run("few", numbered("cart:%011d", 1000))
	run("many", numbered("cart:%011d", 1_000_000))
	run("long", numbered("%01024d", 1000))
	run("colliding", collidingKeys(20_000))
}
