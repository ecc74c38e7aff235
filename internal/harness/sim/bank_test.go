package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/agreed"
	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/harness/verify/traffic"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/table"
)

func TestNoReaderSeesHalfATransferUnderRandomFaults(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]Options{"plain": {}, "spans": {Spans: true}, "moves": {Moves: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options.Bank = true
			totals := map[string]uint64{}
			for seed := range uint64(3) {
				result := Run(1000+seed, options)
				if len(result.Failures) > 0 {
					t.Error(result)
				}
				for counter, count := range result.Counters {
					totals[counter] += count
				}
			}
			for _, counter := range []string{"simulator: transfers answered", "simulator: reads of several accounts", "bundles"} {
				if totals[counter] < 10 {
					t.Errorf("%s: only %d", counter, totals[counter])
				}
			}
		})
	}
}

// showsBoth reads one key at a level, and then the other with its token. If the first is 1, the second must be.
// It reports whether both were.
func (s scene) showsBoth(machine *world.Machine, level command.Level, first, second string) bool {
	reader := s.visitAt(machine)
	if reader.ask(level, "GET "+first) != "1" {
		return false
	}
	other := reader.ask(causal, "GET "+second)
	s.expect(other != "nil", "at %v, %v shows %s to a %v read, and then not %s", s.Now(), machine, first, level, second)
	return other == "1"
}

func (s scene) awaitBoth(region hlc.Region, level command.Level, first, second string) {
	shown := s.Until(time.Minute, func() bool { return s.showsBoth(pick(s.Random, s.in(region)...), level, first, second) })
	s.expect(shown, "%s and %s never show", first, second)
}

func (s scene) tiesEnd() {
	s.expect(s.Until(5*time.Second, func() bool { return !slices.ContainsFunc(s.Machines, s.holdsTies) }), "ties stay")
}

// The coordinator's region cannot send its bundle, so another region's strong read is the first to publish either key there.
func TestAStrongReadOfOneKeyPublishesAllThatAreTiedToIt(t *testing.T) {
	for name, steps := range map[string][][]string{
		"written together": {{"INCR {t}a", "INCR {t}b"}},
		"in a chain":       {{"INCR {t}b", "INCR {t}c"}, {"INCR {t}c", "INCR {t}a"}},
		"only read":        {{"INCR {t}b"}, {"GET {t}b", "INCR {t}a"}},
	} {
		t.Run(name, func(t *testing.T) {
			stageTransactions(t, nil, func(s scene) {
				leader, coordinator, third := s.cast(ap)
				heal := s.Network.Sever([]*world.Machine{leader, third}, s.except(s.in(ap)))
				defer heal()
				s.Sleep(2 * time.Second)
				s.fillShard(ap, 0, "a", 10)
				for _, lines := range steps {
					s.transact(coordinator, transactionOf("", lines...), "[")
				}
				s.expect(s.showsBoth(s.in(us)[0], strong, "{t}a", "{t}b"), "us does not show them")
			})
		})
	}
}

// settleBetween waits until each of two regions shows all that the other has written.
func (s scene) settleBetween(first, second hlc.Region) {
	for _, pair := range [][2]hlc.Region{{first, second}, {second, first}} {
		read := parse(causal, "GET", "last")
		read.Past = s.raw(s.in(pair[0])[0], causal, "SET", "last", "1").Past
		s.expect(s.insist(s.in(pair[1]), read, time.Minute).Error == nil, "a backlog does not drain")
	}
}

