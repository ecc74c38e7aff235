package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/hlc"
)

func TestSkewAloneCausesNoError(t *testing.T) {
	modelSeeds(t, func(shape *Shape) {
		fullSize(shape)
		shape.FlushDelay, shape.NodesPerRegion, shape.Shards = 0, 4, 4
		shape.Limits.TombstoneGrace = 0
	}, func(s scene) {
		s.Sleep(5 * time.Second)
		done := false
		s.Go(func() { s.troubleClocks(&done) })
		s.Go(func() { s.troubleClocks(&done) })
		end, cut := s.Now()+25*time.Second, s.Chance(0.5)
		if cut {
			s.Go(func() {
				for s.Now() < end {
					heal := s.isolate(s.in(s.anyRegion())...)
					s.Sleep(s.Between(0, 10*time.Second))
					heal()
					s.Sleep(s.Between(0, 5*time.Second))
				}
			})
		}
		s.Together(6, func(client int) {
			v, count := s.visit(hlc.Region(client%3)), 0
			for ; s.Now() < end; s.Sleep(s.Between(0, 200*time.Millisecond)) {
				level, region := pick(s.Random, eventual, causal, strong), s.anyRegion()
				if cut {
					region = v.machine.Region
				}
				v = v.handTo(region)
				shared := s.keyIn(s.Random.IntN(4), "shared")
				if answer := v.ask(level, pick(s.Random, "INCR ", "GET ", "DEL ")+shared); answer[0] >= 'A' && answer[0] <= 'Z' && (!cut || level != strong) {
					s.Failf("error", "%v at %v: %s", level, v.machine, answer)
				}
				count++
				v.gets(causal, fmt.Sprint("INCR own", client), fmt.Sprint(count))
				s.Counters["model: replies checked"] += 2
			}
		})
		done = true
		s.Sleep(15 * time.Second)
	})
}
