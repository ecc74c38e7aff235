package sim

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/harness/verify/history"
	"github.com/quayside/tidemark/internal/harness/verify/traffic"
	"github.com/quayside/tidemark/internal/model/command"
)

// stageTransactions plays a script once the strong log's lead has come home.
func stageTransactions(t *testing.T, tune func(*node.Limits), script func(scene)) {
	stageWith(t, 2, func(shape *Shape) {
		fullSize(shape)
		if tune != nil {
			tune(&shape.Limits)
		}
	}, func(s scene) {
		s.Sleep(4 * time.Second)
		script(s)
	})
}

// transactionOf takes the steps as lines, and a watch on the key k unless that is empty.
func transactionOf(watch string, lines ...string) command.Request {
	var steps [][]string
	for _, line := range lines {
		steps = append(steps, strings.Fields(line))
	}
	words := traffic.Atomic(steps...)
	if watch != "" {
		words = slices.Insert(words, 1, "WATCHED", "k", watch)
	}
	request := parse(command.Strong, words...)
	request.Timeout = 5 * time.Second
	return request
}

// printed gives a response as a person would write it.
func printed(response command.Response) string {
	if response.Error != nil {
		return response.Error.Error()
	}
	reply, _ := history.ParseReply(string(response.Reply))
	return reply.String()
}

func (s scene) watch(machine *world.Machine) string {
	return printed(s.raw(machine, command.Strong, "GETWATCH", "k"))
}

func (s scene) tell(machine *world.Machine, level command.Level, lines ...string) {
	for _, line := range lines {
		response := s.raw(machine, level, strings.Fields(line)...)
		s.expect(response.Error == nil, "%s gives %v", line, response.Error)
	}
}

// transact expects a reply that begins with want.
func (s scene) transact(machine *world.Machine, request command.Request, want string) {
	got := printed(machine.Call(&request))
	s.expect(strings.HasPrefix(got, want), "at %v, %v: the transaction gives %.200s, and not %s", s.Now(), machine, got, want)
}

// The writes go through the leader, and the transaction through a follower that hears of them late.
func TestAWatchNoticesEveryWriteThatItsRegionHasAcknowledged(t *testing.T) {
	stageTransactions(t, nil, func(s scene) {
		leader, follower, third := s.cast(us)
		for _, lines := range [][]string{
			{"SET k 1", "SET k 1"}, {"SET k 1", "INCRBY k 0"}, {"SET k 1", "DEL k"}, {"SET k 1", "EXPIRE k 900"},
			{"SET k 1 EX 900", "PERSIST k"}, {"DEL k", "SET k 1", "DEL k"}, {"HSET k a 1", "HSET k b 1", "HDEL k b"},
			{"HSET k a 1", "EXPIRE k 900", "PERSIST k"}, {"ZADD k 1 a 2 b", "ZREM k a"}, {"SADD k a", "SADD k b", "SREM k b"},
			{"XADD k * f v", "XTRIM k MAXLEN 0"},
		} {
			for _, last := range []string{"TYPE k", "DEL k"} {
				s.tell(leader, command.Causal, "DEL k", lines[0])
				watch := s.watch(follower)
				heal := s.Network.Sever([]*world.Machine{leader, third}, []*world.Machine{follower})
				s.tell(leader, command.Causal, lines[1:]...)
				s.After(5*time.Millisecond, heal)
				request := transactionOf(watch, last)
				got := printed(follower.Call(&request))
				s.expect(got == "nil", "after %q, a watched %s gives %s", lines, last, got)
			}
		}
	})
}

// In the strong leader's region a transaction may wait a round trip for its token's writes to reach another.
func TestAWatchNoticesAWriteWhileItsTransactionWaitsAtHome(t *testing.T) {
	stageTransactions(t, nil, func(s scene) {
		leader, _, _ := s.cast(eu)
		request := transactionOf(s.watch(leader), "SET k ours")
		request.Past = s.raw(leader, command.Causal, "SET", "other", "1").Past
		s.Go(func() {
			s.Sleep(15 * time.Millisecond)
			s.tell(leader, command.Causal, "SET k theirs")
		})
		s.transact(leader, request, "nil")
	})
}

func briefGrace(limits *node.Limits) { limits.TombstoneGrace = 200 * time.Millisecond }

func TestAWatchNoticesAWriteWhoseTombstoneHasBeenCollected(t *testing.T) {
	stageTransactions(t, briefGrace, func(s scene) {
		machine := s.in(ap)[0]
		for _, level := range []command.Level{command.Causal, command.Strong} {
			for _, lines := range [][]string{{"EXISTS k", "SET k 1", "DEL k"}, {"HSET k a 1", "HSET k b 1", "HDEL k b"}} {
				s.tell(machine, level, "DEL k", lines[0])
				watch := s.watch(machine)
				s.tell(machine, level, lines[1:]...)
				s.Sleep(5 * time.Second)
				s.transact(machine, transactionOf(watch, "DEL k"), "nil")
			}
		}
	})
}

