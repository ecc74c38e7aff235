package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/consensus"
	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/status"
	"github.com/quayside/tidemark/internal/model/wire"
)

// abandonAMerge leaves a region as the loss of a merging copy's source does: it claims strays. A shard that serves would
// stage the merge, so for the length of these commands it is told that it lacks a write of a region that it is cut off from.
func (s scene) abandonAMerge(region hlc.Region) {
	_, leader := s.leaders(s.in(region)[0], 0)
	var header wire.Writer
	header.Raw(make([]byte, 1024)) // of a table that has revealed nothing, and so can only be merged
	leader.Visit(func(n *node.Node) {
		log, deadline := n.Replica(0).Logs()[0], n.Clock.Elapsed()+time.Second
		origin := ap // a stream that is flowing could pass the times below before they are applied
		if region == ap {
			origin = eu
		}
		at := n.Replica(0).Regional().Position(origin)
		count := func(closed hlc.Timestamp, number uint64) []byte {
			return regional.Receive(regional.Batch{Origin: origin, Closed: closed, Number: number, Epoch: at.Epoch, Fenced: at.Fenced})
		}
		for _, command := range [][]byte{
			count(at.Closed+1, at.Number+1), regional.BeginCopy(7, header.Bytes, regional.Rewinds{}), regional.AbandonCopy(), count(at.Closed+2, at.Number),
		} {
			log.Submit(command, deadline, func(consensus.ProposalResult) {})
		}
	})
	s.Sleep(time.Second)
	s.expect(s.positions(region)[region].Strays == 1, "no strays were claimed: %+v", s.positions(region))
}

func (s scene) positions(region hlc.Region) (positions [hlc.Regions]regional.Position) {
	s.in(region)[0].Visit(func(n *node.Node) {
		for origin := range hlc.Region(hlc.Regions) {
			positions[origin] = n.Replica(0).Regional().Position(origin)
		}
	})
	return positions
}

// us and eu each claim strays while ap is away, and then lose power. They resume as soon as ap has answered, which
// is before it has drained their streams as far as the strays. It must still get into both new epochs.
func TestARegionThatIsBehindTwoNewEpochsWithStraysCatchesUp(t *testing.T) {
	stageWith(t, 3, func(shape *Shape) {
		sized(3, 1)(shape)
		shape.Limits = node.DefaultLimits()
		shape.Limits.ChunkBytes = 512
	}, func(s scene) {
		fill := func(region hlc.Region, prefix string, count int) {
			s.Together(10, func(writer int) {
				for index := range count / 10 {
					s.raw(s.in(region)[0], causal, "SET", fmt.Sprint(prefix, writer, "-", index%3), strings.Repeat("v", 400))
				}
			})
		}
		fill(us, "a", 10)
		fill(eu, "b", 10)
		s.Sleep(4 * time.Second)
		heal := s.isolate(s.in(ap)...)
		fill(us, "a", 1500)
		fill(eu, "b", 1500)
		s.abandonAMerge(us)
		s.abandonAMerge(eu)
		s.Sleep(8 * time.Second)
		s.cutPower(s.in(us)...)
		s.cutPower(s.in(eu)...)
		s.Sleep(time.Second)
		for _, machine := range append(s.in(us), s.in(eu)...) {
			machine.Start()
		}
		s.Sleep(3 * time.Second)
		heal()
		s.Sleep(10 * time.Second)
		s.visit(us).gets(causal, "SET last v", "OK")
		shown := s.Until(120*time.Second, func() bool {
			return string(s.raw(s.in(ap)[0], eventual, "EXISTS", "last").Reply) == ":1\r\n"
		})
		s.expect(shown, "ap is stuck\nus %+v\neu %+v\nap %+v\n%+v",
			s.positions(us), s.positions(eu), s.positions(ap), s.in(ap)[0].Status().Replicas)
	})
}

// The table is one page, which comes just after ap has said that it lacks the last write in it.
// Few schedules let the page through to the fence, so there are many.
func TestAPageFromALostHistoryIsFencedOff(t *testing.T) {
	holdAPageOfALostHistory(t, 300*time.Millisecond)
	holdAPageOfALostHistory(t, 150*time.Millisecond)
}

