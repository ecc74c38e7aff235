package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// The cut leaves 200 KiB of entries, which is more than a log keeps unless its state is larger still.
func TestAReturningRegionGetsEntriesOrTheAgreedStateWhicheverIsLess(t *testing.T) {
	t.Parallel()
	for keys, wantSnapshots := range map[int]uint64{10: 3, 400: 0} {
		t.Run(fmt.Sprint(keys, " KiB"), func(t *testing.T) {
			stageWith(t, 1, func(shape *Shape) {
				fullSize(shape)
				shape.Limits.LogBytes, shape.Limits.CheckpointInterval = 64<<10, time.Second
			}, func(s scene) {
				value := strings.Repeat("x", 1<<10)
				s.Together(keys, func(key int) { s.visit(eu).gets(strong, fmt.Sprint("SET ", key, " ", value), "OK") })
				s.Sleep(3 * time.Second)
				before := s.counter(ap, "snapshots installed")
				heal := s.cutOff(ap)
				for range 170 {
					s.visit(eu).gets(strong, "SET hot "+value, "OK")
				}
				s.visit(eu).gets(strong, "SET hot last", "OK")
				s.Sleep(3 * time.Second)
				heal()
				s.Sleep(3 * time.Second)
				s.visit(ap).gets(strong, "GET hot", "last")
				snapshots := s.counter(ap, "snapshots installed") - before
				s.expect(snapshots == wantSnapshots, "ap took %d snapshots, not %d", snapshots, wantSnapshots)
			})
		})
	}
}

// The entries are well within LogBytes, and would each have to be applied.
func TestAReturningRegionGetsASmallAgreedStateInPlaceOfManyEntries(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		heal := s.cutOff(ap)
		for range 250 {
			s.visit(eu).gets(strong, "SET hot "+strings.Repeat("x", 200<<10), "OK")
		}
		s.visit(eu).gets(strong, "SET hot last", "OK")
		s.Sleep(2 * s.Limits.CheckpointInterval)
		heal()
		s.settlesOn("GET hot", "last")
		s.expect(s.counter(ap, "snapshots installed") >= 3, "ap took the entries")
	})
}
