package console

import (
	"context"
	"sync"
	"time"

	"github.com/quayside/tidemark/internal/ops/admin"
)

const (
	// A survey is reused for a second, or longer in a large cluster: no more than this many nodes are asked each second.
	shortestPause  = time.Second
	nodesPerSecond = 60
	// window is about how far back rates and latencies look.
	window = 5 * time.Second
	// After nobody has looked for this long, the next view starts afresh.
	forgetAfter = 6 * window
)

// watcher shares surveys among viewers, and keeps the few that the window spans.
type watcher struct {
	keyless bool

	mutex   sync.Mutex
	surveys []survey // oldest first
	latest  view
	trends  trends
}

func (w *watcher) look(ctx context.Context, members func() []admin.Member) view {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if count := len(w.surveys); count > 0 && time.Since(w.surveys[count-1].at) < pause(len(w.latest.Nodes)) {
		return w.latest
	}
	// Other viewers get this survey too, so it goes on if this one leaves.
	ctx = context.WithoutCancel(ctx)
	newest := takeSurvey(ctx, members(), w.keyless)
	if count := len(w.surveys); count > 0 {
		newest.layout = w.surveys[count-1].layout
		newest.moves = w.surveys[count-1].moves
	}
	newest.followUp(ctx)
	w.add(newest)
	return w.latest
}

func (w *watcher) add(newest survey) {
	w.surveys = append(w.surveys, newest)
	for len(w.surveys) > 1 && (newest.at.Sub(w.surveys[1].at) >= window || newest.at.Sub(w.surveys[0].at) > forgetAfter) {
		w.surveys = w.surveys[1:]
	}
	w.latest = describe(w.surveys[0], newest)
	w.latest.Tasks = w.trends.estimate(newest.moves, w.latest.Tasks, newest.at)
}

func pause(nodes int) time.Duration {
	return max(shortestPause, time.Duration(nodes)*time.Second/nodesPerSecond)
}
