package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/regional"
)

// A shard is stopped in eu, so its publications to another stay hidden abroad. They are more than one request
// may search. That shard's strong log is then recovered uncleanly, and has lost none of them.
func TestManyHiddenStrongWritesToAKeyStopNoCheckoutOfIt(t *testing.T) {
	const stopped, healthy = 0, 2
	stageWith(t, 1, sized(5, 5), func(s scene) {
		s.Sleep(4 * time.Second)
		off, key := s.roster(stopped, eu)[:2], s.keyIn(healthy, "sold")
		s.cutPower(off...)
		s.Sleep(4 * time.Second)
		for _, value := range append(slices.Repeat([]string{strings.Repeat("v", 1<<10)}, 40), "0") {
			s.visitAt(s.roster(healthy, eu)[0]).gets(strong, "SET "+key+" "+value, "OK")
		}
		rebooted := slices.Concat(s.roster(healthy, eu), s.roster(healthy, us)[:1], s.roster(healthy, ap)[:1])
		s.cutPower(rebooted...)
		startAll(rebooted)
		s.Sleep(2 * time.Second)
		for _, machine := range off {
			s.strike(machine)
		}
		s.Sleep(13 * time.Second)
		s.expect(s.leaderIs(us, healthy, func(m *regional.Machine) bool {
			_, _, size := m.Retained(eu)
			return size > 40<<10 && m.Position(eu).Revealed < m.LastWrite(eu)
		}), "us does not hide the writes")
		s.visitAt(s.roster(healthy, us)[1]).gets(strong, "ONCE id INCR "+key, "1")
		s.switchOnLater(off...)
	})
}
