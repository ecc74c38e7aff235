package admin

import (
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/status"
)

func TestStatusSaysWhatARepairWaitsFor(t *testing.T) {
	for _, need := range needs {
		for serving, opening := range map[bool]string{false: "REFUSING", true: "Serving older data"} {
			answers := healthy()
			report := answers[0].Report
			report.Phase, report.Replicas = Running, report.Replicas[:1]
			replica := &report.Replicas[0]
			replica.Regional = status.Group{Role: "leader", Leader: answers[0].Name}
			replica.Repairing, replica.Serving, replica.Awaits = true, serving, need.Need
			var text strings.Builder
			Summarize(answers).Print(&text)
			said := strings.Join(strings.Fields(text.String()), " ")
			if !strings.Contains(said, opening+" in us: shard 0, until "+need.what) || !strings.Contains(said, need.remedy) {
				t.Errorf("a shard that awaits %q is described so:\n%s", need.Need, &text)
			}
			// A load balancer must go on sending clients to a region that can serve them.
			if obstacle := report.Obstacle(command.Causal); (obstacle == "") != serving {
				t.Errorf("with serving %v, the obstacle is %q", serving, obstacle)
			}
		}
	}
}
