package archive

import (
	"encoding/binary"
	"io"
	"runtime"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// mostSlots is enough for over a gigabyte a second.
const mostSlots = 24

// compressor is shared by all the parts that are being written, so that the cores bound its memory, and not the shards.
type compressor struct {
	encoder *zstd.Encoder
	// slots has a token for each page that has been taken and not yet written.
	slots chan struct{}
}

var sharedCompressor = sync.OnceValues(func() (*compressor, error) {
	// In a single segment, a frame would ask its reader for a window as large as the page.
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(windowBytes), zstd.WithSingleSegment(false))
	return &compressor{encoder, make(chan struct{}, min(2*runtime.GOMAXPROCS(0), mostSlots))}, err
})

// frameWriter makes each page a zstd frame of its own, so that several can be compressed while the next is fetched.
// One core compresses more slowly than a node reads.
type frameWriter struct {
	*compressor
	frames chan chan []byte // in order
	// failed is closed when a write has set err, and drained after the last frame.
	failed, drained chan struct{}
	err             error
}

func newFrameWriter(to io.Writer) (*frameWriter, error) {
	shared, err := sharedCompressor()
	if err != nil {
		return nil, err
	}
	w := &frameWriter{compressor: shared, frames: make(chan chan []byte, cap(shared.slots)), failed: make(chan struct{}), drained: make(chan struct{})}
	go w.drain(to)
	return w, nil
}

func (w *frameWriter) drain(to io.Writer) {
	defer close(w.drained)
	for next := range w.frames {
		frame := <-next
		if w.err == nil {
			_, w.err = to.Write(frame)
			if w.err != nil {
				close(w.failed)
			}
		}
		<-w.slots
	}
}

// add keeps the page until it has been written. It fails if an earlier one has.
func (w *frameWriter) add(page Page) error {
	select {
	case <-w.failed:
		return w.err
	case w.slots <- struct{}{}:
	}
	frame := make(chan []byte, 1)
	w.frames <- frame
	go func() {
		sized := binary.BigEndian.AppendUint32(make([]byte, 0, 4+len(page)), uint32(len(page)))
		frame <- w.encoder.EncodeAll(append(sized, page...), make([]byte, 0, len(page)))
	}()
	return nil
}

// finish waits for every page.
func (w *frameWriter) finish() error {
	close(w.frames)
	<-w.drained
	return w.err
}
