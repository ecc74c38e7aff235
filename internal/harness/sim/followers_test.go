package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/placement"
)

// A subscriber follows the thread "chat".
type subscriber struct {
	scene
	cursor string
	fresh  time.Duration
	gone   bool
	notify func() // tells the node that it has gone
}

func (s scene) subscribe() *subscriber { return &subscriber{scene: s, cursor: "0"} }

// next returns the texts of the entries that one call gives, or the class of its error.
func (f *subscriber) next(machine *world.Machine, options ...string) string {
	request := parse(causal, append([]string{"XFOLLOW", "chat", f.cursor}, options...)...)
	request.Fresh = f.fresh
	request.CallerGone = func() bool { return f.gone }
	request.WhenCallerGone = func(notify func()) func() bool {
		f.notify = notify
		return nil
	}
	response := machine.Call(&request)
	if response.Error != nil {
		return string(response.Error.Class)
	}
	reply := replyOf(response)
	f.cursor = reply.Items[0].Text
	var texts []string
	for _, entry := range reply.Items[1].Items {
		texts = append(texts, entry.Items[1].Items[1].Text)
	}
	return strings.Join(texts, " ")
}

func (f *subscriber) gets(machine *world.Machine, want string, options ...string) {
	got := f.next(machine, options...)
	f.expect(got == want, "XFOLLOW %v at %v gave %q, not %q", options, machine, got, want)
}

// startsAgain requires the cursor to be refused, and then these entries from the start.
func (f *subscriber) startsAgain(machine *world.Machine, want string, options ...string) {
	f.gets(machine, "LOSTPLACE", options...)
	f.cursor = "0"
	f.gets(machine, want, options...)
}

// block starts a call that may wait a minute. What it returns requires the answer, within a time from then on.
func (f *subscriber) block(machine *world.Machine) (expect func(want string, within time.Duration)) {
	const waiting = "nothing yet"
	got := waiting
	f.Go(func() { got = f.next(machine, "BLOCK", "60000") })
	f.Sleep(50 * time.Millisecond)
	f.expect(got == waiting, "at %v it did not wait, and gave %q", machine, got)
	return func(want string, within time.Duration) {
		f.Until(within, func() bool { return got != waiting })
		f.expect(got == want, "after %v the follower at %v has %q, not %q", within, machine, got, want)
	}
}

// outsider returns a machine of us that lacks the only shard.
func (s scene) outsider() *world.Machine {
	holds := func(machine *world.Machine) bool { return s.Map.Holds(machine.ID, 0) }
	return slices.DeleteFunc(slices.Clone(s.in(us)), holds)[0]
}

func (s scene) expectBlocked(want int) {
	count := 0
	for _, machine := range s.Machines {
		count += machine.Status().Blocked
	}
	s.expect(count == want, "%d reads and watches are blocked, not %d", count, want)
}

func TestAFollowerGetsTheEntriesThatArriveBehindItsCursor(t *testing.T) {
	stageWith(t, 2, func(*Shape) {}, func(s scene) {
		f, writer := s.subscribe(), s.visit(us)
		heal := s.cutOff(ap)
		late := s.visit(ap).ask(causal, "XADD chat * text late")
		writer.ask(causal, "XADD chat * text weak")
		writer.ask(strong, "XADD chat * text strong")
		writer.gets(causal, "XDEL chat "+late, "0")
		f.gets(writer.machine, "weak strong")
		heal()
		s.settlesOn("XLEN chat", "3")
		f.gets(s.in(eu)[0], "late", "COUNT", "1")
		f.gets(s.in(ap)[0], "")
	})
}

func TestAFollowerGetsTheEntriesThatAreStampedBehindALostOne(t *testing.T) {
	stageWith(t, 1, sized(3, 1), func(s scene) {
		f := s.subscribe()
		s.visit(eu).ask(causal, "XADD chat * text kept")
		s.Sleep(time.Second)
		heal := s.isolate(s.in(eu)...)
		s.restartWithSkew(s.in(eu), 30*time.Second)
		s.Sleep(5 * time.Second)
		lost := s.visit(eu).ask(causal, "XADD chat * text lost")
		s.Sleep(100 * time.Millisecond)
		f.gets(s.in(eu)[0], "kept lost")
		for _, machine := range s.in(eu) {
			machine.Skew = 0
		}
		s.destroy(eu, emptyDisks)
		heal()
		s.settlesOn("XLEN chat", "1")
		next := s.visit(eu).ask(causal, "XADD chat * text new")
		s.expect(next < lost, "%s is not behind %s", next, lost)
		s.settlesOn("XLEN chat", "2")
		f.startsAgain(s.in(us)[0], "kept new")
		f.gets(s.in(eu)[0], "")
	})
}