// The tie has ended when ap returns. Its strong log catches up at once, but the bundle is at the end of a backlog.
func TestARegionThatIsBehindPublishesNoHalfOfATransactionWhoseTieHasEnded(t *testing.T) {
	stageTransactions(t, func(limits *node.Limits) { limits.ChunkBytes = 200 }, func(s scene) {
		heal := s.isolate(s.in(ap)...)
		s.fillShard(us, 0, "a", 3000)
		s.fillShard(eu, 0, "b", 3000)
		request := transactionOf("", "INCR {t}a", "INCR {t}b")
		request.Once = []byte("id")
		s.expect(s.insist(s.in(us), request, 10*time.Second).Error == nil, "the transaction fails")
		s.visit(eu).gets(strong, "GET {t}a", "1")
		s.settleBetween(us, eu)
		ended := s.Until(3*time.Second, func() bool { return !slices.ContainsFunc(s.except(s.in(ap)), s.holdsTies) })
		s.expect(ended, "a region that is cut off keeps ties from ending")
		heal()
		s.awaitBoth(ap, strong, "{t}a", "{t}b")
	})
}

// Every node restarts from a checkpoint that has the tie, before any region has published it.
func TestATieOutlastsARestart(t *testing.T) {
	stageTransactions(t, nil, func(s scene) {
		coordinator := s.in(us)[0]
		s.Go(func() {
			request := transactionOf("", "INCR {t}a", "INCR {t}b")
			coordinator.Call(&request)
		})
		s.atOnceWhen("eu has the tie", func() bool { return slices.ContainsFunc(s.in(eu), s.holdsTies) })
		s.cutPower(s.in(us)...)
		s.atOnceWhen("all the others have it", func() bool { return all(s.except(s.in(us)), s.holdsTies) })
		saved := 0
		for _, machine := range s.except(s.in(us)) {
			machine.Visit(func(n *node.Node) {
				n.Replica(0).FreezeReservations(func(_ *agreed.ReservationImage, view disk.View, _ error) {
					view.Close()
					saved++
				})
			})
		}
		s.atOnceWhen("they have saved it", func() bool { return saved == 6 })
		s.cutPower(s.except(s.in(us))...)
		startAll(s.Machines)
		s.Together(3, func(region int) { s.awaitBoth(hlc.Region(region), strong, "{t}a", "{t}b") })
		s.tiesEnd()
	})
}

// The strong log loses the transaction, which survives as a bundle that stays hidden until the other shard has its backlog.
// It only reads the key that holds its id.
func TestATransactionOnSeveralKeysThatTheLogLostComesBackWholeAndOnce(t *testing.T) {
	stageWith(t, 1, func(shape *Shape) {
		fullSize(shape)
		shape.Shards, shape.Limits.ChunkBytes = 2, 200
	}, func(s scene) {
		s.Sleep(4 * time.Second)
		tag := s.keyIn(0, "n")
		coordinator := s.in(ap)[0]
		for _, machine := range s.in(ap) { // one that leads neither shard, so that both streams stay at home
			_, first := s.leaders(machine, 0)
			if _, second := s.leaders(machine, 1); machine != first && machine != second {
				coordinator = machine
			}
		}
		others := slices.DeleteFunc(slices.Clone(s.in(ap)), func(m *world.Machine) bool { return m == coordinator })
		heal := s.Network.Sever(others, s.except(s.in(ap)))
		s.Sleep(2 * time.Second)
		s.fillShard(ap, 1, "a", 1000)
		oldUS, oldEU, old := backUp(s.in(us)), backUp(s.in(eu)), coordinator.Backup()
		line := "ONCE id " + strings.Join(traffic.Atomic([]string{"GET", tag + "a"}, []string{"INCR", tag + "b"}, []string{"INCR", tag + "c"}), " ")
		s.visitAt(coordinator).gets(strong, line, "[nil 1 1]")
		coordinator.ReplaceDisk(old)
		s.restartOn(us, oldUS)
		s.restartOn(eu, oldEU)
		coordinator.Start()
		heal()
		s.Together(4, func(index int) {
			for began := s.Now(); s.Now() < began+10*time.Second; s.Sleep(50 * time.Millisecond) {
				if index < 3 {
					s.visitAt(s.in(us)[index]).ask(strong, line)
				} else {
					s.expect(s.visit(eu).ask(strong, "GET "+tag+"c") != "nil", "a strong read overtakes the bundle")
				}
			}
		})
		s.awaitHealthy("stuck: a node does not become ready")
		s.Sleep(10 * time.Second)
		s.visit(us).gets(strong, line, "UNKNOWN")
		s.visit(ap).gets(strong, "GET "+tag+"b", "1")
		s.visit(us).gets(strong, "GET "+tag+"c", "1")
	})
}

