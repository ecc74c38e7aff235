package transport

import (
	"bufio"
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxQueuedBytes bounds what waits for one peer; later frames are dropped.
	// The frame that crosses the bound is kept, so any frame can be sent.
	maxQueuedBytes = 32 << 20
	// leastQueuedBytes is what each connection may have all the same, so that one which is stuck stops no other.
	leastQueuedBytes = 1 << 20
	// frameOverheadBytes is charged for each frame, so that tiny ones are bounded too.
	frameOverheadBytes = 64
	writeBufferBytes   = 64 << 10
	redialInterval     = 20 * time.Millisecond
	// A connection is dead if it cannot take stallBytes within stallTimeout.
	stallBytes   = 256 << 10
	stallTimeout = 5 * time.Second
)

// outbox sends to one peer, over a connection that it makes when there is
// something to send. What it cannot send it drops, since the protocol resends
// what still matters.
type outbox struct {
	connect   func(context.Context) (net.Conn, error)
	logger    *slog.Logger
	filled    chan struct{}
	peerBytes *atomic.Int64 // the sum of bytes over all the peer's outboxes

	mutex sync.Mutex
	queue []queuedFrame
	bytes int // queued or being written

	// The link is run's while bytes is not zero.
	link      *link
	complaint string
}

// link is one connection of an outbox.
type link struct {
	connection net.Conn
	writer     *bufio.Writer
	socket     *promptSocket // nil unless DialTCP made it
	closed     atomic.Bool
}

func (o *outbox) add(frame []byte) (kept bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	before := o.bytes
	switch {
	case o.bytes >= leastQueuedBytes && o.peerBytes.Load() >= maxQueuedBytes:
		return false
	case o.bytes == 0 && o.link.sendNow(frame):
		if o.bytes = len(o.link.socket.waiting()); o.bytes == 0 {
			return true
		}
	default:
		o.queue = append(o.queue, queueCopy(frame))
		o.bytes += len(frame) + frameOverheadBytes
	}
	o.peerBytes.Add(int64(o.bytes - before))
	select {
	case o.filled <- struct{}{}:
	default:
	}
	return true
}

// sendNow gives a small frame to the kernel without waiting, which saves waking
// the outbox's goroutine. Whatever the kernel has no room for is left in the socket.
func (l *link) sendNow(frame []byte) (taken bool) {
	if l == nil || l.socket == nil || l.closed.Load() || headerBytes+len(frame) > l.writer.Available() {
		return false
	}
	_, err := l.connection.Write(appendFrame(l.writer.AvailableBuffer(), frame))
	return err == nil // otherwise the goroutine meets the failure too, and dials again
}

func (o *outbox) run(ctx context.Context) {
	var frames []queuedFrame
	for {
		select {
		case <-o.filled:
		case <-ctx.Done():
			return
		}
		o.mutex.Lock()
		frames, o.queue = o.queue, frames[:0]
		taken := o.bytes
		o.mutex.Unlock()

		if taken == 0 {
			continue
		}
		err := o.write(ctx, frames)
		clear(frames)
		o.mutex.Lock()
		o.bytes -= taken
		o.peerBytes.Add(-int64(taken))
		o.mutex.Unlock()
		if err != nil && ctx.Err() == nil {
			o.complain(err)
			time.Sleep(redialIntervalAfter(err))
		}
	}
}

func redialIntervalAfter(failure error) time.Duration {
	if _, removed := errors.AsType[removedError](failure); removed {
		return removedRedialInterval
	}
	return redialInterval
}

func (o *outbox) write(ctx context.Context, frames []queuedFrame) error {
	if o.link == nil || o.link.closed.Load() {
		connection, err := o.connect(ctx)
		if err != nil {
			return err
		}
		o.link = &link{connection: connection, socket: makePrompt(connection)}
		o.link.writer = bufio.NewWriterSize(o.link, writeBufferBytes)
		go o.link.watch(ctx)
		if o.complaint != "" {
			o.logger.Info("reached a peer")
			o.complaint = ""
		}
	}
	for _, frame := range frames {
		frame.writeTo(o.link.writer)
	}
	err := o.link.writer.Flush()
	if err == nil {
		err = o.link.drain()
	}
	if err != nil {
		o.link.close()
	}
	return err
}

// complain logs once for each outage, and once more for each new kind of refusal.
func (o *outbox) complain(err error) {
	if o.complaint == "" || errors.Is(err, ErrRefused) && err.Error() != o.complaint {
		o.complaint = err.Error()
		o.logger.Warn("cannot reach a peer", "error", err)
	}
}

// watch notices at once when the peer, who never writes, hangs up. Otherwise
// the first frames for its next life would go down the old connection.
func (l *link) watch(ctx context.Context) {
	defer context.AfterFunc(ctx, l.close)()
	l.connection.Read(make([]byte, 1))
	l.close()
}

func (l *link) close() {
	l.closed.Store(true)
	l.connection.Close()
}

// Write fails when the connection stops making progress, however large the content.
func (l *link) Write(content []byte) (written int, err error) {
	for written < len(content) && err == nil {
		l.connection.SetWriteDeadline(time.Now().Add(stallTimeout))
		var count int
		count, err = l.connection.Write(content[written:min(written+stallBytes, len(content))])
		if written += count; err == nil {
			err = l.drain()
		}
	}
	return written, err
}

func (l *link) drain() error {
	if l.socket == nil {
		return nil
	}
	return l.socket.drain()
}
