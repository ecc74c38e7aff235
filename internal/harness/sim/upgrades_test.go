package sim

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
)

func TestSeedsWithUpgrades(t *testing.T) {
	t.Parallel()
	seeds := uint64(48)
	if testing.Short() {
		seeds = 8
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			expectPass(t, Run(seed, Options{Upgrades: true}))
		})
	}
}

// The newest versions of the two releases.
const (
	earlierRelease = version.Oldest
	laterRelease   = version.Newest
)

// beforeUpgrade gives a full cluster in which the earlier release's version is active.
func beforeUpgrade(shape *Shape) {
	fullSize(shape)
	shape.Version = earlierRelease
}

// roll gives each machine a release in turn, as `tidemark rolling-restart` would.
func (s scene) roll(newest version.Number, machines ...*world.Machine) {
	for _, machine := range machines {
		machine.Newest = newest
		restart(machine)
		s.awaitHealthy("stuck: a node does not become ready")
	}
}

// takePhase returns once every machine that is in touch has the map with the gate's next phase.
func (s scene) takePhase() {
	raised := s.Until(recoveryBound, func() bool { return s.raiseGate(s.askSupport()) })
	s.expect(raised, "the gate stays at %+v", s.Map.Gate)
	s.Sleep(2 * time.Second)
}

func (s scene) expectVersion(want version.Number, machines ...*world.Machine) {
	for _, machine := range machines {
		got := versionsIn(machine.Status())
		s.expect(slices.Min(got) == want && slices.Max(got) == want, "%v and its logs are at %v, not %d", machine,
			got, want)
	}
}

func TestAReleaseCanBePutBackUntilTheFloorRises(t *testing.T) {
	t.Parallel()
	stageWith(t, 1, beforeUpgrade, func(s scene) {
		shopper, last := s.visit(us), s.Machines[len(s.Machines)-1]
		s.roll(earlierRelease, last)
		s.roll(laterRelease, s.except([]*world.Machine{last})...)
		shopper.gets(strong, "ONCE a INCR n", "1")
		s.expect(!s.raiseGate(s.askSupport()), "the floor rose past a machine")
		s.roll(earlierRelease, s.Machines...)
		shopper.gets(strong, "INCR n", "2")
		s.expectVersion(earlierRelease, s.Machines...)

		s.roll(laterRelease, s.Machines...)
		s.takePhase()
		s.expectVersion(earlierRelease, s.Machines...)
		s.roll(earlierRelease, last)
		s.expect(last.Newest == laterRelease, "the earlier release took a folder that has the floor")
		s.takePhase()
		s.expectVersion(laterRelease, s.Machines...)
		shopper.gets(strong, "ONCE a INCR n", "1")
		s.settlesOn("GET n", "2")
	})
}

func TestNoVersionBecomesActiveWithoutAMachineThatWentBackAsTheFloorRose(t *testing.T) {
	t.Parallel()
	stageWith(t, 1, beforeUpgrade, func(s scene) {
		s.roll(laterRelease, s.Machines...)
		said, late := s.askSupport(), s.in(ap)[0]
		s.roll(earlierRelease, late)
		s.expect(s.raiseGate(said), "the floor did not rise")
		s.Sleep(3 * time.Second)
		// The others mostly shut it out before it has applied that map.
		late.Visit(func(n *node.Node) { n.LaneOf(0).TakeMap(s.Map) })
		s.Sleep(time.Second)
		s.expect(late.Support().Floor < laterRelease, "a machine has saved a floor that its release cannot run")
		s.expect(!s.raiseGate(s.askSupport()), "the version became active")
		s.visit(us).gets(strong, "INCR n", "1")
		s.roll(laterRelease, late)
		s.takePhase()
		s.expectVersion(laterRelease, s.Machines...)
	})
}

func TestARegionThatIsCutOffKeepsItsVersionAndThenFollows(t *testing.T) {
	t.Parallel()
	stageWith(t, 2, beforeUpgrade, func(s scene) {
		s.roll(laterRelease, s.Machines...)
		s.takePhase()
		heal := s.isolate(s.in(ap)...)
		s.takePhase()
		s.visit(us).gets(strong, "INCR n", "1")
		s.visit(ap).gets(causal, "INCR n", "1")
		s.expectVersion(earlierRelease, s.in(ap)...)
		s.expectVersion(laterRelease, s.except(s.in(ap))...)
		heal()
		s.settlesOn("GET n", "2")
		s.awaitOneVersion()
		s.expectVersion(laterRelease, s.Machines...)
	})
}

// Those two regions have lost the map that raised the gate, and the strong log the entry that raised its version.
func TestDisksFromBeforeAnUpgradeAreRaisedAgain(t *testing.T) {
	t.Parallel()
	stageWith(t, 2, beforeUpgrade, func(s scene) {
		s.roll(laterRelease, s.Machines...)
		s.awaitDurable(s.Machines...)
		disks := backUp(s.Machines)
		s.takePhase()
		s.takePhase()
		s.visit(ap).gets(causal, "SET k upgraded", "OK")
		s.restartOn(us, disks)
		s.restartOn(eu, disks)
		s.awaitHealthy("stuck: a node does not become ready")
		s.settlesOn("GET k", "upgraded")
		s.awaitOneVersion()
		s.expectVersion(laterRelease, s.Machines...)
	})
}

// The earlier release is on a disk that has no floor, so only what its logs hold can stop it.
func TestAnEarlierReleaseRefusesALogOfALaterVersion(t *testing.T) {
	t.Parallel()
	stageWith(t, 1, beforeUpgrade, func(s scene) {
		s.roll(laterRelease, s.Machines...)
		s.takePhase()
		s.takePhase()
		for _, checkpointed := range []time.Duration{0, 2 * s.Limits.CheckpointInterval} {
			s.visit(us).gets(causal, "SET k v", "OK")
			s.Sleep(checkpointed)
			machine := s.in(us)[0]
			machine.Kill()
			machine.ForgetMaps()
			s.roll(earlierRelease, machine)
			s.expect(machine.Newest == laterRelease, "the earlier release opened the logs")
		}
	})
}

// No release sends such a snapshot. If one did, to install it would leave the member with a state that it cannot open.
func TestASnapshotThatCannotBeReadIsNotInstalled(t *testing.T) {
	t.Parallel()
	stageWith(t, 1, func(shape *Shape) {
		fullSize(shape)
		shape.Limits.CheckpointInterval = 200 * time.Millisecond
	}, func(s scene) {
		s.visit(us).gets(causal, "SET k v", "OK")
		s.Sleep(3 * time.Second)
		leader, emptied, _ := s.cast(us)
		var header wire.Writer
		leader.Visit(func(n *node.Node) { n.Replica(0).Summarize(peers.RegionalLog, &header) })
		const openingBytes, spoiltBytes = 10, 12
		s.Network.Drops = func(to *world.Machine, frame []byte) bool {
			if at := bytes.Index(frame, header.Bytes[:openingBytes]); to == emptied && at >= 0 {
				copy(frame[at+2:], bytes.Repeat([]byte{0xff}, spoiltBytes))
			}
			return false
		}
		emptied.ReplaceDisk(world.EmptyImage())
		emptied.Start()
		refused := func() bool { return emptied.Status().Counters["snapshots refused"] > 0 }
		s.expect(s.Until(recoveryBound, refused), "no snapshot was refused")
		s.Network.Drops = nil
		s.awaitHealthy("stuck: a node does not become ready")
		s.visitAt(emptied).gets(causal, "GET k", "v")
	})
}
