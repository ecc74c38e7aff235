package sim

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/core/replica"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/model/status"
)

// scanStep sends one SCAN, and repeats it at other machines until it is answered.
func (s scene) scanStep(machines []*world.Machine, past command.Past, cursor string) (next string, keys []resp.Value) {
	var response command.Response
	s.expect(s.Until(recoveryBound, func() bool {
		request := parse(command.Causal, "SCAN", cursor, "COUNT", "3")
		request.Past = past
		response = s.shuffled(machines)[0].Call(&request)
		return response.Error == nil
	}), "SCAN %s got %v", cursor, response.Error)
	reply, _ := resp.NewReader(bytes.NewReader(response.Reply)).Read()
	return reply.Elements[0].String(), reply.Elements[1].Elements
}

// Each step goes to any machine, two of which do not hold the shard.
func TestScanMissesNoKeyWhileLeadersCrash(t *testing.T) {
	stageWith(t, 5, func(shape *Shape) { shape.NodesPerRegion, shape.Shards = 5, 3 }, func(s scene) {
		missing := map[string]bool{}
		write := s.must(s.in(ap)[0], command.Causal, nil, "SET", "deleted", "v")
		write = s.must(s.in(ap)[0], command.Causal, write, "DEL", "deleted")
		for number := range 60 {
			key := fmt.Sprint("key", number*number)
			words := [][]string{{"SET", key, "v"}, {"HSET", key, "a", "1"}, {"XADD", key, "*", "a", "1"}}[number%3]
			write, missing[key] = s.must(s.in(ap)[0], command.Causal, write, words...), true
			if words[0] == "HSET" {
				write = s.must(s.in(ap)[0], command.Causal, write, "HSET", key, "b", "2")
			}
		}
		past := s.tokens[write.ID].past
		for step, cursor := 0, "0"; step == 0 || cursor != "0"; step++ {
			var keys []resp.Value
			cursor, keys = s.scanStep(s.in(us), past, cursor)
			for _, key := range keys {
				s.expect(key.String() != "deleted", "SCAN listed a key that was deleted before it began")
				delete(missing, key.String())
			}
			if step == 2 {
				foreign := parse(command.Causal, "SCAN", cursor)
				s.expect(s.in(eu)[0].Call(&foreign).Error != nil, "another region took the cursor %s", cursor)
			}
			if step == 3 || step == 14 {
				shard := s.Map.ShardOf(parse(command.Causal, "SCAN", cursor).Key)
				_, leader := s.leaders(s.roster(shard, us)[0], shard)
				leader.Crash()
				s.Sleep(time.Second)
				leader.Start()
				s.Until(recoveryBound, s.allHealthy)
			}
		}
		s.expect(len(missing) == 0, "SCAN missed %v", missing)
	})
}

// survey runs one of a replica's steps of a backup, and waits for its answer.
func (s scene) survey(machine *world.Machine, start func(*replica.Replica, func(command.Response))) (response command.Response) {
	answered := false
	machine.Visit(func(n *node.Node) {
		start(n.Replica(0), func(answer command.Response) { response, answered = answer, true })
	})
	s.expect(s.Until(recoveryBound, func() bool { return answered }), "%v never answered", machine)
	return response
}

func (s scene) mark(machine *world.Machine) hlc.Vector {
	response := s.survey(machine, func(held *replica.Replica, done func(command.Response)) { held.Mark(5*time.Second, done) })
	s.expect(response.Error == nil, "%v cannot mark: %v", machine, response.Error)
	return response.Past.Vector
}

func (s scene) settled(machine *world.Machine, past hlc.Vector) bool {
	return s.survey(machine, func(held *replica.Replica, done func(command.Response)) { held.Settle(past, 3*time.Second, done) }).Error == nil
}

// confirms asks what a restore asks of every running node that believes it holds the shard.
func (s scene) confirms(machine *world.Machine, past hlc.Vector) bool {
	return s.survey(machine, func(held *replica.Replica, done func(command.Response)) {
		held.SettleOrAbstain(past, 3*time.Second, done)
	}).Error == nil
}

