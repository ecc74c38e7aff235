package sim

// Each of these scripts arranges the one rare order of events that a safety
// mechanism exists for. test/mutants shows that it fails without that mechanism.

import (
	"fmt"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/hlc"
	"github.com/quayside/tidemark/internal/sim/world"
	"github.com/quayside/tidemark/internal/topology"
)

func (s scene) visitAt(machine *world.Machine) *visitor { return &visitor{scene: s, machine: machine} }

// stallStreams keeps a shard's streams from entering or leaving a region, and
// returns a machine there that is still in touch with all others.
func (s scene) stallStreams(shard topology.ShardID, region hlc.Region) (bystander *world.Machine, heal func()) {
	roster := s.roster(shard, region)
	_, leader := s.leaders(roster[0], shard)
	if bystander = roster[1]; bystander == leader {
		bystander = roster[2]
	}
	return bystander, s.Network.Separate([]*world.Machine{leader}, s.except(s.in(region)))
}

// The effect reaches ap and its cause, in another shard, does not. Whoever was
// shown the effect there would be stranded.
func TestEffectIsHiddenUntilItsCauseArrives(t *testing.T) {
	stageWith(t, 3, func(shape *Shape) { shape.Shards = 2 }, func(s scene) {
		s.Sleep(4 * time.Second) // for the two shards' leaders to move apart
		effect, cause := s.probeKeys[0], s.probeKeys[1]
		bystander, heal := s.stallStreams(1, ap)
		writer := s.visit(us)
		writer.gets(causal, "SET "+cause+" cause", "OK")
		writer.gets(strong, "SET "+effect+" effect", "OK")
		s.Sleep(time.Second)
		for _, level := range everyLevel {
			if reader := s.visitAt(bystander); reader.ask(level, "GET "+effect) == "effect" {
				reader.gets(causal, "GET "+cause, "cause")
			}
		}
		heal()
	})
}

// While a write waits for slow disks, another shard's write makes the region close time.
func TestLeaderDoesNotCloseTimeOverAWriteInFlight(t *testing.T) {
	stageWith(t, 3, func(shape *Shape) { shape.Shards, shape.SyncTime = 2, 20*time.Millisecond }, func(s scene) {
		s.Together(2, func(shard int) {
			client := s.visit(us)
			for count := range 20 {
				client.gets(causal, "INCR "+s.probeKeys[shard], fmt.Sprint(count+1))
				client.handTo(eu).gets(causal, "GET "+s.probeKeys[shard], fmt.Sprint(count+1))
				s.Sleep(s.Between(0, 20*time.Millisecond))
			}
		})
	})
}

// Only eu gets the write before us goes, so ap can get it only from eu.
func TestStreamOfALostRegionIsRelayed(t *testing.T) {
	stage(t, func(s scene) {
		healLink := s.Network.Separate(s.in(us), s.in(ap))
		client := s.visit(us)
		client.gets(causal, "SET k relayed", "OK")
		client.handTo(eu).gets(causal, "GET k", "relayed")
		heal := s.cutOff(us)
		client.handTo(ap).gets(causal, "GET k", "relayed")
		heal()
		healLink()
	})
}

func TestStrongLeaderIsReachedRoundACutLink(t *testing.T) {
	stageWith(t, 3, func(shape *Shape) { shape.Home = us }, func(s scene) {
		heal := s.Network.Separate(s.in(us), s.in(ap))
		s.Sleep(3 * time.Second)
		for index, machine := range s.Machines {
			s.visitAt(machine).gets(strong, "INCR n", fmt.Sprint(index+1))
		}
		heal()
	})
}

// A strong write leaves ap while the write in its token cannot, and then ap is cut off.
func TestAgreedStateNeverDependsOnOneRegion(t *testing.T) {
	stage(t, func(s scene) {
		s.Sleep(time.Second)
		bystander, healStreams := s.stallStreams(0, ap)
		buyer := s.visitAt(bystander)
		buyer.gets(causal, "HSET cart hat 1", "1")
		buyer.ask(strong, "SET hold taken")
		heal := s.cutOff(ap)
		s.visit(us).gets(strong, "GET hold", "nil", "taken")
		healStreams()
		heal()
	})
}

func TestNoAcknowledgementBeforeTheDisks(t *testing.T) {
	stage(t, func(s scene) {
		const stuck = 5 * time.Second
		leader, second, third := s.cast(us)
		second.StickDisk(stuck)
		third.StickDisk(stuck)
		s.visitAt(leader).gets(causal, "SET k on-one-disk", "UNKNOWN", "NOQUORUM")
		s.Sleep(stuck)

		for _, region := range []hlc.Region{us, eu} { // without the strong leader, and with it
			s.awaitHealthy("stuck: a node does not become ready")
			s.Sleep(4 * time.Second) // for the strong leader to move home
			for _, machine := range s.except(s.in(region)) {
				machine.StickDisk(stuck)
			}
			s.visit(region).gets(strong, "SET agreed in-one-region", "UNKNOWN", "NOQUORUM")
			s.Sleep(stuck)
		}
	})
}

