package sim

// In these scripts ap returns from a cut whose backlogs are long enough to be sent as merged spans.

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/storage/table"
)

const spanShards = 2

// withSpans makes each span many parts long, so that faults can fall within its steps.
func withSpans(shape *Shape) {
	sized(3, spanShards)(shape)
	shape.Limits.SpanWrites = 20
	shape.Limits.ChunkBytes = 300
	shape.Limits.CheckpointInterval = 200 * time.Millisecond
	shape.Limits.TombstoneGrace = 0
}

// backlogs is what both sides of a cut have written.
type backlogs struct {
	scene
	writers [hlc.Regions]*visitor
	heal    func()
}

// lastKey names a key that the cursor reaches last, since a table orders its keys by length.
func (b backlogs) lastKey(shard int, name string) string {
	return b.keyIn(shard, "a-long-name-that-comes-last-"+name)
}

// cutAndWrite returns with ap still cut off. Every region has added one to a count in each shard, with a ONCE id.
func (s scene) cutAndWrite() backlogs {
	b := backlogs{scene: s}
	s.Sleep(2 * time.Second)
	s.visit(us).gets(causal, "SET "+b.lastKey(0, "deleted")+" old", "OK")
	s.Sleep(time.Second)
	b.heal = s.isolate(s.in(ap)...)
	s.Sleep(1500 * time.Millisecond)
	for region := range hlc.Region(hlc.Regions) {
		b.writers[region] = s.visit(region)
		for shard := range spanShards {
			s.fillShard(region, shard, "k", 60+140*shard)
			b.writers[region].gets(causal, "ONCE id INCR "+b.lastKey(shard, "count"), "1", "2")
			b.writers[region].gets(causal, "SET "+b.lastKey(shard, fmt.Sprint("news", region))+" new", "OK")
		}
	}
	b.writers[us].gets(causal, "DEL "+b.lastKey(0, "deleted"), "1")
	return b
}

func (b backlogs) await(region hlc.Region, step spanStep) {
	b.atOnceWhen("a span is "+step.name, func() bool { return b.anyReplica(b.in(region), step.reached) })
}

// showsIn demands that every machine of a region serves the token of another's writer, on every shard.
func (b backlogs) showsIn(region, origin hlc.Region) {
	for _, machine := range b.in(region) {
		reader := b.writers[origin].handTo(region)
		reader.machine = machine
		for shard := range spanShards {
			reader.gets(causal, "GET "+b.lastKey(shard, fmt.Sprint("news", origin)), "new")
		}
	}
}

func (b backlogs) converge() {
	b.Until(time.Minute, b.allHealthy)
	for shard := range spanShards {
		b.settlesOn("GET "+b.lastKey(shard, "count"), "3")
	}
	b.settlesOn("GET "+b.lastKey(0, "deleted"), "nil")
	holdsSpans := func(m *regional.Machine) bool { return m.Leapt() != hlc.Vector{} || m.SpanProgress().Arriving > 0 }
	gone := b.Until(30*time.Second, func() bool { return !b.anyReplica(b.Machines, holdsSpans) })
	b.expect(gone, "a span is kept for good")
}

func (b backlogs) expectNoCopy() {
	for region := range hlc.Region(hlc.Regions) {
		b.expect(b.counter(region, "table copies") == 0, "region %d copied a table", region)
	}
}

func TestSpansHealACutAndFailNobodyWhoStayed(t *testing.T) {
	t.Parallel()
	for name, spanBytes := range map[string]int{"whole": 1 << 20, "chained": 3000} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 2, func(shape *Shape) {
				withSpans(shape)
				shape.Limits.SpanBytes = spanBytes
			}, func(s scene) {
				b := s.cutAndWrite()
				b.heal()
				s.Together(hlc.Regions, func(region int) {
					shopper := s.visit(hlc.Region(region))
					for round := 1; round <= 100; round++ {
						for shard := range spanShards {
							shopper.gets(causal, "GET "+b.lastKey(shard, "count"), "1", "2", "3")
							shopper.gets(causal, "INCR "+s.keyIn(shard, fmt.Sprint("cart", region)), fmt.Sprint(round))
						}
						s.Sleep(40 * time.Millisecond)
					}
				})
				began := s.Now()
				b.converge()
				b.expectNoCopy()
				for region := range hlc.Region(hlc.Regions) {
					s.expect(s.counter(region, "span folds") >= spanShards, "region %d folded too few", region)
				}
				s.expect(s.counter(ap, "spans merged early") > 0, "nothing was merged during the cut")
				// Collection can begin only when every fold has ended, and then takes a round of the strong log.
				collected := s.Until(time.Second, func() bool { return s.counter(ap, "tombstones collected") > 0 })
				s.expect(collected && s.Now()-began <= 30*time.Second, "a tombstone that came in a span is kept for good")
			})
		})
	}
}

