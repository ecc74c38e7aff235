package admin

import (
	"testing"

	"github.com/quayside/tidemark/internal/model/status"
)

func TestStatusShowsTheEarliestStepOfABacklog(t *testing.T) {
	replicas := []status.Replica{
		{},
		{Spans: status.Spans{Step: status.FoldingSpans, TotalBytes: 90 << 20, SecondsLeft: 60}},
		{Spans: status.Spans{Step: status.ReceivingSpans, DoneBytes: 1 << 20, TotalBytes: 8 << 20, SecondsLeft: 6.2}},
		{Spans: status.Spans{Step: status.ReceivingSpans, DoneBytes: 2 << 20, TotalBytes: 4 << 20, SecondsLeft: 1}},
	}
	if got, want := spanProgress(replicas), ", backlog receiving: 3 of 12 MiB, 7 s left"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
	if got := spanProgress(replicas[:1]); got != "" {
		t.Errorf("got %q with no backlog", got)
	}
}