// Only a key that the bundle has after its first shows that the log has lost it.
func TestAPurgeVoidsABundleWhole(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		heal := s.loseWithAP(true, func() {
			s.transact(s.in(ap)[0], transactionOf("", "INCR {t}a", "INCR {t}b"), "[1 1]")
			s.visit(ap).gets(causal, "INCRBY {t}b 10", "11")
		})
		s.transact(s.in(us)[0], transactionOf("", "GET {t}a", "GET {t}b"), "[nil nil]")
		heal()
		s.awaitHealthy("stuck: a node does not become ready")
		s.expect(s.counter(ap, "purges") > 0, "ap does not purge")
		s.settlesOn("GET {t}b", "10")
		s.settlesOn("GET {t}a", "nil")
	})
}

// watching returns a transaction with a watch on each of some keys, which are all taken in one request.
func (s scene) watching(machine *world.Machine, keys []string, lines ...string) command.Request {
	watches := parse(strong, append([]string{"GETWATCH"}, keys...)...)
	states := strings.Fields(strings.Trim(printed(machine.Call(&watches)), "[]"))
	words := []string{"ATOMIC"}
	for index, key := range keys {
		words = append(words, "WATCHED", key, states[index])
	}
	for _, line := range lines {
		words = append(words, traffic.Atomic(strings.Fields(line))[1:]...)
	}
	return parse(strong, words...)
}

// The writes go through the leader, and the transaction through a follower that hears of them late.
func TestAWatchOfSeveralKeysNoticesAWriteToAnyOfThem(t *testing.T) {
	stageTransactions(t, nil, func(s scene) {
		leader, follower, third := s.cast(us)
		keys := []string{"{t}a", "{t}b", "{t}c"}
		for _, last := range []string{"GET {t}a", "MSET {t}a 1 {t}b 1"} {
			s.transact(follower, s.watching(follower, keys, last), "[")
			for _, key := range keys {
				for _, lines := range [][]string{{"SET " + key + " 1"}, {"SET " + key + " 2", "DEL " + key}} {
					request := s.watching(follower, keys, last)
					heal := s.Network.Sever([]*world.Machine{leader, third}, []*world.Machine{follower})
					s.tell(leader, causal, lines...)
					s.After(5*time.Millisecond, heal)
					s.transact(follower, request, "nil")
				}
			}
		}
	})
}

func TestAWatchNoticesAWriteToAnotherKeyWhileItsTransactionWaitsAtHome(t *testing.T) {
	stageTransactions(t, nil, func(s scene) {
		leader, _, _ := s.cast(eu)
		request := s.watching(leader, []string{"{t}a", "{t}b"}, "SET {t}a ours")
		request.Past = s.raw(leader, causal, "SET", "other", "1").Past
		s.Go(func() {
			s.Sleep(15 * time.Millisecond)
			s.tell(leader, causal, "SET {t}b theirs")
		})
		s.transact(leader, request, "nil")
	})
}

func TestATransactionActsOnItsTokenForEveryKey(t *testing.T) {
	stageTransactions(t, nil, func(s scene) {
		for round := range 20 {
			request := transactionOf("", "GET {t}a", "GET {t}b")
			request.Past = s.raw(s.in(us)[0], causal, "INCR", "{t}b").Past
			s.transact(s.in(ap)[round%3], request, fmt.Sprintf("[nil %d]", round+1))
		}
	})
}