func TestAWatchOutlastsCollectionAndWritesThatChangeNothing(t *testing.T) {
	stageTransactions(t, briefGrace, func(s scene) {
		machine := s.in(ap)[0]
		s.tell(machine, command.Causal, "HSET k a 1 b 2", "HDEL k b", "EXPIRE k 900")
		watch := s.watch(machine)
		collected := s.counter(ap, "tombstones collected")
		for range 10 {
			s.tell(machine, command.Strong, "SET other 1", "DEL other", "HGETALL k")
			s.tell(s.in(us)[0], command.Strong, "HGETALL k")
			s.Sleep(500 * time.Millisecond)
		}
		s.expect(s.counter(ap, "tombstones collected") > collected, "nothing was collected")
		s.transact(machine, transactionOf(watch, "HINCRBY k a 1"), "[2]")

		watch = s.watch(machine)
		s.tell(machine, command.Strong, "HDEL k missing", "HSETNX k a 9")
		s.transact(machine, transactionOf(watch, "HINCRBY k a 1"), "[3]")
	})
}

// No region marks the key before the transaction's offer is made, so only the strong log can see that its time has come.
func TestAKeyThatExpiresWhileItIsWatchedHasChanged(t *testing.T) {
	stageTransactions(t, nil, func(s scene) {
		machine, ran, aborted := s.in(ap)[0], 0, 0
		for wait := 250 * time.Millisecond; wait < 500*time.Millisecond; wait += 15 * time.Millisecond {
			began := s.Now()
			s.tell(machine, command.Causal, "SET k old PX 400")
			request := transactionOf(s.watch(machine), "SET k new GET")
			s.Sleep(began + wait - s.Now())
			switch got := printed(machine.Call(&request)); got {
			case "[old]":
				ran++
			case "nil":
				aborted++
			default:
				s.expect(false, "after %v the transaction gives %s", wait, got)
			}
		}
		s.expect(ran > 0 && aborted > 0, "%d ran, and %d were aborted", ran, aborted)
	})
}

// Some clients keep giving a key short lifetimes. The others' transactions take many stamps, and so meet those deadlines at any step.
func TestNoKeyExpiresInsideATransaction(t *testing.T) {
	const steps = 900
	stageTransactions(t, nil, func(s scene) {
		answered := 0
		s.Together(18, func(client int) {
			for range 10 {
				s.Sleep(s.Between(0, 30*time.Millisecond))
				lines := slices.Repeat([]string{"INCR k"}, steps)
				if client%3 == 0 {
					lines = []string{fmt.Sprint("SET k 0 PX ", 1+s.Random.IntN(5))}
				}
				request := transactionOf("", lines...)
				response := s.Machines[client%9].Call(&request)
				if response.Error != nil || len(lines) == 1 {
					continue
				}
				answered++
				s.expectUnbrokenCount(response, steps)
			}
		})
		s.expect(answered > 50, "only %d were answered", answered)
	})
}

// expectUnbrokenCount is for a transaction that ends with so many INCRs.
func (s scene) expectUnbrokenCount(response command.Response, steps int) {
	reply, _ := history.ParseReply(string(response.Reply))
	counts := reply.Items[len(reply.Items)-steps:]
	first, _ := strconv.Atoi(counts[0].Text)
	s.expect(counts[steps-1].Text == strconv.Itoa(first+steps-1), "it counts from %d to %s", first, counts[steps-1].Text)
}

// Some of these dates fall among the stamps of the transaction that sets them.
func TestATransactionOutlastsTheDeadlineThatItSets(t *testing.T) {
	const steps = 990
	stageTransactions(t, nil, func(s scene) {
		leader, _, _ := s.cast(eu)
		for round := range 60 {
			now := s.raw(leader, command.Causal, "SET", "clock", "1").Past.Vector[eu] / 1000
			set := fmt.Sprint("SET k 0 PXAT ", int(now)+round%20)
			request := transactionOf("", append([]string{set}, slices.Repeat([]string{"INCR k"}, steps)...)...)
			response := leader.Call(&request)
			if s.expect(response.Error == nil, "%v", response.Error); response.Error == nil {
				s.expectUnbrokenCount(response, steps)
			}
		}
	})
}

// The key is extended in ap, whose stream is slow, and seems to expire in us. All of a transaction's steps there find it
// gone, and none destroys what the extension keeps.
func TestATransactionLosesNoExtensionThatIsOnItsWay(t *testing.T) {
	stageTransactions(t, nil, func(s scene) {
		began := s.Now()
		s.tell(s.in(us)[0], command.Strong, "SET k 5 PX 1000")
		s.Sleep(began + 700*time.Millisecond - s.Now())
		heal := s.Network.Sever(s.in(ap), s.except(s.in(ap)))
		s.tell(s.in(ap)[0], command.Causal, "PERSIST k")
		s.After(700*time.Millisecond, heal)
		s.Sleep(500 * time.Millisecond)
		s.transact(s.in(us)[0], transactionOf("", "EXISTS k", "INCR k"), "[0 1]")
		s.settlesOn("GET k", "6")
		s.settlesOn("TTL k", "-1")
	})
}