func holdAPageOfALostHistory(t *testing.T, untilTheLoss time.Duration) {
	stageWith(t, 30, func(shape *Shape) {
		fullSize(shape)
		shape.Limits.BacklogBytes = 2000
	}, func(s scene) {
		s.Sleep(4 * time.Second)
		healAP := s.isolate(s.in(ap)...)
		s.fillShard(us, 0, "a", 100)
		s.Sleep(4 * time.Second)
		healEU, shopper := s.splitRegion(eu), s.visit(us)
		shopper.gets(causal, "SET k doomed", "OK")
		healAP()
		s.atOnceWhen("ap asks for a copy", func() bool { return s.counter(ap, "table copies") > 0 })
		sender, _, _ := s.cast(us)
		receiver, _, _ := s.cast(ap)
		deliver := s.Network.SetAside(sender, receiver, func() {
			s.Sleep(untilTheLoss)
			s.cutPower(s.in(us)...)
		})
		healEU()
		answers := s.counter(ap, "questions answered")
		s.restartOn(us, emptyDisks)
		s.atOnceWhen("ap answers", func() bool { return s.counter(ap, "questions answered") > answers })
		deliver()
		s.Together(hlc.Regions, func(region int) {
			s.comesToGet(func() *visitor { return shopper.handTo(hlc.Region(region)) }, "GET k", "nil")
		})
		s.settlesOn("GET k", "nil")
	})
}

// As TestAWriteThatCameOnlyInACopysRowsIsKeptEverywhereOrNowhere, but no region may miss the write meanwhile, though eu is slow to copy.
func TestRowsAheadOfTheirStreamReachEveryRegion(t *testing.T) {
	stageWith(t, 3, smallBacklog(1), func(s scene) {
		s.Sleep(4 * time.Second)
		healAP := s.isolate(s.in(ap)...)
		s.fillShard(us, 0, "a", 600)
		s.Sleep(4 * time.Second)
		backups := backUp(s.in(us))
		healAP()
		s.atOnceWhen("ap copies", func() bool { return s.leaderIs(ap, 0, isCopying) })
		s.Sleep(300 * time.Millisecond)
		healEU, shopper, key := s.isolate(s.in(eu)...), s.visit(us), s.keyIn(0, "the-last-row")
		shopper.gets(causal, "SET "+key+" v", "OK")
		leader, _, _ := s.cast(ap)
		restart(leader)
		s.atOnceWhen("ap continues", func() bool { return s.counter(ap, "table copies continued") > 0 })
		s.atOnceWhen("ap has the last row", func() bool { return s.leaderIs(ap, 0, isNotCopying) })
		s.restartOn(us, backups)
		healEU()
		s.Network.LinkLag = func(from, to *world.Machine) time.Duration {
			if from.Region != eu && to.Region == eu {
				return 200 * time.Millisecond
			}
			return 0
		}
		s.Until(2*time.Minute, func() bool { return s.leaderIs(us, 0, hasResumed) })
		s.Together(hlc.Regions, func(region int) {
			s.comesToGet(func() *visitor { return shopper.handTo(hlc.Region(region)) }, "GET "+key, "v")
		})
		s.settlesOn("GET "+key, "v")
	})
}