func (b backlogs) writeLate(value string) {
	b.Together(hlc.Regions, func(region int) {
		for round := range 300 {
			for shard := range spanShards {
				b.writers[region].gets(causal, "SET "+b.keyIn(shard, fmt.Sprint("late", round%10))+" "+value, "OK")
			}
			b.Sleep(30 * time.Millisecond)
		}
	})
}

func TestBatchesMayPassALeapsTarget(t *testing.T) {
	stageWith(t, 2, func(shape *Shape) {
		withSpans(shape)
		shape.Limits.LeapWrites = 40
	}, func(s scene) {
		b := s.cutAndWrite()
		b.writeLate("new")
		b.heal()
		b.converge()
		b.expectNoCopy()
	})
}

func TestALeapTakesOnlyPartOfALongBacklog(t *testing.T) {
	stageWith(t, 2, func(shape *Shape) {
		withSpans(shape)
		shape.Limits.LeapWrites = 150
	}, func(s scene) {
		b := s.cutAndWrite()
		b.writeLate(strings.Repeat("v", 200)) // so that one window of batches does not pass the target
		var lastWrite hlc.Timestamp
		b.anyReplica(s.in(us), func(m *regional.Machine) bool {
			lastWrite = max(lastWrite, m.LastWrite(us))
			return false
		})
		b.heal()
		b.await(ap, spanSwitched)
		tookAll := b.anyReplica(s.in(ap), func(m *regional.Machine) bool {
			return m.Leapt()[us].Add(5*time.Second) > lastWrite
		})
		s.expect(!tookAll, "the first leap took most of the backlog")
		cutAgain(b, ap)
		b.converge()
		b.expectNoCopy()
	})
}

// Each fault meets each step, on the side that returns and on the majority's.
func TestAFaultAtEachStepOfASpanLosesNothing(t *testing.T) {
	t.Parallel()
	faults := map[string]func(backlogs, hlc.Region){
		"second cut": cutAgain,
		"power cut": func(b backlogs, region hlc.Region) {
			heal := b.isolate(b.in(region)...)
			restart(b.in(region)...)
			b.Sleep(3 * time.Second)
			cutAgain(b, region)
			heal()
		},
		"empty disk": func(b backlogs, region hlc.Region) {
			victim := pick(b.Random, b.in(region)...)
			victim.Crash()
			victim.ReplaceDisk(emptyDisks(victim))
			victim.Start()
		},
		"senders restart": func(b backlogs, region hlc.Region) { restart(b.except(b.in(region))...) },
	}
	for name, fault := range faults {
		for index, step := range spanSteps {
			t.Run(name+"/"+step.name, func(t *testing.T) {
				stageWith(t, 1, withSpans, func(s scene) {
					b, region := s.cutAndWrite(), []hlc.Region{ap, us}[(index+len(name))%2]
					b.heal()
					b.await(region, step)
					fault(b, region)
					b.converge()
				})
			})
		}
	}
}

// The leaver leads the shard, so a sender's merge and a receiver's spans both change hands.
func TestAMoveAtEachStepOfASpanLosesNothing(t *testing.T) {
	t.Parallel()
	for index, step := range spanSteps {
		t.Run(step.name, func(t *testing.T) {
			stageWith(t, 1, func(shape *Shape) {
				withSpans(shape)
				shape.NodesPerRegion = 4
			}, func(s scene) {
				b := s.cutAndWrite()
				region := []hlc.Region{us, ap}[index%2]
				for _, origin := range region.Others() {
					s.fillShard(origin, 0, "more", 1500)
				}
				b.heal()
				s.atOnceWhen("a span is "+step.name, func() bool { return s.leaderIs(region, 0, step.reached) })
				outsiders := s.except(s.machines(s.Map.Holders(0)))
				_, leaver := s.leaders(s.roster(0, region)[0], 0) // a machine that lacks the shard does not know its leader
				s.drain(leaver)
				s.atOnceWhen("a snapshot brings spans", func() bool {
					return slices.ContainsFunc(outsiders, holdsSpansOfFirstShard)
				})
				s.awaitMove()
				b.converge()
				b.expectNoCopy()
				for _, origin := range region.Others() {
					b.showsIn(region, origin)
				}
			})
		})
	}
}

