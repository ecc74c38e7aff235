// Package bloom owns a filter that spares most searches of the disk for what is not there.
//
// Pebble has filters too, but one for each file, and a lookup tries dozens.
package bloom

import (
	"math/bits"

	"github.com/quayside/tidemark/internal/storage/prefetch"
)

// Filter is a set of hashes that may wrongly claim to hold one, and never
// wrongly denies it. It grows by adding layers, with each hash's bits in one
// block of one layer. The zero value is empty.
type Filter struct {
	layers [][]block
	room   int // in the newest layer
	// firstBlocks is zero unless the filter is from Growing.
	firstBlocks int
}

// Growing returns an empty filter that stays sure for twenty million hashes, at about three bytes each, and not for
// one and a half. It starts with room for those expected, since a search tries every layer.
func Growing(expected int) Filter {
	blocks := 1 << bits.Len(uint(expected/hashesPerBlock))
	return Filter{firstBlocks: min(max(blocks, firstLayerBlocks), mostGrowingBlocks)}
}

// block is one line of the processor's cache. A hash sets a bit in each word.
type block [8]uint64

const (
	hashesPerBlock   = 16
	firstLayerBlocks = 64
	// The last layer is 4 MiB. Past its capacity it only answers "perhaps" more often.
	mostLayers, mostBlocks = 5, 64 << 10
	// The largest layers of a filter from Growing are 8 MiB, and are filled further.
	mostGrowingLayers, mostGrowingBlocks, hashesPerFullBlock = 10, 128 << 10, 24
)

// blockOf takes the bits that bitOf leaves, and for the largest layers one more that depends on them all.
func blockOf(layer []block, hash uint64) *block {
	const goldenRatio = 0x9e3779b97f4a7c15
	return &layer[(hash>>48|hash*goldenRatio>>63<<16)&uint64(len(layer)-1)]
}

func bitOf(hash uint64, word int) uint64 { return 1 << (hash >> (6 * word) & 63) }

// Add adds a hash.
func (f *Filter) Add(hash uint64) {
	if f.room == 0 {
		f.grow()
	}
	words := blockOf(f.layers[len(f.layers)-1], hash)
	for word := range words {
		words[word] |= bitOf(hash, word)
	}
	f.room--
}

func (f *Filter) grow() {
	first, most, layers := firstLayerBlocks, mostBlocks, mostLayers
	if f.firstBlocks != 0 {
		first, most, layers = f.firstBlocks, mostGrowingBlocks, mostGrowingLayers
	}
	if len(f.layers) == layers {
		return
	}
	blocks := int(min(int64(first)<<(3*len(f.layers)), int64(most)))
	f.layers = append(f.layers, make([]block, blocks))
	f.room = blocks * hashesPerBlock
	if blocks == mostGrowingBlocks {
		f.room = blocks * hashesPerFullBlock
	}
}

// AddAll is Add for each of a few hashes, which wait for memory together.
func (f *Filter) AddAll(hashes []uint64) {
	for index := 0; index < len(hashes) && len(f.layers) > 0; index++ {
		prefetch.Line(blockOf(f.layers[len(f.layers)-1], hashes[index]))
	}
	for _, hash := range hashes {
		f.Add(hash)
	}
}

// Full reports whether the filter is so far past its capacity that it claims about a third of all hashes.
func (f *Filter) Full() bool { return f.room < -7*mostBlocks*hashesPerBlock }

// MayHold reports false only if the hash was never added.
func (f *Filter) MayHold(hash uint64) bool {
	for _, layer := range f.layers {
		var lacking uint64
		for word, bits := range blockOf(layer, hash) {
			lacking |= bitOf(hash, word) &^ bits
		}
		if lacking == 0 {
			return true
		}
	}
	return false
}