// giveUpRowsAhead has only ap's rows get a write of us's, and starts both regions on other disks. It returns ap's
// own, none of whose streams goes beyond what is kept, and the client who made the write.
func (s scene) giveUpRowsAhead(key string, claimed bool) (rowsAhead diskSupply, shopper *visitor) {
	s.Sleep(4 * time.Second)
	healAP := s.isolate(s.in(ap)...)
	s.fillShard(us, 0, "a", 600)
	s.Sleep(4 * time.Second)
	backups := backUp(s.in(us))
	healAP()
	s.atOnceWhen("ap copies", func() bool { return s.leaderIs(ap, 0, isCopying) })
	s.Sleep(300 * time.Millisecond)
	healEU, shopper := s.isolate(s.in(eu)...), s.visit(us)
	shopper.gets(causal, "SET "+key+" v", "OK")
	leader, _, _ := s.cast(ap)
	restart(leader)
	s.atOnceWhen("ap continues", func() bool { return s.counter(ap, "table copies continued") > 0 })
	s.atOnceWhen("ap has the last row", func() bool { return s.leaderIs(ap, 0, isNotCopying) })
	s.cutPower(s.in(us)...)
	healEU()
	if claimed {
		s.restartOn(us, backups)
		s.atOnceWhen("ap claims strays", func() bool { return s.positions(ap)[ap].Strays > 0 })
		s.cutPower(s.in(us)...)
	}
	s.awaitDurable(s.in(ap)...)
	rowsAhead = backUp(s.in(ap))
	// A write to the other shard closes ap's stream, and leaves nothing in it for which the snapshot would have to copy a table.
	closed := s.positions(ap)[ap].Closed
	s.visit(ap).gets(eventual, "SET "+s.keyIn(1, "later")+" v", "OK")
	s.atOnceWhen("eu has ap's stream", func() bool { return s.positions(eu)[ap].Closed > closed })
	s.restartOn(ap, emptyDisks)
	s.restartOn(us, backups)
	return rowsAhead, shopper
}

var claimedOrNot = map[string]bool{"before they were claimed": false, "after they were claimed": true}

func TestASnapshotBringsBackNoRowsAheadThatWereGivenUp(t *testing.T) {
	t.Parallel()
	for name, claimed := range claimedOrNot {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 2, smallBacklog(2), func(s scene) {
				key := s.keyIn(0, "the-last-row")
				rowsAhead, shopper := s.giveUpRowsAhead(key, claimed)
				s.awaitHealthy("stuck: a node does not become ready")
				s.comesToGet(func() *visitor { return shopper.handTo(eu) }, "GET "+key, "nil")
				s.restartOn(ap, rowsAhead)
				s.awaitHealthy("stuck: a node does not become ready")
				s.Sleep(10 * time.Second)
				s.settlesOn("GET "+key, "nil")
			})
		})
	}
}

// ap has claimed as many strays on its new disks as the snapshot has, and every region has copied those.
func TestASnapshotsStraysAreNotTakenForThoseClaimedSince(t *testing.T) {
	stageWith(t, 1, smallBacklog(2), func(s scene) {
		key := s.keyIn(0, "the-last-row")
		rowsAhead, shopper := s.giveUpRowsAhead(key, true)
		s.awaitHealthy("stuck: a node does not become ready")
		s.comesToGet(func() *visitor { return shopper.handTo(eu) }, "GET "+key, "nil")
		heal := s.isolate(s.in(ap)...)
		s.abandonAMerge(ap)
		heal()
		s.atOnceWhen("the others copy ap", func() bool { return s.positions(us)[ap].Strays == 1 && s.positions(eu)[ap].Strays == 1 })
		s.restartOn(ap, rowsAhead)
		s.awaitHealthy("stuck: a node does not become ready")
		s.Sleep(10 * time.Second)
		s.settlesOn("GET "+key, "nil")
	})
}

// Here ap gets its own disks back before it has recovered on the empty ones. Nothing has then given up its strays,
// which might be more than these rows, so with those it waits, as in A6a in docs/known-issues.md.
func TestDisksThatAreFoundAgainBringBackNoRowsAheadThatWereGivenUp(t *testing.T) {
	t.Parallel()
	for name, claimed := range claimedOrNot {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 2, smallBacklog(2), func(s scene) {
				key := s.keyIn(0, "the-last-row")
				rowsAhead, shopper := s.giveUpRowsAhead(key, claimed)
				s.atOnceWhen("ap reconciles", func() bool { return s.leaderIs(ap, 0, (*regional.Machine).Reconciling) })
				// Both copy eu's table, and us must be the first to finish.
				s.Network.LinkLag = func(from, to *world.Machine) time.Duration {
					if from.Region == eu && to.Region == ap {
						return 200 * time.Millisecond
					}
					return 0
				}
				s.atOnceWhen("us resumes", func() bool { return s.leaderIs(us, 0, hasResumed) })
				s.expect(s.leaderIs(ap, 0, (*regional.Machine).Reconciling), "ap has recovered too")
				s.cutPower(s.in(ap)...)
				s.Network.LinkLag = nil
				s.comesToGet(func() *visitor { return shopper.handTo(us) }, "GET "+key, "nil")
				s.restartOn(ap, rowsAhead)
				if s.Sleep(15 * time.Second); claimed {
					s.expectStatus(ap, "names a rival", func(r status.Replica) bool { return r.Rival != "" })
					s.restartOn(ap, emptyDisks)
				}
				s.awaitHealthy("stuck: a node does not become ready")
				s.settlesOn("GET "+key, "nil")
			})
		})
	}
}