func holdsSpansOfFirstShard(machine *world.Machine) (holds bool) {
	machine.Visit(func(n *node.Node) {
		held := n.Replica(0)
		holds = holds || (held != nil && held.Regional().SpanProgress() != regional.SpanProgress{})
	})
	return holds
}

// ap is cut off again at a step, and struck. By its return it has also merged the write that it must purge.
func TestAPurgeAtEachStepOfASpanBringsBackOnlyTheWeakerWrites(t *testing.T) {
	t.Parallel()
	for index, step := range spanSteps {
		t.Run(step.name, func(t *testing.T) {
			stageWith(t, 1, withSpans, func(s scene) {
				b := s.cutAndWrite()
				b.heal()
				b.await([]hlc.Region{ap, us}[index%2], step)
				key := s.keyIn(0, "n")
				endSecondCut := s.isolate(s.in(ap)...)
				var heal func()
				s.Together(2, func(part int) {
					if part == 0 {
						s.Sleep(5 * time.Second) // by when loseWithAP has made its own cut
						endSecondCut()
						return
					}
					heal = s.loseWithAP(true, func() {
						shopper := s.visit(ap)
						shopper.gets(strong, "INCR "+key, "1")
						shopper.gets(causal, "INCRBY "+key+" 100", "101")
						s.fillShard(ap, 0, "struck", 60)
					})
				})
				s.visit(us).gets(strong, "GET "+key, "nil")
				heal()
				s.awaitPurge()
				b.converge()
				s.settlesOn("GET "+key, "100")
				s.settlesOn("GET "+s.keyIn(0, "struck59"), "some value")
			})
		})
	}
}

func TestAShortLeapComesDuringTheFoldOfALongOne(t *testing.T) {
	stageWith(t, 1, withSpans, func(s scene) {
		b := s.cutAndWrite()
		s.fillShard(us, 0, "more", 3000)
		b.heal()
		var first hlc.Vector
		leaptAgain := func(m *regional.Machine) bool {
			if first == (hlc.Vector{}) {
				first = m.Leapt()
			}
			return m.Folding() && m.Leapt() != first && m.Settled() < first[us]
		}
		key := s.keyIn(0, "meanwhile")
		count := 0
		for ; count < 2000 && !s.leaderIs(ap, 0, leaptAgain); count += 2 {
			s.raw(s.in(us)[0], causal, "INCR", key)
			s.raw(pick(s.Random, s.in(ap)...), causal, "INCR", key)
			s.Sleep(20 * time.Millisecond)
		}
		s.expect(count < 2000, "what was written since the heal was replayed, or waited for the fold")
		b.converge()
		b.expectNoCopy()
		s.settlesOn("GET "+key, fmt.Sprint(count))
	})
}

// cutAgain has a client go from shard to shard in a region that is cut off. Whatever one shows, the others must serve.
func cutAgain(b backlogs, region hlc.Region) {
	heal := b.isolate(b.in(region)...)
	shopper := b.visit(region)
	for range 20 {
		for shard := range spanShards {
			shopper.gets(causal, "GET "+b.lastKey(shard, "count"), "1", "2", "3")
			shopper.gets(causal, "SET "+b.keyIn(shard, "cart")+" full", "OK")
		}
		b.Sleep(100 * time.Millisecond)
	}
	heal()
}

func TestAKeyIsFoldedBeforeItIsReadOrWritten(t *testing.T) {
	stageWith(t, 2, withSpans, func(s scene) {
		b := s.cutAndWrite()
		for _, machine := range s.in(ap) { // so that it is cached as it was
			s.visitAt(machine).gets(eventual, "GET "+b.lastKey(1, fmt.Sprint("news", us)), "nil")
		}
		b.heal()
		s.atOnceWhen("the larger shard switches", func() bool { return s.leaderIs(ap, 1, spanFolding.reached) })
		b.showsIn(ap, us)
		b.writers[us].handTo(ap).gets(causal, "INCRBY "+b.lastKey(1, "count")+" 0", "3")
		s.expect(s.leaderIs(ap, 1, spanSwitched.reached), "the cursor had ended, so this shows nothing")
		b.converge()
	})
}

