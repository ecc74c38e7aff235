package pebblestore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/bits"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/record"
)

// A write-ahead log is a series of blocks, each of which is a series of chunks. A record is one chunk or more.
// A chunk's header has a checksum of all that follows the length, and then these.
const (
	logBlockBytes = 32 << 10

	chunkLengthAt    = 4
	chunkKindAt      = 6
	chunkLogNumberAt = 7
	shortHeaderBytes = 11 // in a store's first log, which is begun before Pebble raises its format
	longHeaderBytes  = 19
)

// chunkKinds has all that a write-ahead log can hold: for each length of header a whole record, and a first, middle and last part.
var chunkKinds = map[byte]struct {
	headerBytes  int
	beginsRecord bool
}{
	5: {shortHeaderBytes, true}, 6: {shortHeaderBytes, true}, 7: {shortHeaderBytes, false}, 8: {shortHeaderBytes, false},
	9: {longHeaderBytes, true}, 10: {longHeaderBytes, true}, 11: {longHeaderBytes, false}, 12: {longHeaderBytes, false},
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// examineChunk looks at the start of the rest of a block. Size is zero unless the header could be one of this log's.
func examineChunk(rest []byte, logNumber uint32) (size int, sound, beginsRecord bool) {
	if binary.LittleEndian.Uint32(rest[chunkLogNumberAt:]) != logNumber {
		return 0, false, false
	}
	kind, known := chunkKinds[rest[chunkKindAt]]
	if size = kind.headerBytes + int(binary.LittleEndian.Uint16(rest[chunkLengthAt:])); !known || size > len(rest) {
		return 0, false, false
	}
	const rotation, addend = 15, 0xa282ead8 // with which Pebble masks a checksum
	checksum := crc32.Checksum(rest[chunkKindAt:size], castagnoli)
	return size, binary.LittleEndian.Uint32(rest) == bits.RotateLeft32(checksum, -rotation)+addend, kind.beginsRecord
}

// checkNoRecordIsStranded fails if a record begins soundly after a chunk that is bad, since Pebble would drop it.
// A store begins a record only when the one before is synced, so no crash leaves a log like that.
//
// Within the bytes that are known to have been synced it looks everywhere. Beyond them, a reused file has
// clients' old values, which may be made to look like chunks. So there it looks only where a block or a header leads.
func (r syncRecordFS) checkNoRecordIsStranded(name string, syncedBytes uint64) error {
	logNumber := r.numberOf(name)
	file, err := r.FS.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	block, broken := make([]byte, logBlockBytes), false
	for start := uint64(0); ; start += logBlockBytes {
		length, err := io.ReadFull(file, block)
		// A block's last few bytes may be padding. If they are a chunk, it is too short to be a record.
		for at := 0; at+longHeaderBytes <= length; {
			size, sound, beginsRecord := examineChunk(block[at:length], uint32(logNumber))
			if broken && sound && beginsRecord {
				return fmt.Errorf("%s has a sound record at byte %d, after one that is not as it was written", r.PathBase(name), start+uint64(at))
			}
			switch broken = broken || !sound; {
			case !sound && start+uint64(at) < syncedBytes:
				at++
			case size > 0:
				at += size
			default:
				at = length
			}
		}
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// checkIsNewestOrClosed is for a log that has no sync record. Before Pebble begins a log, it ends the one before with a header
// that has the next number, or else has no more need of it. It refuses a bad chunk in such a log, but does not miss that header.
func (r syncRecordFS) checkIsNewestOrClosed(name string) error {
	logNumber := r.numberOf(name)
	names, err := r.List(r.PathDir(name))
	isLater := func(other string) bool { return strings.HasSuffix(other, logSuffix) && r.numberOf(other) > logNumber }
	if err != nil || !slices.ContainsFunc(names, isLater) {
		return err
	}
	var content bytes.Buffer
	if err := r.read(name, wholeFile, &content); err != nil {
		return err
	}
	for rest := range slices.Chunk(content.Bytes(), logBlockBytes) {
		for len(rest) >= shortHeaderBytes {
			if binary.LittleEndian.Uint32(rest[chunkLogNumberAt:]) == uint32(logNumber)+1 {
				return nil
			}
			size, sound, _ := examineChunk(rest, uint32(logNumber))
			if !sound {
				break // at the block's padding
			}
			rest = rest[size:]
		}
	}
	return fmt.Errorf("%s has no sound receipt, and has lost its end", r.PathBase(name))
}

// checkEveryRecordIsSound is for a manifest that has no sync record. A crash leaves one so only before anything
// is added to it, and all that it has by then is synced. So it cannot have a torn end.
func (r syncRecordFS) checkEveryRecordIsSound(name string) error {
	file, err := r.FS.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	for records := record.NewReader(file, 0); ; {
		content, err := records.Next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err == nil {
			_, err = io.Copy(io.Discard, content)
		}
		if err != nil {
			return fmt.Errorf("%s has no sound receipt, and cannot be read to its end: %w", r.PathBase(name), err)
		}
	}
}