func TestMSETNXWritesEveryKeyOrNone(t *testing.T) {
	stageTransactions(t, nil, func(s scene) {
		won := 0
		s.Together(9, func(index int) {
			line := fmt.Sprintf("MSETNX {t}own%d x {t}lock %d", index, index)
			if s.visitAt(s.Machines[index]).ask(strong, line) == "[1]" {
				won++
				s.visitAt(s.Machines[index]).gets(strong, "GET {t}lock", fmt.Sprint(index))
			} else {
				s.visitAt(s.Machines[index]).gets(strong, fmt.Sprint("EXISTS {t}own", index), "0")
			}
		})
		s.expect(won == 1, "%d won", won)
	})
}

// A second key's deadline falls among the transaction's stamps, if the transaction does not wait for it.
func TestNoKeyOfSeveralExpiresInsideATransaction(t *testing.T) {
	stageTransactions(t, nil, func(s scene) {
		lines := append([]string{"INCR {t}first"}, slices.Repeat([]string{"INCR {t}k"}, 900)...)
		s.Together(18, func(client int) {
			for range 6 {
				s.Sleep(s.Between(0, 30*time.Millisecond))
				machine := s.Machines[client%9]
				if client < 9 {
					s.raw(machine, strong, "SET", "{t}k", "0", "PX", fmt.Sprint(1+s.Random.IntN(3)))
					continue
				}
				request := transactionOf("", lines...)
				if response := machine.Call(&request); response.Error == nil {
					s.expectUnbrokenCount(response, 900)
				}
			}
		})
	})
}

// The four transactions name 40 MiB, and are all joined by the key that they write.
func TestTiedKeysStaySmallEnoughForOneBundle(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		value, machine := strings.Repeat("v", command.MaxValueBytes), s.in(eu)[0]
		var reads []string
		for number := range 40 {
			key := fmt.Sprint("{t}", number)
			s.expect(s.insist(s.in(eu), parse(strong, "SET", key, value), 10*time.Second).Error == nil, "%s is not set", key)
			reads = append(reads, "STRLEN "+key)
		}
		s.transact(machine, transactionOf("", append(reads[:17:17], "INCR {t}n")...), "ERR this transaction's keys hold more")
		s.transact(machine, transactionOf("", reads[:17]...), "[1048576")
		s.Together(4, func(index int) {
			request := transactionOf("", append(slices.Clone(reads[10*index:10*index+10]), "INCR {t}n")...)
			request.Timeout = 20 * time.Second
			s.transact(machine, request, "[1048576")
		})
		s.expect(s.counter(eu, "requests that waited for ties to end") > 0, "40 MiB were tied at once")
		s.visit(us).gets(strong, "GET {t}n", "4")
		s.tiesEnd()
	})
}

// Every transfer has the hot key and one of its own, so all are tied together. Each carries a token from its region.
func TestTransfersToAHotKeyTakeOneRoundTripAndFewBundles(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		const perSecond = 2000
		s.Sleep(4 * time.Second)
		var pasts [hlc.Regions]command.Past
		var times [hlc.Regions][]time.Duration
		s.Together(perSecond, func(order int) {
			s.Sleep(time.Duration(order) * time.Second / perSecond)
			machine, began := s.Machines[order%9], s.Now()
			request := transactionOf("", fmt.Sprint("DECR {t}", order), "INCR {t}hot")
			request.Past = pasts[machine.Region]
			response := machine.Call(&request)
			s.expect(response.Error == nil, "a transfer gets %v", response.Error)
			pasts[machine.Region] = response.Past
			times[machine.Region] = append(times[machine.Region], s.Now()-began)
		})
		for region, roundTrip := range map[hlc.Region]time.Duration{us: 40 * time.Millisecond, eu: 40 * time.Millisecond, ap: 60 * time.Millisecond} {
			slices.Sort(times[region])
			median, keys := times[region][len(times[region])/2], s.counter(region, "keys in bundles")
			s.Tracef("hot key", "region %d: %v, %d keys in bundles", region, median, keys)
			s.expect(median < roundTrip*7/4, "in region %d a transfer takes %v", region, median)
			s.expect(keys < 8*perSecond, "region %d has put %d keys in bundles", region, keys)
		}
		s.visit(us).gets(strong, "GET {t}hot", fmt.Sprint(perSecond))
		s.tiesEnd()
	})
}