// eu's disks are slow, so it has the spans of a long cut many seconds after us.
func TestTheMajorityLeapsInStep(t *testing.T) {
	stageWith(t, 1, withSpans, func(s scene) {
		b := s.cutAndWrite()
		s.fillShard(ap, 0, "more", 1500)
		s.Sleep(2 * time.Minute)
		b.writers[ap].gets(causal, "SET "+s.keyIn(0, "last")+" new", "OK")
		for _, machine := range s.in(eu) {
			machine.DiskDelay = 40 * time.Millisecond
		}
		b.heal()
		s.atOnceWhen("us has its spans", func() bool { return s.leaderIs(us, 0, spanWaiting.reached) })
		readyAt := s.Now()
		for sold := 1; s.counter(eu, "span folds") == 0 && sold < 200; sold++ {
			shopper := s.visit(us)
			shopper.gets(causal, "GET "+s.keyIn(0, "k0"), "some value")
			shopper.gets(causal, "GET "+s.keyIn(0, "more0"), "nil", "some value")
			shopper.gets(strong, "INCR stock", fmt.Sprint(sold))
			s.visit(eu).gets(strong, "GET stock", fmt.Sprint(sold))
		}
		s.expect(s.Now()-readyAt > 7*time.Second, "eu was only %v later, so this shows nothing", s.Now()-readyAt)
		b.converge()
	})
}

// leapInUsAlone returns with ap cut off again. Only us has its backlog, and only as spans.
func (s scene) leapInUsAlone() (b backlogs, heal func()) {
	b = s.cutAndWrite()
	for _, machine := range s.in(eu) { // so that it takes no writes in any form
		machine.SetRoom(peers.Exhausted)
	}
	b.heal()
	s.atOnceWhen("us has its spans", func() bool {
		return s.leaderIs(us, 0, spanWaiting.reached) && s.leaderIs(us, 1, spanWaiting.reached)
	})
	heal = s.isolate(s.in(ap)...)
	b.await(us, spanSwitched)
	for _, machine := range s.in(eu) {
		machine.SetRoom(peers.Ample)
	}
	return b, heal
}

func TestARegionThatHasLeaptRelaysItsSpans(t *testing.T) {
	stageWith(t, 2, withSpans, func(s scene) {
		b, heal := s.leapInUsAlone()
		s.Sleep(5 * time.Second)
		b.showsIn(eu, ap)
		b.writers[ap].handTo(eu).gets(strong, "GET "+b.lastKey(1, "count"), "3")
		s.expect(s.counter(us, "span parts relayed") > 0, "nothing was relayed")
		heal()
		b.converge()
		b.expectNoCopy()
	})
}

func TestARegionGetsBackWritesAndIDsThatSurviveOnlyInSpans(t *testing.T) {
	stageWith(t, 2, withSpans, func(s scene) {
		b, heal := s.leapInUsAlone()
		s.restartOn(ap, emptyDisks)
		heal()
		b.converge()
		for shard := range spanShards {
			s.visit(ap).gets(causal, "ONCE id INCR "+b.lastKey(shard, "count"), "1")
		}
		b.converge()
	})
}

func TestAScanDuringAFoldMissesNoKey(t *testing.T) {
	stageWith(t, 2, withSpans, func(s scene) {
		b := s.cutAndWrite()
		b.heal()
		s.atOnceWhen("the first shard switches", func() bool { return s.leaderIs(ap, 0, spanSwitched.reached) })
		key := b.lastKey(0, fmt.Sprint("news", us))
		request := parse(causal, "SCAN", "0", "MATCH", key, "COUNT", "1000")
		request.Past = b.writers[us].past
		request.Timeout = 5 * time.Second
		response := s.in(ap)[0].Call(&request)
		s.expect(bytes.Contains(response.Reply, []byte(key)), "the scan gave %q, %v", response.Reply, response.Error)
		b.converge()
	})
}