// The member that would lead by preference is the one that missed the write.
func TestGroupIsFoundedAgainOnItsBestLog(t *testing.T) {
	stage(t, func(s scene) {
		roster := s.roster(0, us)
		healRegion, healFirst := s.isolate(roster...), s.isolate(roster[0])
		s.Sleep(time.Second)
		client := s.visitAt(roster[1])
		client.gets(causal, "SET k kept", "OK")
		s.cutPower(roster...)
		healFirst()
		s.switchOnLater(roster...)
		healRegion()
		s.settlesOn("GET k", "kept")
	})
}

func TestRepeatedFramesRepeatNoWrite(t *testing.T) {
	stage(t, func(s scene) {
		s.Network.Duplication = 1
		for index, machine := range s.Machines {
			s.visitAt(machine).gets(causal, "INCR "+machine.Name, "1")
			s.visitAt(machine).gets(strong, "INCR n", fmt.Sprint(index+1))
		}
		s.Network.Duplication = 0
		for _, machine := range s.Machines {
			s.settlesOn("GET "+machine.Name, "1")
		}
	})
}

// collection is ample time to collect a tombstone that has no grace.
const collection = 3 * time.Second

func noGrace(shape *Shape) { shape.Limits.TombstoneGrace = 0 }

// An increment carries its region's running total. Only the tombstone says how much of that is deleted.
func TestTombstoneWaitsForEveryRegionToSeeIt(t *testing.T) {
	stageWith(t, 3, noGrace, func(s scene) {
		deaf := s.visit(ap)
		deaf.gets(causal, "INCRBY n 10", "10")
		s.settlesOn("GET n", "10")
		heal := s.Network.Cut(s.except(s.in(ap)), s.in(ap))
		s.visit(us).gets(causal, "DEL n", "1")
		s.Sleep(20 * time.Millisecond)
		deaf.gets(causal, "SET other later", "OK") // so that us has all of ap's stream up to the deletion
		s.Sleep(collection)
		deaf.gets(causal, "INCR n", "11")
		heal()
		s.settlesOn("GET n", "1")
	})
}

func TestAgreedValueDoesNotOutliveItsTombstone(t *testing.T) {
	stageWith(t, 3, noGrace, func(s scene) {
		client := s.visit(us)
		client.gets(strong, "SET k old", "OK")
		client.gets(causal, "DEL k", "1")
		s.Sleep(collection)
		client.gets(strong, "GET k", "nil")
	})
}

// A strong read's merge is held up on its way to the strong log until its value is deleted and collected.
func TestLateMergeBringsNothingBack(t *testing.T) {
	stageWith(t, 3, noGrace, func(s scene) {
		client := s.visit(ap)
		client.gets(causal, "SET k old", "OK")
		s.Sleep(4 * time.Second) // for the strong leader to move home
		leader, _ := s.leaders(client.machine, 0)
		release := s.Network.Hold(client.machine, leader)
		client.ask(strong, "GET k")
		client.gets(causal, "DEL k", "1")
		s.Sleep(collection)
		release()
		s.Sleep(time.Second)
		s.visit(us).gets(strong, "GET k", "nil")
	})
}

// The same for a strong outcome on its way to the regional log.
func TestLatePublicationBringsNothingBack(t *testing.T) {
	stageWith(t, 3, noGrace, func(s scene) {
		s.Sleep(4 * time.Second) // for leaders to stop moving
		leader, follower, _ := s.cast(ap)
		release := s.Network.Hold(follower, leader)
		s.visitAt(follower).ask(strong, "SET k old")
		s.visit(us).gets(strong, "DEL k", "1")
		s.Sleep(collection)
		release()
		s.Sleep(time.Second)
		s.settlesOn("GET k", "nil")
	})
}

func TestRegionAwayPastItsBacklogCopiesATable(t *testing.T) {
	stageWith(t, 3, func(shape *Shape) { shape.Limits.BacklogBytes = 200 }, func(s scene) {
		heal := s.cutOff(ap)
		s.visit(ap).gets(causal, "INCRBY n 100", "100")
		client := s.visit(us)
		for count := range 50 {
			client.gets(causal, "INCR n", fmt.Sprint(count+1))
		}
		s.Sleep(3 * time.Second)
		heal()
		s.settlesOn("GET n", "150")
	})
}