// ap has the agreed state, in which the ties have ended, but the bundles were still in the backlogs that are destroyed.
// The keys are then published again one by one, the first of every pair long before the second.
func TestNoReaderSeesHalfATransactionWhoseBundlesTwoRegionsHaveLost(t *testing.T) {
	const pairs = 300
	stageTransactions(t, func(limits *node.Limits) { limits.ChunkBytes = 200 }, func(s scene) {
		heal := s.isolate(s.in(ap)...)
		s.fillShard(us, 0, "a", 3000)
		s.fillShard(eu, 0, "b", 3000)
		s.settleBetween(us, eu)
		s.Together(pairs, func(pair int) {
			request := transactionOf("", fmt.Sprint("INCR {t}a", pair), fmt.Sprint("INCR {t}b", pair))
			request.Once = []byte("id")
			s.expect(s.insist(s.in(us), request, 20*time.Second).Error == nil, "a transaction fails")
		})
		s.Sleep(5 * time.Second)
		heal()
		hasThem := func(machine *world.Machine) (has bool) {
			machine.Visit(func(n *node.Node) { has = n.Replica(0).Agreed().Record([]byte("{t}a0")).Cell("").Live() })
			return has && !s.holdsTies(machine)
		}
		s.expect(s.Until(time.Minute, func() bool { return all(s.in(ap), hasThem) }), "ap does not catch up")
		heal = s.isolate(s.in(ap)...)
		s.visit(ap).gets(eventual, "GET {t}a0", "nil")
		s.awaitDurable(s.in(ap)...)
		s.restartOn(us, emptyDisks)
		s.restartOn(eu, emptyDisks)
		heal()
		whole, backups := 0, 0
		s.Together(12, func(index int) {
			for began := s.Now(); (whole < 3000 || backups < 5) && s.Now() < began+time.Minute; s.Sleep(time.Millisecond) {
				pair, machine := s.Random.IntN(pairs), s.Machines[index%9]
				first, second := fmt.Sprint("{t}a", pair), fmt.Sprint("{t}b", pair)
				switch {
				case index >= 9:
					backups += s.backsUpPairs(s.in(hlc.Region(index - 9))[0], pairs)
				case pair%2 == 0:
					read := parse(pick(s.Random, eventual, causal), "MGET", first, second)
					shown := printed(s.callAsServer(machine, &read))
					s.expect(shown != "[1 nil]" && shown != "[nil 1]", "at %v, a %v MGET gives %s", machine, read.Level, shown)
				case s.showsBoth(machine, eventual, first, second):
					whole++
				}
			}
		})
		s.expect(whole > 0 && backups > 0, "the transactions show whole to %d reads and in %d backups", whole, backups)
	})
}

// backsUpPairs requires that a backup has both keys of each pair or neither. It returns 1 if one was made that has any.
func (s scene) backsUpPairs(machine *world.Machine, pairs int) (found int) {
	frozen := frozenShard{machine: machine}
	defer frozen.release()
	if !s.freeze(&frozen, 0) {
		return 0
	}
	cells := s.readAt(&frozen, 0, frozen.image.Visible)
	for pair := range pairs {
		first, second := cells[table.Place(fmt.Append(nil, "{t}a", pair), "")], cells[table.Place(fmt.Append(nil, "{t}b", pair), "")]
		s.expect(first == second, "at %v, a backup from %v has %q and %q of pair %d", s.Now(), machine, first, second, pair)
		found = max(found, len(first))
	}
	return found
}
