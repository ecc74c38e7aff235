package runs

import (
	"bytes"
	"encoding/binary"
	"math"
	"sort"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
)

// groupBlocks is how many fences a search of an index walks at most. The first of each group is written whole.
const groupBlocks = 32

// index finds a file's blocks of rows. It has a row for each, whose value is the block's size. The row's name is the
// block's fence: no name in the block is before it, and every name in an earlier block is.
type index struct {
	fences []byte
	groups []group
	// firsts has each group's first fence again. Side by side, they cost a search far fewer misses of the processor's cache.
	firsts []byte
	blocks int
}

type group struct {
	at              int    // in fences
	offset          int64  // of its first block
	first, firstEnd uint32 // in firsts
}

func parseIndex(fences []byte, rowBytes int64) (*index, error) {
	parsed := &index{fences: fences}
	var rows rowReader
	var offset int64
	for rows.start(fences); len(rows.rest) > 0; parsed.blocks++ {
		if parsed.blocks%groupBlocks == 0 {
			parsed.groups = append(parsed.groups, group{at: len(fences) - len(rows.rest), offset: offset})
			rows.start(rows.rest)
		}
		if !rows.next() {
			return nil, errMalformedRow
		}
		if parsed.blocks%groupBlocks == 0 {
			begun := &parsed.groups[len(parsed.groups)-1]
			begun.first = uint32(len(parsed.firsts))
			parsed.firsts = append(parsed.firsts, rows.name...)
			begun.firstEnd = uint32(len(parsed.firsts))
		}
		size, _ := binary.Uvarint(rows.value)
		if size <= sealBytes || size > math.MaxInt32 {
			return nil, damaged("the index has a block of an impossible size")
		}
		offset += int64(size)
	}
	if parsed.blocks == 0 || offset != rowBytes {
		return nil, damaged("the index does not add up to the file")
	}
	return parsed, nil
}

func (x *index) memory() int64 { return int64(len(x.fences) + 24*len(x.groups) + len(x.firsts)) }

// between returns the blocks, from low up to high, that may have some names. The walker is only for its memory.
func (x *index) between(wanted names, walker *rowReader) (low, high int) {
	high = x.upTo(wanted.from, true, walker)
	low = max(0, high-1)
	// Most searches are for one family, which ends before the next fence.
	if high == 0 || high < x.blocks && bytes.Compare(walker.name, wanted.to) < 0 {
		high = x.upTo(wanted.to, false, walker)
	}
	return low, high
}

// upTo counts the blocks whose fences are before a name, or also at it. Unless that is none or all, it leaves the walker at the next.
func (x *index) upTo(name []byte, orAt bool, walker *rowReader) int {
	limit := 0
	if orAt {
		limit = 1
	}
	groups := sort.Search(len(x.groups), func(number int) bool {
		each := &x.groups[number]
		return bytes.Compare(x.firsts[each.first:each.firstEnd], name) >= limit
	})
	if groups == 0 {
		return 0
	}
	count := (groups - 1) * groupBlocks
	walker.start(x.fences[x.groups[groups-1].at:])
	for walker.next() && bytes.Compare(walker.name, name) < limit {
		count++
	}
	return count
}

// appendOffsets adds where each block from first up to end starts, and then where the last of them ends.
func (x *index) appendOffsets(offsets []int64, first, end int, walker *rowReader) []int64 {
	from := x.groups[first/groupBlocks]
	offset := from.offset
	walker.start(x.fences[from.at:])
	for number := first - first%groupBlocks; number < end && walker.next(); number++ {
		if number >= first {
			offsets = append(offsets, offset)
		}
		size, _ := binary.Uvarint(walker.value)
		offset += int64(size)
	}
	return append(offsets, offset)
}

// blockAt returns the number of the block that has a byte of the file.
func (x *index) blockAt(offset int64, walker *rowReader) int {
	first := groupBlocks * (sort.Search(len(x.groups), func(number int) bool { return x.groups[number].offset > offset }) - 1)
	offsets := x.appendOffsets(nil, first, min(first+groupBlocks, x.blocks), walker)
	return first + sort.Search(len(offsets)-2, func(at int) bool { return offsets[at+1] > offset })
}

// filterPolicy wrongly claims about one family in 400, and a search tries some 15 runs.
const filterPolicy = bloom.FilterPolicy(14)

// familyHash stands for a family in filters, so that a long key is hashed once for all runs.
type familyHash [8]byte

func hashOf(family []byte) (hash familyHash) {
	binary.LittleEndian.PutUint64(hash[:], xxhash.Sum64(family))
	return hash
}

// filter is a Bloom filter of a file's families, in Pebble's format: lines of 64 bytes, a count of probes, and one of lines.
type filter []byte

func (f filter) valid() bool {
	const lineBytes, trailerBytes = 64, 5
	if len(f) <= trailerBytes || len(f) > math.MaxInt32/8 {
		return false
	}
	return int(binary.LittleEndian.Uint32(f[len(f)-4:]))*lineBytes == len(f)-trailerBytes
}

func (f filter) mayHold(hash *familyHash) bool {
	return filterPolicy.MayContain(pebble.TableFilter, f, hash[:])
}
