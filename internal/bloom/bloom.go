// Package bloom owns a filter that spares most searches of the disk for what is not there.
//
// Pebble has filters too, but one for each file, and a lookup tries dozens.
package bloom

// Filter is a set of hashes that may wrongly claim to hold one, and never
// wrongly denies it. It grows by adding layers, with each hash's bits in one
// word of one layer. The zero value is empty.
type Filter struct {
	layers [][]uint64
	room   int // in the newest layer
}

const (
	hashesPerWord   = 2
	firstLayerWords = 512
	// The last layer is 4 MiB. Past its capacity it only answers "perhaps" more often.
	mostLayers, mostWords = 5, 512 << 10
)

func locate(layer []uint64, hash uint64) (word *uint64, mask uint64) {
	for shift := 0; shift < 30; shift += 6 {
		mask |= 1 << (hash >> shift & 63)
	}
	return &layer[hash>>32%uint64(len(layer))], mask
}

// Add adds a hash.
func (f *Filter) Add(hash uint64) {
	if f.room == 0 && len(f.layers) < mostLayers {
		words := min(firstLayerWords<<(3*len(f.layers)), mostWords)
		f.layers, f.room = append(f.layers, make([]uint64, words)), words*hashesPerWord
	}
	word, mask := locate(f.layers[len(f.layers)-1], hash)
	*word |= mask
	f.room--
}

// MayHold reports false only if the hash was never added.
func (f *Filter) MayHold(hash uint64) bool {
	for _, layer := range f.layers {
		if word, mask := locate(layer, hash); *word&mask == mask {
			return true
		}
	}
	return false
}
