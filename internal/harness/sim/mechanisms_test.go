package sim

// Each of these scripts arranges the one rare order of events that a safety
// mechanism exists for. test/mutants shows that it fails without that mechanism.

import (
	"fmt"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
)

// stallStreams keeps a shard's streams from entering or leaving a region, and
// returns a machine there that is still in touch with all others.
func (s scene) stallStreams(shard topology.ShardID, region hlc.Region) (bystander *world.Machine, heal func()) {
	roster := s.roster(shard, region)
	_, leader := s.leaders(roster[0], shard)
	if bystander = roster[1]; bystander == leader {
		bystander = roster[2]
	}
	return bystander, s.Network.Sever([]*world.Machine{leader}, s.except(s.in(region)))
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

func TestDeposedRegionalLeaderIsNotStale(t *testing.T) {
	t.Parallel()
	t.Run("after its standing has run out", func(t *testing.T) { stageDeposedRegionalLeader(t, 5*time.Second) })
	t.Run("while it has standing", func(t *testing.T) { stageDeposedRegionalLeader(t, 2*time.Second) })
}

func stageDeposedRegionalLeader(t *testing.T, pause time.Duration) {
	stage(t, func(s scene) {
		leader, follower, _ := s.cast(us)
		old := s.must(leader, command.Causal, nil, "SET", "k", "old")
		heal := s.isolate(leader)
		leader.Pause(pause)
		leader.Skew = -pause // so that the pause seems not to have happened
		s.awaitSuccessor(leader, follower, false)
		write := s.must(follower, command.Causal, old, "SET", "k", "new")

		s.Until(recoveryBound, func() bool { // the request must be waiting when the leader wakes
			read := s.try(leader, command.Causal, write, "GET", "k")
			s.expect(!read.Answered(), "an isolated node answered for a write that it lacks: %v", read)
			return leader.Awake()
		})
		heal()
		leader.Skew = 0
		s.expectValue(s.must(leader, command.Causal, write, "GET", "k"), "new")
	})
}

func TestDeposedStrongLeaderIsNotStale(t *testing.T) {
	stage(t, func(s scene) {
		witness := s.in(ap)[0]
		s.must(witness, command.Strong, nil, "SET", "k", "old")
		leader, _ := s.leaders(witness, 0)
		s.must(leader, command.Strong, nil, "GET", "k")
		witness = s.in(leader.Region.Others()[0])[0]
		heal := s.isolate(s.in(leader.Region)...)
		leader.Pause(5 * time.Second)
		s.awaitSuccessor(leader, witness, true)
		s.must(witness, command.Strong, nil, "SET", "k", "new")

		read := s.try(leader, command.Strong, nil, "GET", "k")
		s.expect(!read.Answered(), "the minority answered: %v", read)
		heal()
		s.expectValue(s.must(leader, command.Strong, nil, "GET", "k"), "new")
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

// The region that asked hears nothing back and then dies, so only the sweep can publish.
func TestOutcomeOfDeadCoordinatorIsPublished(t *testing.T) {
	stage(t, func(s scene) {
		coordinator, reader := s.in(ap)[0], s.in(us)[0]
		s.must(coordinator, command.Strong, nil, "SET", "warm", "up")
		s.Sleep(time.Second)
		heal := s.Network.Cut(s.except(s.in(ap)), s.in(ap))
		s.After(50*time.Millisecond, func() { s.cutPower(s.in(ap)...) })
		write := s.try(coordinator, command.Strong, nil, "SET", "k", "orphan")
		s.expect(write.InDoubt(), "the write should be in doubt: %v", write)

		s.Sleep(sweepBound)
		s.expectValue(s.must(reader, command.Eventual, nil, "GET", "k"), "orphan")
		heal()
		s.switchOnLater(s.in(ap)...)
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

// In plain Raft the rolled-back leader and the member that missed the write
// would elect one of themselves, and overwrite the only copy.
func TestWriteSurvivesOnOneCopy(t *testing.T) {
	t.Parallel()
	for name, disk := range map[string]func(*world.Machine) world.Image{
		"old":   (*world.Machine).Backup,
		"empty": func(*world.Machine) world.Image { return world.EmptyImage() },
	} {
		t.Run(name, func(t *testing.T) {
			stage(t, func(s scene) {
				leader, keeper, absent := s.cast(us)
				image := disk(leader)
				healRegion, healAbsent := s.isolate(s.in(us)...), s.isolate(absent)
				write := s.must(leader, command.Causal, nil, "SET", "k", "only copy")

				healKeeper := s.isolate(keeper)
				leader.ReplaceDisk(image)
				leader.Start()
				healAbsent()
				s.Sleep(3 * time.Second)
				s.try(absent, command.Causal, nil, "SET", "other", "a rival history")
				s.try(absent, command.Causal, write, "GET", "k")

				healKeeper()
				for _, machine := range s.in(us) {
					s.expectValue(s.must(machine, command.Causal, write, "GET", "k"), "only copy")
				}
				healRegion()
			})
		})
	}
}

// The member that would lead by preference is the one that missed the write.
func TestGroupIsRecoveredOnItsBestLog(t *testing.T) {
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
