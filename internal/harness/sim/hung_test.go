package sim

import (
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
)

// A hung member answers without the entry that waits for its disk. The disk then takes the entry, and so commits it.
// The answer must no longer get a promise, since the member now has the only copy.
//
// In about one seed in four the recovery does not rest on that answer, so there are enough for some always to.
func TestAnAnswerFromBeforeADiskRecoveredGetsNoPromise(t *testing.T) {
	stageWith(t, 8, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		leader, keeper, proposer := s.cast(us)
		healRegion := s.isolate(s.in(us)...)
		s.Sleep(time.Second)
		freeKeeper := keeper.HangDisk()
		s.visitAt(leader).gets(causal, "SET k old", "OK")
		s.Sleep(500 * time.Millisecond)
		freeProposer := proposer.HangDisk()
		shopper, acknowledged := s.visitAt(leader), false
		s.Go(func() {
			request := parse(causal, "SET", "k", "new")
			request.Timeout = 10 * time.Second
			response := leader.Call(&request)
			shopper.past, acknowledged = response.Past, response.Error == nil
		})
		s.Sleep(2850 * time.Millisecond) // the keeper's disk now counts as hung

		healProposer := s.Network.Separate([]*world.Machine{leader}, []*world.Machine{proposer})
		proposer.Kill()
		freeProposer()
		proposer.Start()
		s.Sleep(80 * time.Millisecond)
		releaseAnswers, releaseLeader := s.Network.Hold(keeper, proposer), s.Network.Hold(leader, keeper)
		freeKeeper()
		s.Sleep(30 * time.Millisecond)
		s.expect(acknowledged, "the write was not acknowledged")

		leader.ReplaceDisk(world.EmptyImage())
		leader.Start()
		healProposer()
		s.Sleep(100 * time.Millisecond)
		releaseAnswers()
		s.Sleep(time.Second)
		releaseLeader()
		s.comesToGet(func() *visitor { return shopper.handTo(us) }, "GET k", "new")
		healRegion()
		s.settlesOn("GET k", "new")
	})
}
