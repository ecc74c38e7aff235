package consensus

import (
	"testing"
	"time"
)

func TestALogGivesUpOnItsKeysOnlyWhenTheDiskIsSilent(t *testing.T) {
	const heartbeat, tick, begun = 40 * time.Millisecond, 5 * time.Millisecond, time.Hour
	for name, example := range map[string]struct {
		busy       time.Duration // the core, just after it has sent for them
		othersMove time.Duration // for how long other logs' fetches go on ending
		givesUp    time.Duration
	}{
		"a silent disk":      {givesUp: time.Second},
		"a long event":       {busy: 3 * time.Second, givesUp: 4*time.Second - heartbeat},
		"behind another log": {othersMove: 2 * time.Second, givesUp: 3 * time.Second},
		"behind it for ever": {othersMove: time.Hour, givesUp: 20 * time.Second},
	} {
		var vigil fetchVigil
		vigil.hear(begun, 0)
		passed := example.busy
		for vigil.hopes(begun+passed, int(min(passed, example.othersMove)), heartbeat) {
			passed += tick
		}
		if passed != example.givesUp {
			t.Errorf("%s: it gave up after %v, not %v", name, passed, example.givesUp)
		}
	}
}
