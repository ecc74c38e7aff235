package sim

import (
	"fmt"
	"testing"
	"time"
)

// A move may begin long after the faults, as when it has waited for others. One that begins after
// 7 s would hand over just as the dead machine loses its vote.
func TestAMoveThatBeginsLateBesideADeadMachineAndALesserLaggardStallsNoWrite(t *testing.T) {
	t.Parallel()
	for _, lag := range []time.Duration{300 * time.Millisecond, 950 * time.Millisecond} {
		for _, after := range []time.Duration{7 * time.Second, 20 * time.Second} {
			t.Run(fmt.Sprint(lag, " after ", after), func(t *testing.T) {
				stageWith(t, 1, sized(4, 1), func(s scene) {
					s.Sleep(3 * time.Second)
					roster, newcomer := s.roster(0, us), s.in(us)[3]
					leaver, laggard, dead := roster[0], roster[1], roster[2]
					laggard.Lag = lag
					s.Sleep(2 * time.Second)
					dead.Crash()
					s.Sleep(after)
					s.drain(leaver)
					s.Together(40, func(index int) {
						s.Sleep(time.Duration(index) * 500 * time.Millisecond)
						request := parse(strong, "INCR", "sold")
						request.Timeout = lag + 500*time.Millisecond // only its publication needs the laggard
						refusal := newcomer.Call(&request).Error
						s.expect(refusal == nil, "write %d: %v", index, refusal)
					})
					dead.Start()
					s.awaitMove()
					laggard.Lag = 0
				})
			})
		}
	}
}
