package wake

import (
	"sync"
	"testing"
)

// Each side moves only after the other, so one lost signal would stop both for good.
func TestNoSignalIsLost(t *testing.T) {
	const each = 2000
	var mutex sync.Mutex
	conds := [2]Cond{{L: &mutex}, {L: &mutex}}
	moves := 0
	var sides sync.WaitGroup
	for side := range 2 {
		sides.Go(func() {
			for range each {
				mutex.Lock()
				for moves%2 != side {
					conds[side].Wait()
				}
				moves++
				mutex.Unlock()
				conds[1-side].Signal()
			}
		})
	}
	sides.Wait()
	if moves != 2*each {
		t.Errorf("there were %d moves", moves)
	}
}