// The span brings the question's tombstone without the question. A node that is behind must not give it later.
func TestAFollowerGetsNoEntryThatItHasPassedAsATombstone(t *testing.T) {
	stageAtFullSize(t, func(limits *node.Limits) { limits.SpanWrites = 1 }, func(s scene) {
		f, heal, asker := s.subscribe(), s.cutOff(ap), s.visit(us)
		question := asker.ask(causal, "XADD chat * text question")
		asker.handTo(eu).ask(causal, "XADD chat * text answer")
		s.Sleep(time.Second)
		_, behind, _ := s.cast(eu)
		rejoin := s.Network.Sever([]*world.Machine{behind}, s.except([]*world.Machine{behind}))
		asker.gets(causal, "XDEL chat "+question, "1")
		s.Sleep(2 * time.Second)
		s.Go(heal)
		s.Sleep(5 * time.Second)
		f.gets(s.in(ap)[0], "answer")
		f.gets(behind, "")
		rejoin()
	})
}

func TestACursorOutlastsItsRedisStream(t *testing.T) {
	stageWith(t, 1, sized(3, 1), func(s scene) {
		f, writer := s.subscribe(), s.visit(us)
		for _, ending := range []string{"TYPE chat", "DEL chat", "PEXPIRE chat 5", "XTRIM chat MAXLEN 0"} {
			answered := f.block(s.in(eu)[0])
			writer.ask(causal, ending)
			s.Sleep(12 * time.Second) // for its tombstones to go
			writer.ask(causal, "XADD chat * text again")
			answered("again", time.Second)
		}
		answered := f.block(s.in(eu)[0])
		writer.ask(causal, "SET chat closed")
		answered("WRONGTYPE", time.Second)
	})
}

func TestAFollowerGetsTheEntriesThatAnExtensionBringsBack(t *testing.T) {
	stageWith(t, 1, sized(3, 1), func(s scene) {
		f, writer := s.subscribe(), s.visit(us)
		writer.ask(causal, "XADD chat * text kept")
		writer.gets(causal, "PEXPIRE chat 5000", "1")
		s.Sleep(500 * time.Millisecond)
		heal := s.cutOff(ap)
		writer.gets(causal, "PERSIST chat", "1")
		s.Sleep(3 * time.Second)
		answered := f.block(s.in(ap)[0])
		heal()
		answered("kept", 5*time.Second)
	})
}

func TestBlockedFollowersLetTheClusterRestAndWakeAtOnce(t *testing.T) {
	stageWith(t, 2, sized(4, 1), func(s scene) {
		var answers []func(string, time.Duration)
		for _, machine := range s.in(us) {
			answers = append(answers, s.subscribe().block(machine))
		}
		s.Sleep(15 * time.Second)
		for _, machine := range s.Machines {
			machine.Visit(func(n *node.Node) { s.expect(n.Peers.Resting(), "%v does not rest", machine) })
		}
		s.expect(s.counter(us, "blocked reads woken") == 0, "reads were repeated, though nothing had changed")
		s.expectBlocked(len(answers) + 1)
		for _, machine := range s.in(us) {
			began := s.Now()
			s.subscribe().gets(machine, "", "BLOCK", "1234") // the world fails an answer that is later than this by TIMEOUT
			over := s.Now() - began - 1234*time.Millisecond
			s.expect(over >= 0 && over < 10*time.Millisecond, "at %v it waited %v too long", machine, over)
		}
		s.visit(us).ask(causal, "XADD chat * text hello")
		s.Sleep(10 * time.Millisecond)
		for _, answered := range answers {
			answered("hello", 0)
		}
		s.expectBlocked(0)
	})
}

func TestAFollowerThatAsksForFreshnessWaitsForOneProof(t *testing.T) {
	stageWith(t, 1, sized(3, 1), func(s scene) {
		f := s.subscribe()
		f.fresh = time.Millisecond
		s.visit(ap).ask(causal, "XADD chat * text far")
		s.Sleep(2 * time.Millisecond)
		f.gets(s.in(us)[0], "far", "BLOCK", "1")
		answered := f.block(s.in(us)[0])
		s.Sleep(time.Second)
		s.visit(us).ask(causal, "XADD chat * text near")
		answered("near", 20*time.Millisecond)
	})
}

