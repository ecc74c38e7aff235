package consensus

import (
	"testing"
	"time"
)

func TestALogGivesUpOnItsKeysOnlyWhenTheDiskIsSilent(t *testing.T) {
	const heartbeat, tick, begun = 40 * time.Millisecond, 5 * time.Millisecond, time.Hour
	for name, example := range map[string]struct {
		fetches    int
		busy       time.Duration // the core, just after it has sent for them
		othersMove time.Duration // for how long other logs' fetches go on ending
		diskDelay  time.Duration
		givesUp    time.Duration
	}{
		"a few keys":         {fetches: 3, givesUp: heartbeat},
		"a swamped disk":     {fetches: 5, diskDelay: 50 * time.Millisecond, givesUp: 405 * time.Millisecond},
		"a hung disk":        {fetches: 5, diskDelay: time.Hour, givesUp: time.Second},
		"many keys":          {fetches: 2000, givesUp: time.Second},
		"a long event":       {fetches: 2000, busy: 3 * time.Second, givesUp: 4*time.Second - heartbeat},
		"behind another log": {fetches: 3, othersMove: 2 * time.Second, givesUp: 2*time.Second + heartbeat},
		"behind it for ever": {fetches: 3, othersMove: time.Hour, givesUp: 20 * time.Second},
	} {
		var vigil fetchVigil
		vigil.hear(begun, 0)
		passed := example.busy
		for vigil.hopes(begun+passed, int(min(passed, example.othersMove)), example.fetches, heartbeat, example.diskDelay) {
			passed += tick
		}
		if passed != example.givesUp {
			t.Errorf("%s: it gave up after %v, not %v", name, passed, example.givesUp)
		}
	}
}
