package monitor

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/ops/admin"
)

// reportLife is how long probes reuse a report. Anyone may send them, and each new report takes a turn of the core.
const reportLife = 100 * time.Millisecond

type probes struct {
	report func() admin.Report
	latest atomic.Pointer[datedReport]
}

type datedReport struct {
	admin.Report
	at time.Time
}

func (p *probes) recent() *admin.Report {
	latest := p.latest.Load()
	if latest == nil || time.Since(latest.at) > reportLife {
		latest = &datedReport{p.report(), time.Now()}
		p.latest.Store(latest)
	}
	return &latest.Report
}

// health fails only for what a restart might mend. A node may take long to start, and should be left to.
func (p *probes) health(reply http.ResponseWriter, _ *http.Request) {
	phase := p.recent().Phase
	if phase == admin.Stalled {
		reply.WriteHeader(http.StatusServiceUnavailable)
	}
	fmt.Fprintln(reply, phase)
}

func (p *probes) readiness(reply http.ResponseWriter, request *http.Request) {
	level := command.Causal
	switch request.URL.Query().Get("level") {
	case "strong":
		level = command.Strong
	case "", "causal", "eventual":
	default:
		http.Error(reply, "level must be eventual, causal or strong", http.StatusBadRequest)
		return
	}
	if obstacle := p.recent().Obstacle(level); obstacle != "" {
		http.Error(reply, "not ready: "+obstacle, http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(reply, "ready")
}
