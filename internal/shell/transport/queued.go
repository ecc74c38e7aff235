package transport

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"sync"
)

// A lane copies each frame that must wait. Whole pieces of it go to storage that is used again, since fresh
// memory takes several times as long to fill, and a backlog would bring the next collection nearer with every frame.
const pieceBytes = writeBufferBytes

var pieces = sync.Pool{New: func() any { return new([pieceBytes]byte) }}

// queuedFrame is a copy of a frame.
type queuedFrame struct {
	whole []*[pieceBytes]byte
	rest  []byte
}

func queueCopy(frame []byte) queuedFrame {
	whole := make([]*[pieceBytes]byte, len(frame)/pieceBytes)
	for index := range whole {
		whole[index] = pieces.Get().(*[pieceBytes]byte)
		frame = frame[copy(whole[index][:], frame):]
	}
	return queuedFrame{whole, bytes.Clone(frame)}
}

// writeTo is writeFrame, after which the frame may not be used.
func (f queuedFrame) writeTo(writer *bufio.Writer) {
	writer.Write(binary.BigEndian.AppendUint32(writer.AvailableBuffer(), uint32(len(f.whole)*pieceBytes+len(f.rest))))
	for _, piece := range f.whole {
		writer.Write(piece[:])
		pieces.Put(piece)
	}
	writer.Write(f.rest)
}
