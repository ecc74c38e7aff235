// Package keyed owns the hash for bytes that a client chose: SipHash-2-4 under a secret key.
//
// Whoever lacks the key can neither find two inputs with the same hash, nor a set
// of inputs whose hashes cancel. So no hash may be shown to a client, or decide
// the order of anything that a client sees.
package keyed

import (
	"encoding/binary"
	"math/rand/v2"

	"github.com/dchest/siphash"
)

// Key selects one hash function. It must be random and secret.
type Key [16]byte

// NewKey draws a key, which is as secret as the source is unpredictable.
func NewKey(random *rand.Rand) Key {
	var key Key
	binary.LittleEndian.PutUint64(key[:8], random.Uint64())
	binary.LittleEndian.PutUint64(key[8:], random.Uint64())
	return key
}

func (k *Key) halves() (low, high uint64) {
	return binary.LittleEndian.Uint64(k[:8]), binary.LittleEndian.Uint64(k[8:])
}

// Hash is for tables and filters, in which a collision costs only time.
func (k *Key) Hash(input []byte) uint64 {
	low, high := k.halves()
	return siphash.Hash(low, high, input)
}

// Digest stands for a set of inputs. It is wide enough that equal digests may be taken for equal sets.
// The zero Digest is that of the empty set.
type Digest [2]uint64

// Digest returns the digest of the set that has only this input.
func (k *Key) Digest(input []byte) Digest {
	low, high := k.halves()
	first, second := siphash.Hash128(low, high, input)
	return Digest{first, second}
}

// Toggle adds to the set the inputs that other stands for, or takes them out if it has them.
func (d *Digest) Toggle(other Digest) {
	d[0] ^= other[0]
	d[1] ^= other[1]
}
