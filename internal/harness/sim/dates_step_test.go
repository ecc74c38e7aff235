package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/version"
)

func TestDatesFollowAStepOfTheClocksAtTheOldestVersion(t *testing.T) {
	t.Parallel()
	for _, step := range []time.Duration{time.Hour, -time.Hour} {
		t.Run(step.String(), func(t *testing.T) {
			stageWith(t, 1, func(shape *Shape) {
				fullSize(shape)
				shape.Version = version.Oldest
			}, func(s scene) {
				setSkew(step, s.Machines...)
				s.Sleep(2 * time.Second)
				client := s.visit(us)
				client.gets(causal, fmt.Sprint("SET date v PXAT ", s.Wall().Add(step+2*time.Second).UnixMilli()), "OK")
				client.gets(causal, "GET date", "v")
				s.Sleep(3 * time.Second)
				client.gets(causal, "GET date", "nil")
			})
		})
	}
}