func TestANewcomerWhoseMoveWaitsConfirmsARestore(t *testing.T) {
	stageWith(t, 1, sized(4, 1), func(s scene) {
		s.Sleep(4 * time.Second)
		holders := s.roster(0, us)
		away, leaver, stayer := holders[0], holders[1], holders[2]
		newcomer := s.except(holders)[0]
		s.kill(away)
		s.Sleep(20 * time.Second)
		s.drain(leaver)
		s.Sleep(10 * time.Second)
		s.must(s.in(eu)[0], command.Eventual, nil, "SET", "k", "v")
		written := s.mark(s.in(eu)[0])
		s.expect(s.settled(stayer, written), "the write never arrived")
		s.expect(s.confirms(newcomer, written), "%v cannot confirm a restore while %v is away", newcomer, away)
		s.visitAt(newcomer).gets(eventual, "GET k", "v")
		restart(away)
		s.awaitMove()
	})
}

// The replica has restarted. All that would let it catch up is already on its way, and is from before the restored key.
func TestAReplicaThatConfirmedARestoreFromOutsideItsLogDeniesNoKey(t *testing.T) {
	stageWith(t, 3, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		leader, _, late := s.cast(us)
		caughtUp := func() (has bool) {
			late.Visit(func(n *node.Node) { has = n.Replica(0).Logs()[0].CaughtUp() })
			return has
		}
		s.Network.LinkLag = func(_, to *world.Machine) time.Duration {
			if to == late {
				return 200 * time.Millisecond
			}
			return 0
		}
		restart(late)
		restored := ""
		s.Go(func() {
			for index, writer := 0, s.visitAt(leader); !caughtUp(); index++ {
				key := fmt.Sprint("k", index)
				if writer.gets(causal, "SET "+key+" v", "OK"); !caughtUp() && s.confirms(late, writer.past.Vector) {
					restored = key
				}
				s.Sleep(20 * time.Millisecond)
			}
		})
		s.atOnceWhen("it has caught up", caughtUp)
		s.visitAt(late).gets(eventual, "GET "+restored, "v")
		s.Network.LinkLag = nil
	})
}

// The region is cut off before its stream can carry the write that it has just acknowledged.
func TestTwoRegionsMarksIncludeTheThirdsStrongWrite(t *testing.T) {
	stage(t, func(s scene) {
		s.must(s.in(ap)[0], command.Strong, nil, "SET", "k", "v")
		heal := s.isolate(s.in(ap)...)
		reader := s.in(us)[2]
		var marks [2]hlc.Vector
		s.Together(2, func(index int) { marks[index] = s.mark(s.in(hlc.Region(index))[1]) })
		s.expect(s.settled(reader, marks[0].Join(marks[1])), "the marks never arrived")
		s.expectValue(s.must(reader, command.Eventual, nil, "GET", "k"), "v")
		heal()
	})
}

func TestARegionDoesNotSettleOnAMarkThatItLacks(t *testing.T) {
	stage(t, func(s scene) {
		reader := s.in(us)[2]
		heal := s.isolate(s.in(us)...)
		s.must(s.in(ap)[0], command.Causal, nil, "SET", "k", "v")
		mark := s.mark(s.in(ap)[1])
		s.expect(!s.settled(reader, mark), "a region that is cut off settled on another's mark")
		heal()
		s.expect(s.settled(reader, mark), "the mark never arrived")
		s.expectValue(s.must(reader, command.Eventual, nil, "GET", "k"), "v")
	})
}