// ap is in the middle of a merge, whose first row has a write from an epoch of us's that ap's stream has yet to enter.
// us recovers without that write, on the answer of empty disks in ap, which then gets its own back.
func TestDisksBringBackNoRowsOfALaterEpochThatWereGivenUp(t *testing.T) {
	stageWith(t, 2, smallBacklog(1), func(s scene) {
		s.Sleep(4 * time.Second)
		s.fillShard(us, 0, "a", 10)
		s.fillShard(eu, 0, "b", 10)
		s.Sleep(4 * time.Second)
		healAP, key := s.isolate(s.in(ap)...), s.keyIn(0, "0")
		s.abandonAMerge(ap)                      // so that it cannot copy afresh
		s.restartOn(ap, (*world.Machine).Backup) // nor serve, and so merges into the table itself
		s.fillShard(us, 0, "a", 600)
		leader, _, _ := s.cast(us)
		leader.Visit(func(n *node.Node) {
			n.Replica(0).Logs()[0].Submit(regional.Renew(n.Clock.Now()), n.Clock.Elapsed()+time.Second, func(consensus.ProposalResult) {})
		})
		s.Sleep(4 * time.Second)
		backups := backUp(s.in(us))
		healAP()
		s.atOnceWhen("ap reconciles", func() bool { return s.leaderIs(ap, 0, (*regional.Machine).Reconciling) })
		healEU, shopper := s.isolate(s.in(eu)...), s.visit(us)
		shopper.gets(causal, "SET "+key+" v", "OK")
		s.atOnceWhen("ap merges the row", func() bool {
			return s.leaderIs(ap, 0, func(m *regional.Machine) bool { return m.Copying() && m.Record([]byte(key)).Cell("").Live() })
		})
		s.cutPower(s.in(us)...)
		s.awaitDurable(s.in(ap)...)
		s.expect(s.leaderIs(ap, 0, isCopying) && s.positions(ap)[us].Epoch < s.positions(eu)[us].Epoch, "ap's stream is in the later epoch")
		merging := backUp(s.in(ap))
		s.restartOn(ap, emptyDisks)
		s.restartOn(us, backups)
		healEU()
		s.atOnceWhen("us resumes", func() bool { return s.leaderIs(us, 0, hasResumed) })
		s.expect(s.leaderIs(ap, 0, (*regional.Machine).Reconciling), "ap has recovered too")
		s.cutPower(s.in(ap)...)
		s.comesToGet(func() *visitor { return shopper.handTo(us) }, "GET "+key, "nil")
		s.restartOn(ap, merging)
		s.Sleep(30 * time.Second)
		shopper.handTo(us).gets(eventual, "GET "+key, "nil")
		s.expectStatus(ap, "names a rival", func(r status.Replica) bool { return r.Rival != "" })
		s.restartOn(ap, emptyDisks)
		s.awaitHealthy("stuck: a node does not become ready")
		s.settlesOn("GET "+key, "nil")
	})
}

// ap has never written, so it has nothing to take back. It has both answers, and is cut off before its copy has come.
func TestAWipedRegionDoesNotAnswerFromItsEmptyTable(t *testing.T) {
	stageWith(t, 3, smallChunks, func(s scene) {
		s.fillShard(us, 0, "a", 600)
		s.Sleep(4 * time.Second)
		s.restartOn(ap, emptyDisks)
		s.atOnceWhen("ap copies", func() bool { return s.leaderIs(ap, 0, isCopying) })
		s.Sleep(time.Second)
		heal := s.isolate(s.in(ap)...)
		s.Sleep(10 * time.Second)
		s.refusesEverything(ap, s.keyIn(0, "a0"))
		heal()
		s.settlesOn("GET "+s.keyIn(0, "a0"), "some value")
	})
}
