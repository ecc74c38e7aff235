package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/command"
	"github.com/quayside/tidemark/internal/node"
	"github.com/quayside/tidemark/internal/sim/world"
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