// copyingInUs runs a script once us, having been away past its backlog, is partway through a copy of another region's table.
func copyingInUs(t *testing.T, script func(s scene, leader *world.Machine)) {
	stageAtFullSize(t, func(limits *node.Limits) { limits.ChunkBytes, limits.BacklogBytes = 200, 1<<10 }, func(s scene) {
		s.must(s.in(us)[0], command.Causal, nil, "SET", "near", "v")
		s.Sleep(time.Second)
		heal := s.isolate(s.in(us)...)
		for index := range 300 {
			s.raw(s.in(eu)[0], command.Causal, "SET", fmt.Sprint("far", index), "v")
		}
		s.Sleep(4 * time.Second)
		leader, _, _ := s.cast(us)
		heal()
		s.expect(s.Until(recoveryBound, func() bool { return leader.Status().Replicas[0].Repairing }), "us does not copy")
		script(s, leader)
	})
}

// The region has heard how far the source had come, but has none of its writes.
func TestAnInterruptedCopyLeavesNoTraceInScansOrBackups(t *testing.T) {
	copyingInUs(t, func(s scene, leader *world.Machine) {
		defer s.isolate(s.in(us)...)()
		s.Sleep(10 * time.Second)
		s.expect(leader.Status().Replicas[0].Repairing, "the copy is not under way")

		var cut *hlc.Vector
		leader.Visit(func(n *node.Node) {
			n.Replica(0).Freeze(func(image *regional.Image) {
				cut = &image.Visible
				image.Close()
			})
		})
		s.expect(s.Until(recoveryBound, func() bool { return cut != nil }) && s.settled(leader, *cut), "a backup cannot reach its own cut")

		read := parse(command.Causal, "GET", "near")
		read.Past = s.raw(leader, command.Causal, "SCAN", "0").Past
		response := leader.Call(&read)
		s.expect(response.Error == nil, "a client that stayed in its region got %v", response.Error)
	})
}

// The rest of the copy's rows will reach the table by no stream, so the tap cannot bring an image forward.
func TestABackupThatStartsDuringACopyIsRefused(t *testing.T) {
	copyingInUs(t, func(s scene, leader *world.Machine) {
		var tap *regional.Tap
		var image *regional.Image
		leader.Visit(func(n *node.Node) {
			tap = n.Replica(0).OpenTap(1 << 20)
			n.Replica(0).Freeze(func(frozen *regional.Image) { image = frozen })
		})
		s.expect(s.Until(recoveryBound, s.allHealthy), "the copy does not finish")
		leader.Visit(func(n *node.Node) { n.Replica(0).CloseTap(tap) })
		later, err := tap.Between(image, s.mark(leader))
		s.expect(err != nil, "the tap claims that only %d writes followed the image", len(later))
		image.Close()
	})
}

// A backup closes its tap on whatever replica the node has by then, which may be a new one that never fed it.
func TestABackupWhoseShardLeavesTheNodeIsRefused(t *testing.T) {
	stageWith(t, 1, sized(4, 1), func(s scene) {
		s.Sleep(4 * time.Second)
		machine := s.roster(0, us)[0]
		var tap *regional.Tap
		var image *regional.Image
		machine.Visit(func(n *node.Node) {
			tap = n.Replica(0).OpenTap(1 << 20)
			n.Replica(0).Freeze(func(frozen *regional.Image) { image = frozen })
		})
		s.drain(machine)
		s.expect(s.Until(recoveryBound, func() (gone bool) {
			machine.Visit(func(n *node.Node) { gone = n.Replica(0) == nil })
			return gone
		}), "the shard does not leave")
		later, err := tap.Between(image, s.raw(s.roster(0, us)[0], command.Causal, "SET", "k", "v").Past.Vector)
		s.expect(err != nil, "the tap claims that only %d writes followed the image", len(later))
		image.Close()
	})
}

// The writes share an entry with the scan's own command, and the leader restarts from the scan's checkpoint.
func TestAScansCheckpointHoldsWholeEntries(t *testing.T) {
	stageWith(t, 3, usualLimits, func(s scene) {
		leader, _, _ := s.cast(us)
		const writes = 8
		s.Together(1+writes, func(index int) {
			if index == 0 {
				s.raw(leader, command.Causal, "SCAN", "0")
			} else {
				s.raw(leader, command.Causal, "INCR", "n")
			}
		})
		leader.Crash()
		leader.Start()
		s.Until(recoveryBound, s.allHealthy)
		s.settlesOn("GET n", fmt.Sprint(writes))
	})
}

