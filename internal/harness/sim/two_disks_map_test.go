package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/placement"
	"github.com/quayside/tidemark/internal/model/status"
)

// Two disks are enough for a map to be believed. This one was given up, and has taken a shard from the machine with the last copy of a write.
func TestAMapThatTwoDisksBringBackLosesNothing(t *testing.T) {
	t.Parallel()
	for _, removed := range []bool{false, true} {
		for _, leaving := range []int{1, 2} {
			for _, silent := range []bool{false, true} {
				t.Run(fmt.Sprintf("removed %v, %d leave, silent %v", removed, leaving, silent), func(t *testing.T) {
					stageWith(t, 1, func(shape *Shape) { sized(5, 2)(shape); shape.Limits.DeadAfter = 20 * time.Second }, func(s scene) {
						s.twoDisksBringAMapBack(leaving, removed, silent)
					})
				})
			}
		}
	}
}

func (s scene) twoDisksBringAMapBack(leaving int, removed, silent bool) {
	key, holders := s.keyIn(1, "n"), s.roster(1, us)
	s.must(s.in(us)[0], causal, nil, "INCRBY", key, "1")
	successors := slices.DeleteFunc(slices.Clone(s.in(us)), func(m *world.Machine) bool { return slices.Contains(holders, m) })
	leavers, keeper := holders[3-leaving:], holders[2]
	var h *lostHistory
	if removed {
		h = s.removeAll(leavers, nil)
	} else {
		s.Sleep(4 * time.Second)
		h = &lostHistory{scene: s, older: backUp(s.Machines)}
		h.changeEach(leavers, placement.Drain)
		s.expect(s.Until(time.Minute, func() bool {
			return all(leavers, func(m *world.Machine) bool { return len(s.Map.Held(m.ID)) == 0 })
		}), "the machines are not drained")
		h.keepDisks()
	}
	s.restoreAllButFirstShard(h.older, successors[0], 1)
	s.Sleep(10 * time.Second)

	rejoin := s.isolate(s.in(us)...)
	holders[1].Kill()
	s.Sleep(100 * time.Millisecond)
	s.visitAt(keeper).gets(causal, "INCRBY "+key+" 10", "11")
	if silent {
		keeper.Kill()
	}
	holders[0].ReplaceDisk(world.EmptyImage())
	holders[1].Start()
	for _, machine := range successors {
		machine.ReplaceDisk(h.givenUp(machine))
	}
	startAll(successors)
	s.Sleep(10 * time.Second)
	rejoin()
	s.Sleep(3 * time.Second)
	holders[0].Start()
	s.Sleep(30 * time.Second)
	for _, machine := range append(holders[:2:2], successors...) {
		s.visitAt(machine).gets(causal, "GET "+key, "11", "NOQUORUM")
	}
	if removed { // The map has been believed, so the machines must be added again.
		namesKeeper := func(g status.Group) bool {
			return slices.Contains(slices.Concat(g.WaitingFor, g.Unrelated), keeper.Name)
		}
		s.expect(s.reports(namesKeeper), "status does not name %v", keeper)
		keeper.Start()
		s.Sleep(5 * time.Second)
		h.takeLeaversBack()
	}
	keeper.Start()
	s.endsWith("GET "+key, "11")
}
