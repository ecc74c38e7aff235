package admin

import (
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/status"
)

func TestWhatKeepsANodeFromBeingReady(t *testing.T) {
	for want, spoil := range map[string]func(*Report){
		"starting":    func(r *Report) { r.Phase = Starting },
		"stalled":     func(r *Report) { r.Phase = Stalled },
		"disk":        func(r *Report) { r.DiskFull = true },
		"stopping":    func(r *Report) { r.Unwell = "it is stopping" },
		"catching up": func(r *Report) { r.Replicas[0].Regional.Role = "catching up" },
		"repaired":    func(r *Report) { r.Replicas[0].Repairing = true },
		"no leader":   func(r *Report) { r.Replicas[0].Regional.Leader = "" },
	} {
		report := &Report{Phase: Running}
		report.Replicas = []status.Replica{{Regional: status.Group{Role: "follower", Leader: "us-1"}}}
		if report.Obstacle(command.Causal) != "" || report.Obstacle(command.Strong) == "" {
			t.Fatal("a node with no strong leader should be ready for causal requests alone")
		}
		spoil(report)
		if got := report.Obstacle(command.Causal); !strings.Contains(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
