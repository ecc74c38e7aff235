package runs

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/klauspost/compress/s2"

	"github.com/quayside/tidemark/internal/storage/disk"
)

// A sealed block is a checksum of the rest, one of these, and the content.
const (
	plainBlock      = 0
	compressedBlock = 1

	sealBytes = 4 + 1
	// mostCompressedBytes bounds the memory that a block can ask for beyond its own size. A larger one is left plain.
	mostCompressedBytes = 4 << 20
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func damaged(problem string) error { return fmt.Errorf("%w: %s", disk.ErrDamaged, problem) }

// place is where a block belongs. It starts the checksum, so a sound block fails in another file or at another offset.
type place struct {
	salt   uint32
	offset int64
}

func (p place) checksum(content []byte) uint32 {
	return crc32.Update(p.salt^uint32(p.offset)^uint32(p.offset>>32), castagnoli, content)
}

// seal fills in the first sealBytes of a block.
func (p place) seal(block []byte, kind byte) []byte {
	block[4] = kind
	binary.LittleEndian.PutUint32(block, p.checksum(block[4:]))
	return block
}

func (p place) check(block []byte) error {
	if len(block) < sealBytes || binary.LittleEndian.Uint32(block) != p.checksum(block[4:]) {
		return damaged(fmt.Sprint("the block at byte ", p.offset, " fails its checksum"))
	}
	return nil
}

// unseal returns a block's content, which is part of the block or else of room.
func (p place) unseal(block []byte, room *[]byte) ([]byte, error) {
	if err := p.check(block); err != nil {
		return nil, err
	}
	kind, content := block[4], block[sealBytes:]
	if kind == plainBlock {
		return content, nil
	}
	size, err := s2.DecodedLen(content)
	if kind != compressedBlock || err != nil || size > mostCompressedBytes {
		return nil, damaged("a block is of no known kind")
	}
	content, err = s2.Decode((*room)[:cap(*room)], content)
	if err != nil {
		return nil, damaged("a block cannot be decompressed")
	}
	*room = content
	return content, nil
}

// row is one entry of a run. Its name is its key without the table's prefix, so a file suits any copy of its table.
type row struct {
	name, value []byte
	deleted     bool
}

// appendRow leaves out the first bytes of the name, which the row before it shares.
func appendRow(block []byte, next row, shared int) []byte {
	valueCode := uint64(len(next.value)) + 1
	if next.deleted {
		valueCode = 0
	}
	block = binary.AppendUvarint(block, uint64(shared))
	block = binary.AppendUvarint(block, uint64(len(next.name)-shared))
	block = binary.AppendUvarint(block, valueCode)
	return append(append(block, next.name[shared:]...), next.value...)
}

func sharedBytes(a, b []byte) (count int) {
	most := min(len(a), len(b))
	for count+8 <= most && binary.LittleEndian.Uint64(a[count:]) == binary.LittleEndian.Uint64(b[count:]) {
		count += 8
	}
	for count < most && a[count] == b[count] {
		count++
	}
	return count
}

// rowReader walks what appendRow wrote. The name is its own memory, and the value is the block's.
type rowReader struct {
	row
	rest      []byte
	malformed bool
}

var errMalformedRow = damaged("a row runs past its block")

func (r *rowReader) start(content []byte) {
	r.name = r.name[:0]
	r.rest = content
	r.malformed = false
}

func (r *rowReader) next() bool {
	rest := r.rest
	if len(rest) == 0 {
		return false
	}
	var shared, unshared, valueCode uint64
	if len(rest) >= 3 && rest[0]|rest[1]|rest[2] < 0x80 {
		shared, unshared, valueCode, rest = uint64(rest[0]), uint64(rest[1]), uint64(rest[2]), rest[3:]
	} else {
		shared, unshared, valueCode = r.number(), r.number(), r.number()
		rest = r.rest
	}
	valueBytes := max(valueCode, 1) - 1
	if r.malformed || shared > uint64(len(r.name)) || unshared > uint64(len(rest)) || valueBytes > uint64(len(rest))-unshared {
		r.rest, r.malformed = nil, true
		return false
	}
	end := unshared + valueBytes
	r.name = append(r.name[:shared], rest[:unshared]...)
	r.value = rest[unshared:end:end]
	r.deleted = valueCode == 0
	r.rest = rest[end:]
	return true
}

func (r *rowReader) number() uint64 {
	number, size := binary.Uvarint(r.rest)
	if size <= 0 {
		r.malformed = true
		return 0
	}
	r.rest = r.rest[size:]
	return number
}
