package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
)

// A scanFlood is many steps of one scan, all sent at once to a leader whose disk is slow.
type scanFlood struct {
	scene
	leader *world.Machine

	gone                                    bool
	pending, refused, stepsBefore, maxReads int
}

const floodSteps = 40

func startScanFlood(s scene, timeout time.Duration) *scanFlood {
	leader, _, _ := s.cast(us)
	for number := range 10 {
		s.must(leader, causal, nil, "SET", fmt.Sprint("key", number), "v")
	}
	cursor, _ := s.scanStep([]*world.Machine{leader}, command.Past{}, "0")
	f := &scanFlood{scene: s, leader: leader, pending: floodSteps}
	f.stepsBefore = f.steps()
	leader.DiskDelay = 20 * time.Millisecond
	leader.Visit(func(n *node.Node) {
		for range floodSteps {
			request := parse(causal, "SCAN", cursor)
			request.Timeout = timeout
			request.CallerGone = func() bool { return f.gone }
			n.Serve(&request, f.count)
		}
	})
	return f
}

func (f *scanFlood) count(response command.Response) {
	f.pending--
	if response.Error != nil {
		f.refused++
	}
}

// steps returns how many of the flood's steps have gone to the disk.
func (f *scanFlood) steps() int { return int(f.counter(us, "scan steps")) - f.stepsBefore }

func (f *scanFlood) finish() {
	f.expect(f.Until(recoveryBound, func() bool {
		f.maxReads = max(f.maxReads, f.leader.BackgroundReads())
		return f.pending == 0
	}), "%d steps were never answered", f.pending)
	f.leader.DiskDelay = 0
}

func TestScansLeaveMostOfTheDiskToOthers(t *testing.T) {
	stageAtFullSize(t, nil, func(s scene) {
		flood := startScanFlood(s, 5*time.Second)
		flood.finish()
		s.expect(flood.refused == 0, "%d steps were refused", flood.refused)
		s.expect(flood.maxReads <= 4, "%d reads went on at once", flood.maxReads)
	})
}

// One user asks for more steps than the node will queue, first of a new scan and then of one that is under way.
func TestOneUsersScansKeepOutNoOthers(t *testing.T) {
	stageAtFullSize(t, nil, func(s scene) {
		leader, _, _ := s.cast(us)
		for number := range 10 {
			s.must(leader, causal, nil, "SET", fmt.Sprint("key", number), "v")
		}
		underWay, _ := s.scanStep([]*world.Machine{leader}, command.Past{}, "0")
		leader.DiskDelay = 20 * time.Millisecond
		for _, cursor := range []string{"0", underWay} {
			flood := &scanFlood{scene: s, leader: leader}
			for range 300 {
				leader.Visit(func(n *node.Node) {
					request := parse(causal, "SCAN", cursor)
					request.User, request.Timeout = "mallory", 5*time.Second
					flood.pending++
					n.Serve(&request, flood.count)
				})
				s.Sleep(100 * time.Microsecond)
			}
			s.expect(s.Until(time.Second, func() bool { return flood.refused > 0 }), "the flood has not reached a bound")
			request, ahead := parse(causal, "SCAN", cursor), flood.pending
			request.User, request.Timeout = "ann", 5*time.Second
			failure := leader.Call(&request).Error
			s.expect(failure == nil, "another user's scan got %v", failure)
			s.expect(cursor == "0" || ahead-flood.pending < 10, "it waited for %d of the flood's steps", ahead-flood.pending)
			s.Until(recoveryBound, func() bool { return flood.pending == 0 })
		}
		leader.DiskDelay = 0
	})
}

func TestAScanWhoseCallerHasGoneReadsNothing(t *testing.T) {
	stageAtFullSize(t, nil, func(s scene) {
		flood := startScanFlood(s, 5*time.Second)
		flood.gone = true
		flood.finish()
		s.expect(flood.steps() <= 4, "%d steps read the disk", flood.steps())
	})
}

func TestAScanThatIsOutOfTimeReadsNothing(t *testing.T) {
	stageAtFullSize(t, nil, func(s scene) {
		flood := startScanFlood(s, 50*time.Millisecond)
		flood.finish()
		s.Sleep(2 * time.Second)
		s.expect(flood.steps() <= floodSteps/2, "%d steps read the disk", flood.steps())
	})
}