// healIntoALongFold returns once ap shows all of the cut's writes, and its first shard has many of them to fold.
func (s scene) healIntoALongFold() backlogs {
	b := s.cutAndWrite()
	for key := range 600 {
		b.writers[us].gets(causal, "SET "+s.keyIn(0, fmt.Sprint("more", key))+" new", "OK")
	}
	b.heal()
	showsAll := func(m *regional.Machine) bool { return m.Leapt()[us] >= b.writers[us].past.Vector[us] && m.Folding() }
	s.atOnceWhen("the first shard switches", func() bool { return s.leaderIs(ap, 0, showsAll) })
	return b
}

func TestABackupDuringAFoldHasTheSpansAndDoesNotWait(t *testing.T) {
	stageWith(t, 1, withSpans, func(s scene) {
		b := s.healIntoALongFold()
		var frozen frozenShard
		frozen.machine, _, _ = s.cast(ap)
		s.freeze(&frozen, 0)
		s.atOnceWhen("the shard is frozen", func() bool { return frozen.image != nil })
		values := s.readAt(&frozen, 0, frozen.image.Visible)
		s.expect(s.leaderIs(ap, 0, spanSwitched.reached), "the backup waited for the fold")
		for name, want := range map[string]string{"count": "3", fmt.Sprint("news", us): "new", "deleted": ""} {
			got := values[table.Place([]byte(b.lastKey(0, name)), "")]
			s.expect(got == want, "the backup has %q for %s, and not %q", got, name, want)
		}
		frozen.release()
		b.converge()
	})
}

func TestImpatientScansDuringAFoldLeaveRoomForOthers(t *testing.T) {
	stageWith(t, 1, withSpans, func(s scene) {
		b := s.cutAndWrite()
		s.fillShard(us, 0, "more", 1500)
		b.heal()
		s.atOnceWhen("the first shard switches", func() bool { return s.leaderIs(ap, 0, spanSwitched.reached) })
		leader, _, _ := s.cast(ap)
		scan := func(timeout time.Duration) *command.Error {
			request := parse(causal, "SCAN", "0")
			request.Timeout = timeout
			return leader.Call(&request).Error
		}
		s.Together(100, func(int) { scan(50 * time.Millisecond) })
		failure := scan(5 * time.Second)
		s.expect(failure == nil, "a patient scan got %v", failure)
		b.converge()
	})
}

func TestAScanDuringAFoldDoesNotWait(t *testing.T) {
	stageWith(t, 1, withSpans, func(s scene) {
		b := s.healIntoALongFold()
		leader, _, _ := s.cast(ap)
		scan := func() (keys []string) {
			for cursor := ""; cursor != "0"; {
				reply := replyOf(s.require(leader, parse(causal, "SCAN", cmp.Or(cursor, "0"), "COUNT", "100")))
				if len(reply.Items) == 0 {
					return nil // require has failed the run
				}
				cursor = reply.Items[0].Text
				for _, key := range reply.Items[1].Items {
					keys = append(keys, key.Text)
				}
			}
			return keys
		}
		during := scan()
		s.expect(s.leaderIs(ap, 0, spanSwitched.reached), "the scan waited for the fold")
		b.converge()
		after := scan()
		s.expect(len(after) > 600 && slices.Equal(during, after), "%d keys were listed during the fold, and %d after it", len(during), len(after))
	})
}

func TestSeedsWithFaultsAimedAtSpans(t *testing.T) {
	t.Parallel()
	seeds := uint64(12)
	if testing.Short() {
		seeds = 4
	}
	var folds atomic.Uint64
	t.Cleanup(func() {
		if folds.Load() == 0 {
			t.Error("no seed folded a span")
		}
	})
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			result := Run(seed, Options{Spans: true})
			folds.Add(result.Counters["span folds"])
			expectPass(t, result)
		})
	}
}

// eu copies from ap, whose rows lack most of what it shows.
func TestACopyWaitsForItsSourcesFold(t *testing.T) {
	stageWith(t, 1, withSpans, func(s scene) {
		b := s.healIntoALongFold()
		for _, machine := range s.in(ap) {
			machine.DiskDelay = 50 * time.Millisecond // so that the fold outlasts eu's restart
		}
		s.restartOn(eu, emptyDisks)
		s.atOnceWhen("eu asks for a copy", func() bool { return s.counter(eu, "table copies") >= spanShards })
		s.expect(s.leaderIs(ap, 0, spanSwitched.reached), "the fold has ended, so this shows nothing")
		s.Sleep(time.Second)
		for _, machine := range s.in(ap) {
			machine.DiskDelay = 0
		}
		b.converge()
	})
}
