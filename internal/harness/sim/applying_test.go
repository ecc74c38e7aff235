package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// The follower is applying a backlog a chunk at a time, and truncating its log in between, when its leader dies.
func TestAMemberCampaignsInTheMiddleOfApplying(t *testing.T) {
	stageWith(t, 3, func(shape *Shape) {
		fullSize(shape)
		shape.Limits.LogBytes, shape.Limits.ChunkBytes, shape.Limits.CheckpointInterval = 1, 64<<10, time.Millisecond
		shape.SyncTime = 100 * time.Microsecond
	}, func(s scene) {
		s.Sleep(4 * time.Second)
		defer s.isolate(s.in(us)...)()
		leader, laggard, third := s.cast(us)
		value, release := strings.Repeat("v", 60<<10), s.Network.Hold(leader, laggard)
		for index := range 60 {
			s.Go(func() { s.visitAt(leader).ask(causal, fmt.Sprint("SET k", index, " ", value)) })
			s.Sleep(time.Millisecond)
		}
		s.Sleep(20 * time.Millisecond)
		usual := s.FlushDelay
		s.FlushDelay = 20 * time.Millisecond
		release()
		leader.Kill()
		heal := s.isolate(third) // so that it is the laggard who campaigns
		s.Sleep(time.Second)
		s.FlushDelay = usual
		heal()
		s.comesToGet(func() *visitor { return s.visitAt(laggard) }, "EXISTS k0", "1")
		leader.Start()
	})
}
