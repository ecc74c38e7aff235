package host

import (
	"context"
	"log/slog"
	"sync/atomic"
)

// mostWaitingLines is how many may wait for a slow output. Later ones are counted and dropped.
const mostWaitingLines = 1024

// unblocking returns a logger that never keeps its caller waiting. The core logs
// most when a disk is slow, and that may be the very disk that holds the log.
func unblocking(logger *slog.Logger) *slog.Logger {
	queue := &lineQueue{lines: make(chan func(), mostWaitingLines)}
	go func() {
		for write := range queue.lines {
			if write(); len(queue.lines) == 0 && queue.dropped.Load() > 0 {
				logger.Warn("the log's output was too slow, so lines were dropped", "lines", queue.dropped.Swap(0))
			}
		}
	}()
	return slog.New(queuedHandler{logger.Handler(), queue})
}

type lineQueue struct {
	lines   chan func()
	dropped atomic.Int64
}

type queuedHandler struct {
	slog.Handler
	queue *lineQueue
}

func (h queuedHandler) Handle(ctx context.Context, record slog.Record) error {
	record = record.Clone()
	select {
	case h.queue.lines <- func() { _ = h.Handler.Handle(ctx, record) }: // there is nowhere to report a failure
	default:
		h.queue.dropped.Add(1)
	}
	return nil
}

func (h queuedHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return queuedHandler{h.Handler.WithAttrs(attributes), h.queue}
}

func (h queuedHandler) WithGroup(name string) slog.Handler {
	return queuedHandler{h.Handler.WithGroup(name), h.queue}
}