func TestARepeatGetsTheFirstResultWhateverItsWatch(t *testing.T) {
	stageTransactions(t, nil, func(s scene) {
		once := func(id, watch string) command.Request {
			request := transactionOf(watch, "INCR k", "GET k")
			request.Once = []byte(id)
			return request
		}
		old := s.watch(s.in(us)[0])
		s.transact(s.in(us)[0], once("ran", old), "[1 1]")
		s.transact(s.in(ap)[0], once("aborted", old), "nil")
		for _, watch := range []string{old, s.watch(s.in(eu)[0]), ""} {
			s.transact(s.in(eu)[0], once("ran", watch), "[1 1]")
			s.transact(s.in(eu)[0], once("aborted", watch), "nil")
		}
		other := transactionOf("", "INCR k")
		other.Once = []byte("ran")
		s.transact(s.in(eu)[0], other, "ERR this ONCE id was used")
		s.transact(s.in(eu)[0], transactionOf("", "GET k"), "[1]")
	})
}

func TestATransactionThatOnlyReadsTakesNoEntry(t *testing.T) {
	stageTransactions(t, nil, func(s scene) {
		machine := s.in(us)[0]
		entries := func() (applied uint64) {
			machine.Visit(func(n *node.Node) { applied = n.Replica(0).Logs()[1].Applied().Index })
			return applied
		}
		before := entries()
		for range 20 {
			s.transact(machine, transactionOf(s.watch(machine), "GET k", "TTL k"), "[nil -2]")
		}
		s.expect(entries() < before+10, "the strong log went from %d to %d", before, entries())
	})
}

func TestATransactionPastALimitDoesNothing(t *testing.T) {
	stageTransactions(t, nil, func(s scene) {
		machine, value := s.in(eu)[0], strings.Repeat("v", 1<<20)
		for field := range 3 {
			s.tell(machine, command.Strong, fmt.Sprint("HSET k ", field, " ", value))
		}
		s.transact(machine, transactionOf("", append([]string{"HSET k new 1"}, slices.Repeat([]string{"HKEYS k"}, 30)...)...), "ERR this transaction could go through or add too much")
		s.transact(machine, transactionOf("", "HLEN k"), "[3]")

		// Past the bound on replies, reads are left out and writes are not.
		request := transactionOf("", "HVALS k", "HVALS k", "HVALS k", "HVALS k", "HSET k new 1", "HLEN k")
		reply, _ := history.ParseReply(string(machine.Call(&request).Reply))
		s.expect(len(reply.Items) == 6 && len(reply.Items[2].Items) == 3 && reply.Items[3].Kind == '-' && reply.Items[5].Text == "4",
			"the reply is %.100v", reply.Items[min(3, len(reply.Items)):])
	})
}

// Only the coordinator and its region have the outcome when the other two go back to older disks.
func TestATransactionThatTheLogLostComesBackWholeAndOnce(t *testing.T) {
	stageTransactions(t, func(limits *node.Limits) { limits.ChunkBytes = 200 }, func(s scene) {
		leader, coordinator, third := s.cast(ap)
		watch := s.watch(coordinator)
		heal := s.Network.Sever([]*world.Machine{leader, third}, s.except(s.in(ap)))
		s.Sleep(2 * time.Second)
		s.fillShard(ap, 0, "a", 1000)
		oldUS, oldEU, old := backUp(s.in(us)), backUp(s.in(eu)), coordinator.Backup()
		request := transactionOf("", "HINCRBY h a 1", "HINCRBY h b 1")
		request.Once = []byte("id")
		s.transact(coordinator, request, "[1 1]")
		coordinator.ReplaceDisk(old)
		s.restartOn(us, oldUS)
		s.restartOn(eu, oldEU)
		coordinator.Start()
		heal()
		s.atOnceWhen("us reconciles", func() bool { return s.leaderIs(us, 0, (*regional.Machine).Reconciling) })
		s.awaitHealthy("stuck: a node does not become ready")
		s.Sleep(10 * time.Second)
		s.transact(s.in(us)[0], request, "UNKNOWN")
		s.transact(s.in(eu)[0], transactionOf("", "HGETALL h"), "[[a 1 b 1]]")
		// The log cannot tell what else it has lost, so no watch from before holds.
		s.transact(s.in(eu)[0], transactionOf(watch, "SET k 1"), "nil")
	})
}

func TestTransactionsUnderRandomFaults(t *testing.T) {
	t.Parallel()
	var committed, aborted uint64
	for seed := uint64(1); seed < 8; seed += 2 {
		result := Run(seed, Options{})
		if len(result.Failures) > 0 {
			t.Error(result)
		}
		committed += result.Counters["simulator: transactions committed"]
		aborted += result.Counters["simulator: transactions aborted"]
	}
	if committed < 20 || aborted < 5 {
		t.Errorf("only %d transactions committed, and %d were aborted", committed, aborted)
	}
}
