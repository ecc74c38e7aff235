package logstore

import (
	"fmt"
	"hash/crc32"

	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// Format numbers the layout of the manifest and the segments.
const Format = 1

// manifest says which segments the store consists of.
type manifest struct {
	first       segmentID // the others follow it without a gap
	firstCommit uint64    // the number of the first commit in them
	nextCommit  uint64    // at least the commits before this one are durable
	sizes       []int     // of each segment's file
}

func (m manifest) encode() []byte {
	var w wire.Writer
	w.Byte(Format)
	w.Uint(uint64(m.first.salt))
	w.Uint(uint64(m.first.number))
	w.Uint(m.firstCommit)
	w.Uint(m.nextCommit)
	for _, size := range m.sizes {
		w.Uint(uint64(size))
	}
	return byteOrder.AppendUint32(w.Bytes, crc32.Checksum(w.Bytes, castagnoli))
}

func decodeManifest(content []byte) (manifest, error) {
	end := len(content) - crc32.Size
	if end <= 0 || crc32.Checksum(content[:end], castagnoli) != byteOrder.Uint32(content[end:]) {
		return manifest{}, damaged("%s is not as it was written", manifestFile)
	}
	r := wire.NewReader(content[:end])
	format := r.Byte()
	if format != Format {
		return manifest{}, fmt.Errorf("the log store has format %d, not %d: %w", format, Format, disk.ErrFormat)
	}
	m := manifest{first: segmentID{uint32(r.Uint()), uint32(r.Uint())}, firstCommit: r.Uint(), nextCommit: r.Uint()}
	for r.More() {
		m.sizes = append(m.sizes, int(r.Uint()))
	}
	return m, r.Err()
}

// id returns that of the segment at an index in the list, or beyond it.
func (m manifest) id(index int) segmentID {
	return segmentID{m.first.salt, m.first.number + uint32(index)}
}

func damaged(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", disk.ErrDamaged, fmt.Sprintf(format, arguments...))
}
