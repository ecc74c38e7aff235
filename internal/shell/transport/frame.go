package transport

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/quayside/tidemark/internal/model/command"
)

// MaxFrameBytes is the largest frame that can be sent.
const MaxFrameBytes = command.MaxFrameBytes

const (
	headerBytes = 4 // the frame's length, big-endian
	// trustedBytes is the most that is allocated on a peer's word alone, which a full frame of chunks stays within.
	// A stranger's word is good for only strangerBytes.
	trustedBytes, strangerBytes = 1536 << 10, 256 << 10
)

// writeFrame leaves any error for Flush to report.
func writeFrame(writer *bufio.Writer, frame []byte) {
	writer.Write(binary.BigEndian.AppendUint32(writer.AvailableBuffer(), uint32(len(frame))))
	writer.Write(frame)
}

func appendFrame(buffer, frame []byte) []byte {
	return append(binary.BigEndian.AppendUint32(buffer, uint32(len(frame))), frame...)
}

func readFrame(reader *bufio.Reader, limit int) ([]byte, error) {
	return readGrowingFrame(reader, limit, strangerBytes, slices.Grow)
}

// readGrowingFrame calls grow for the room that a frame needs beyond firstBytes.
func readGrowingFrame(reader *bufio.Reader, limit, firstBytes int, grow func(frame []byte, more int) []byte) ([]byte, error) {
	header, err := reader.Peek(headerBytes)
	if err != nil {
		return nil, err
	}
	announced := binary.BigEndian.Uint32(header)
	if announced > uint32(limit) {
		return nil, fmt.Errorf("a frame of %d bytes is over the limit of %d", announced, limit)
	}
	reader.Discard(headerBytes)
	size := int(announced)
	frame := make([]byte, min(size, firstBytes))
	for filled := 0; ; {
		if _, err := io.ReadFull(reader, frame[filled:]); err != nil {
			return nil, err
		}
		if filled = len(frame); filled == size {
			return frame, nil
		}
		more := min(size-filled, 3*filled)
		frame = grow(frame, more)[:filled+more]
	}
}

// frameIsBuffered reports whether readFrame would return without waiting.
func frameIsBuffered(reader *bufio.Reader) bool {
	if reader.Buffered() < headerBytes {
		return false
	}
	header, _ := reader.Peek(headerBytes)
	return binary.BigEndian.Uint32(header) <= uint32(reader.Buffered()-headerBytes)
}
