package sim

import (
	"fmt"
	"testing"
	"time"
)

// A question that was asked a while ago must not use up the patience of the next.
func TestATokenOfALostWriteIsRefusedSoonAfterAnother(t *testing.T) {
	stageWith(t, 2, withShards(4, 6), func(s scene) {
		for range 2 {
			shopper := s.visit(us)
			s.goOnFromSnapshots(func() { shopper.gets(causal, "SET cart new", "OK") })
			s.Sleep(time.Second)
			for _, machine := range s.in(eu) {
				for key := range 8 {
					there := *shopper
					there.machine = machine
					there.isMissingAWrite(causal, fmt.Sprint("GET other", key))
				}
			}
		}
		s.strikeEarlierDisks(s.in(us)...)
	})
}