func TestAFollowerThatHangsUpFreesItsPlace(t *testing.T) {
	stageWith(t, 1, sized(4, 1), func(s scene) {
		f := s.subscribe()
		answered := f.block(s.outsider())
		s.expectBlocked(2)
		f.gone = true
		f.notify()
		s.Sleep(10 * time.Millisecond)
		answered("", 0)
		s.expectBlocked(0)
	})
}

func TestAFollowerIsWokenWhateverBecomesOfItsWatch(t *testing.T) {
	stageWith(t, 2, sized(4, 1), func(s scene) {
		f, outsider, holders := s.subscribe(), s.outsider(), s.roster(0, us)
		watcher := func() *world.Machine {
			return holders[slices.IndexFunc(holders, func(m *world.Machine) bool { return m.Status().Blocked > 0 })]
		}

		answered := f.block(outsider)
		s.Network.Drops = func(to *world.Machine, _ []byte) bool { return to == outsider }
		s.visitAt(holders[0]).ask(causal, "XADD chat * text lost")
		s.Sleep(10 * time.Millisecond)
		s.Network.Drops = nil
		answered("lost", time.Second)

		answered = f.block(outsider)
		restart(watcher())
		s.visit(eu).ask(causal, "XADD chat * text restarted")
		answered("restarted", 3*time.Second)

		for _, at := range []*world.Machine{outsider, holders[0]} {
			s.awaitHealthy("stuck: a node does not become ready")
			answered = f.block(at)
			failed := watcher()
			heal := s.Network.Sever([]*world.Machine{failed}, s.except([]*world.Machine{failed}))
			s.Sleep(3 * time.Second)
			s.visit(eu).ask(causal, "XADD chat * text isolated")
			if at == failed {
				answered("", time.Second)
			} else {
				answered("isolated", time.Second)
			}
			heal()
			failed.Kill() // and its watch with it
			failed.Start()
		}
	})
}

func TestAFollowerIsWokenAfterItsShardHasMoved(t *testing.T) {
	stageWith(t, 1, sized(4, 1), func(s scene) {
		leaver := s.roster(0, us)[0]
		atLeaver, atNewcomer := s.subscribe().block(leaver), s.subscribe().block(s.outsider())
		s.expect(s.changeMap(placement.Drain(leaver.Name)), "the drain was not agreed")
		s.expect(s.Until(recoveryBound, func() bool { return len(leaver.Status().Replicas) == 0 }), "the shard stays")
		s.visit(eu).ask(causal, "XADD chat * text moved")
		atLeaver("moved", time.Second)
		atNewcomer("moved", time.Second)
	})
}

func TestAFollowerIsWokenByASpanOrACopiedTable(t *testing.T) {
	t.Parallel()
	for name, limit := range map[string]func(*node.Limits){
		"span": func(limits *node.Limits) { limits.SpanWrites = 1 },
		"copy": func(limits *node.Limits) { limits.BacklogBytes = 1 << 10 },
	} {
		t.Run(name, func(t *testing.T) {
			stageAtFullSize(t, limit, func(s scene) {
				heal, writer := s.cutOff(ap), s.visit(us)
				answered := s.subscribe().block(s.in(ap)[1])
				writer.ask(causal, "XADD chat * text hello")
				for count := range 100 {
					writer.ask(causal, fmt.Sprint("SET filler:", count, " v"))
				}
				s.Sleep(2 * time.Second)
				heal()
				answered("hello", 10*time.Second)
			})
		})
	}
}

func TestBlockedReadsHaveABoundOfTheirOwnAndAreNoLoad(t *testing.T) {
	stageWith(t, 1, sized(3, 1), func(s scene) {
		const most = 32 << 10
		machine, outcomes := s.in(us)[0], map[string]int{}
		for _, user := range append(slices.Repeat([]string{"ann"}, most+1), "bo") {
			request := parse(causal, "XFOLLOW", "chat", "0", "BLOCK", "60000")
			request.User = user
			machine.Visit(func(n *node.Node) {
				n.LaneFor(request.Key).Serve(&request, func(response command.Response) {
					outcomes[fmt.Sprint(user, " ", strings.Contains(string(response.Reply), "hello"))]++
				})
			})
		}
		s.expect(machine.Status().InProgress == 0, "blocked reads count as in progress")
		s.visitAt(machine).ask(causal, "XADD chat * text hello")
		s.Sleep(time.Second)
		s.expect(fmt.Sprint(outcomes) == "map[ann false:1 ann true:32768 bo true:1]", "who got the entry: %v", outcomes)
	})
}
