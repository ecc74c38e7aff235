package server

import (
	"testing"
	"time"
)

func TestTimeShowsTheNodesClockBareAndAfterALevel(t *testing.T) {
	h := start(t, Limits{}, describe)
	h.mutex.Lock() // which the server takes as it accepts
	h.config.Now = func() time.Time { return time.Unix(1700000000, 42999) }
	h.mutex.Unlock()
	h.dial().script(
		"TIME", "[1700000000 42]",
		"STRONG "+tokenAt(5)+" TIMEOUT 10 time", "[[1700000000 42] "+tokenAt(5)+"]",
		"CAUSAL - TIME", "[[1700000000 42] "+tokenAt(0)+"]",
		"CAUSAL - TIME now", "(error) ERR wrong number of arguments for 'time' command",
		"CAUSAL nonsense TIME", "(error) BADTOKEN …",
	)
}
