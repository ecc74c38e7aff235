package replica

import (
	"time"

	"github.com/quayside/tidemark/internal/model/status"
)

// spanWatch follows the replica's spans, only so that an operator can be told how long they will take.
type spanWatch struct {
	*shardLogs

	status.Spans
	// The step had done firstBytes at beganAt.
	firstBytes int
	beganAt    time.Duration
}

func (w *spanWatch) tick() {
	var now status.Spans
	switch p := w.regional.SpanProgress(); {
	case p.Folding > 0:
		now = status.Spans{Step: status.FoldingSpans, DoneBytes: p.Folded, TotalBytes: p.Folding}
	case p.Received < p.Arriving:
		now = status.Spans{Step: status.ReceivingSpans, DoneBytes: p.Received, TotalBytes: p.Arriving}
	case p.Arriving > 0:
		now = status.Spans{Step: status.AwaitingLeap, DoneBytes: p.Received, TotalBytes: p.Arriving}
	}
	if now.Step != w.Step || now.DoneBytes < w.DoneBytes {
		w.firstBytes = now.DoneBytes
		w.beganAt = w.Clock.Elapsed()
	}
	if gained := now.DoneBytes - w.firstBytes; gained > 0 {
		now.SecondsLeft = w.Clock.Since(w.beganAt).Seconds() * float64(now.TotalBytes-now.DoneBytes) / float64(gained)
	}
	w.Spans = now
}