// us is rolled back in a cut, and loses a write that only eu has. After the heal, us and ap
// close time over it before they have copied it, so only their lineages show that it is missing.
func TestALineageShowsWritesThatOnlyARepairCanBring(t *testing.T) {
	stageAtFullSize(t, nil, func(s scene) {
		s.must(s.in(us)[0], command.Causal, nil, "SET", "k", "old")
		s.Sleep(time.Second)
		backups, healAp := backUp(s.in(us)), s.isolate(s.in(ap)...)
		s.must(s.in(us)[0], command.Causal, nil, "SET", "k", "new")
		s.Sleep(time.Second)
		healUs := s.isolate(s.in(us)...)
		s.restartOn(us, backups)
		s.Sleep(5 * time.Second)
		s.trust(us) // falsely
		healEu := s.Network.Separate(s.in(eu), s.in(ap))
		healUs()
		healAp()
		s.After(time.Second, healEu)

		timesMisled, witness := 0, s.in(eu)[0]
		s.expect(s.Until(recoveryBound, func() bool {
			repaired, theirs := true, s.progress(witness)
			for _, machine := range s.Machines {
				ours, read := s.progress(machine), parse(command.Eventual, "GET", "k")
				response := machine.Call(&read)
				stale := response.Error == nil && string(response.Reply) != "$3\r\nnew\r\n"
				if stale && theirs.Held.Within(ours.Shown) {
					timesMisled++
				}
				alike := ours.Lineages == theirs.Lineages
				s.expect(!stale || ours.Lineages[us].MayLack(theirs.Lineages[us]) || !theirs.Held.Within(ours.Shown), "%v lacks the write, and nothing shows it", machine)
				repaired = repaired && alike && !stale
			}
			return repaired
		}), "the lineages never agree")
		s.expect(timesMisled > 0, "the script does not show that times alone mislead")
	})
}

// A region that reboots while another is away needs an operator's word, and may then be scanned.
func TestAnHonestRestartLeavesOneLineage(t *testing.T) {
	stageAtFullSize(t, nil, func(s scene) {
		s.must(s.in(us)[0], command.Causal, nil, "SET", "k", "v")
		defer s.isolate(s.in(ap)...)()
		s.restartOn(us, (*world.Machine).Backup)
		s.Sleep(5 * time.Second)
		s.refusesEverything(us, "k")
		s.trust(us)
		_, keys := s.scanStep(s.in(us), command.Past{}, "0")
		s.expect(len(keys) == 1, "SCAN gives %v", keys)
		s.expect(s.progress(s.in(us)[0]).Lineages == s.progress(s.in(eu)[0]).Lineages, "us and eu differ")
	})
}

// A copy takes up the source's closed time, which in an idle cluster the third region never reaches.
func TestARebuiltRegionHoldsNothingThatAnIdleClusterNeverShows(t *testing.T) {
	stageAtFullSize(t, nil, func(s scene) {
		s.must(s.in(us)[0], command.Causal, nil, "SET", "k", "v")
		s.Sleep(3 * time.Second)
		s.restartOn(ap, emptyDisks)
		s.awaitHealthy("stuck: a node does not become ready")
		s.Sleep(3 * time.Second)
		held := s.progress(s.in(ap)[0]).Held
		s.expect(held[us] != 0, "ap does not count the write that it copied")
		for _, machine := range s.Machines {
			s.expect(held.Within(s.progress(machine).Shown), "%v never shows all that ap holds", machine)
		}
	})
}

func (s scene) progress(machine *world.Machine) (progress status.Progress) {
	machine.Visit(func(n *node.Node) { progress = n.Replica(0).Progress() })
	return progress
}
