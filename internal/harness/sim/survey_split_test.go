package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// takesForStopped surveys a shard twice, since it may take one to find that out.
func (s scene) takesForStopped(at *world.Machine, shard int) bool {
	return slices.ContainsFunc([]time.Duration{time.Second, time.Second}, func(timeout time.Duration) bool {
		survey := command.Survey([]byte(s.keyIn(shard, "any")))
		survey.Timeout = timeout
		return at.Call(&survey).Error == command.ErrShardStopped
	})
}

// Every shard has a majority on one side, where it goes on showing writes.
func TestASurveyTakesNoShardForStoppedThatWorksBeyondASplit(t *testing.T) {
	for _, smallSideHearsAbroad := range []bool{true, false} {
		stageWith(t, 2, sized(5, 5), func(s scene) {
			s.Sleep(4 * time.Second)
			small, large := s.in(us)[:2], s.in(us)[2:]
			askers, unheard := s.in(us), large
			if !smallSideHearsAbroad { // to the large side, that is as if they had died
				askers, unheard = small, s.except(small)
			}
			heal := s.Network.Separate(small, unheard)
			s.Sleep(5 * time.Second)
			s.Together(len(askers)*s.shape.Shards, func(index int) {
				asker, shard := askers[index%len(askers)], index/len(askers)
				s.expect(!s.takesForStopped(asker, shard), "%v takes shard %d for stopped", asker, shard)
			})
			heal()
		})
	}
}

func TestASurveyHearsALoneVoter(t *testing.T) {
	stageLonely(t, 1, sized(5, 5), func(l lonely) {
		l.kill(l.second)
		l.Sleep(5 * time.Second)
		for _, machine := range slices.DeleteFunc(l.in(us), func(m *world.Machine) bool { return !m.Up() }) {
			survey := command.Survey([]byte(l.keyIn(loneShard, "any")))
			survey.Timeout = time.Second
			refusal := machine.Call(&survey).Error
			l.expect(refusal == nil, "the survey gave %v", refusal)
		}
	})
}

// Two machines of us are parted from all but ap. To either side of us, the other looks dead, and so does one region.
// A survey on the large side does without the small side's shards, so those must show nothing that the rest lack.
func TestTheSmallSideOfASplitRegionShowsNothingThatASurveyWouldMiss(t *testing.T) {
	stageWith(t, 2, sized(5, 5), func(s scene) {
		s.Sleep(6 * time.Second)
		const onSmallSide, onLargeSide = 0, 2
		side := slices.Concat(s.roster(onSmallSide, us)[:2], s.in(ap))
		heal := s.Network.Separate(side, s.except(side))
		s.Sleep(7 * time.Second)
		writer, effect := s.visit(ap), s.keyIn(onSmallSide, "effect")
		writer.gets(causal, "SET "+s.keyIn(onLargeSide, "cause")+" new", "OK")
		writer.gets(causal, "SET "+effect+" new", "OK")
		s.expect(s.takesForStopped(s.roster(onLargeSide, us)[0], onSmallSide), "the large side can tell that the shard works")
		writer.machine = side[0]
		writer.gets(causal, "GET "+effect, "BEHIND")
		heal()
	})
}

// Each of those might be the side that shows more.
func TestASurveyDoesWithoutNoShardUnlessItHearsMostOfItsRegionAndAnother(t *testing.T) {
	for nodes, away := range map[int][]hlc.Region{4: {ap}, 5: {eu, ap}} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			stageWith(t, 1, sized(nodes, nodes), func(s scene) {
				s.Sleep(4 * time.Second)
				side := slices.Clone(s.roster(0, us)[:2])
				for _, region := range away {
					side = append(side, s.in(region)...)
				}
				heal := s.Network.Separate(side, s.except(side))
				s.Sleep(5 * time.Second)
				s.expect(!s.takesForStopped(s.roster(0, us)[2], 0), "it takes the shard for stopped")
				heal()
			})
		})
	}
}
