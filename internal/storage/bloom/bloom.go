// Package bloom owns a filter that spares most searches of the disk for what is not there.
//
// Pebble has filters too, but one for each file, and a lookup tries dozens.
package bloom

// Filter is a set of hashes that may wrongly claim to hold one, and never
// wrongly denies it. It grows by adding layers, with each hash's bits in one
// block of one layer. The zero value is empty.
type Filter struct {
	layers [][]block
	room   int // in the newest layer
}

// block is one line of the processor's cache. A hash sets a bit in each word.
type block [8]uint64

const (
	hashesPerBlock   = 16
	firstLayerBlocks = 64
	// The last layer is 4 MiB. Past its capacity it only answers "perhaps" more often.
	mostLayers, mostBlocks = 5, 64 << 10
)

func blockOf(layer []block, hash uint64) *block { return &layer[hash>>48%uint64(len(layer))] }

func bitOf(hash uint64, word int) uint64 { return 1 << (hash >> (6 * word) & 63) }

// Add adds a hash.
func (f *Filter) Add(hash uint64) {
	if f.room == 0 && len(f.layers) < mostLayers {
		blocks := min(firstLayerBlocks<<(3*len(f.layers)), mostBlocks)
		f.layers, f.room = append(f.layers, make([]block, blocks)), blocks*hashesPerBlock
	}
	words := blockOf(f.layers[len(f.layers)-1], hash)
	for word := range words {
		words[word] |= bitOf(hash, word)
	}
	f.room--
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
