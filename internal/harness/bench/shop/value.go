package shop

import (
	"encoding/binary"
	"encoding/hex"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"strconv"
	"sync"

	"github.com/quayside/tidemark/internal/model/command"
)

// A value describes itself, so that any reader can check it with no memory of
// the write: a checksum and a version, both in hex, then filler. The checksum
// also covers the place where the value belongs.
const (
	checksumBytes = 8
	headerBytes   = checksumBytes + 16
	// loadedVersion is that of every value the loader writes. Later ones are higher.
	loadedVersion = 1
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// filler is random bytes, so that values do not compress.
var filler = sync.OnceValue(func() []byte {
	noise := make([]byte, 4*command.MaxValueBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise) // it never fails
	return noise
})

func (s Size) draw(random *rand.Rand) int {
	if s.Largest == s.Median {
		return s.Median
	}
	const deviationsToLargest = 3
	ratio := power(float64(s.Largest)/float64(s.Median), random.NormFloat64()/deviationsToLargest)
	return min(max(int(math.Round(float64(s.Median)*ratio)), headerBytes), s.Largest)
}

// stamp builds, in buffer, a value for a key or one of its fields.
func stamp(buffer, key, field []byte, version uint64, size Size, random *rand.Rand) []byte {
	var header [headerBytes / 2]byte
	binary.BigEndian.PutUint64(header[checksumBytes/2:], version)
	value := hex.AppendEncode(buffer[:0], header[:])
	value = append(value, filler()[random.IntN(len(filler())-command.MaxValueBytes):][:size.draw(random)-headerBytes]...)
	binary.BigEndian.PutUint32(header[:], checksum(key, field, value))
	hex.Encode(value, header[:checksumBytes/2])
	return value
}

// unstamp returns a value's version, and whether stamp made it for this place.
func unstamp(key, field, value []byte) (version uint64, intact bool) {
	var header [headerBytes / 2]byte
	if len(value) < headerBytes {
		return 0, false
	}
	if _, err := hex.Decode(header[:], value[:headerBytes]); err != nil {
		return 0, false
	}
	return binary.BigEndian.Uint64(header[checksumBytes/2:]), binary.BigEndian.Uint32(header[:]) == checksum(key, field, value)
}

func checksum(key, field, value []byte) uint32 {
	return crc32.Update(crc32.Update(crc32.Checksum(key, castagnoli), castagnoli, field), castagnoli, value[checksumBytes:])
}

// key builds, in buffer, a key such as "price:7k2:1041".
func (s *Shop) key(buffer []byte, kind string, number int) []byte {
	return strconv.AppendInt(append(append(buffer[:0], kind...), s.namespace...), int64(number), 10)
}

// scatter spreads numbers evenly over all 64 bits, differently for each seed.
func (s *Shop) scatter(number int) uint64 {
	var source rand.PCG
	source.Seed(s.options.Seed, uint64(number))
	return source.Uint64()
}
