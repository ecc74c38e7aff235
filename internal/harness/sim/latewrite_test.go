package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// The first attempt waits in a frozen machine's socket. The client repeats it elsewhere at once, as the Go client does.
func TestAMachineThatWasFrozenDoesNotRepeatAWrite(t *testing.T) {
	t.Parallel()
	for _, level := range []command.Level{causal, strong} {
		t.Run(level.String(), func(t *testing.T) {
			stageWith(t, 2, func(shape *Shape) {
				sized(4, 1)(shape)
				shape.Limits.OnceWindow = time.Minute // in place of 20
			}, func(s scene) {
				s.Sleep(4 * time.Second)
				frozen, client := s.in(us)[3], s.visitAt(s.in(us)[1])
				client.gets(level, "SET stock 10", "OK")
				pause := 5 * s.Limits.OnceWindow / 2
				frozen.Pause(pause)
				s.Go(func() { s.visitAt(frozen).ask(level, "ONCE order-1 DECR stock") })
				s.Sleep(50 * time.Millisecond)
				client.gets(level, "ONCE order-1 DECR stock", "9")
				s.Sleep(pause + 10*time.Second)
				client.gets(level, "GET stock", "9")
			})
		})
	}
}

// stageLateAttempt holds up a first attempt at a write, for longer than its id is remembered, and repeats it elsewhere at once.
// holdUp must send the attempt, to a machine that holds none of the shard, by calling send.
func stageLateAttempt(t *testing.T, holdUp func(s scene, outsider *world.Machine, length time.Duration, send func())) {
	stageLateAttemptAt(t, 1, 3, []command.Level{causal, strong}, holdUp)
}

// stageLateAttemptAt is the same for any of the four machines of us but the second. The first three hold the shard.
func stageLateAttemptAt(t *testing.T, seeds uint64, index int, levels []command.Level, holdUp func(scene, *world.Machine, time.Duration, func())) {
	runInParallel(t)
	for _, level := range levels {
		t.Run(level.String(), func(t *testing.T) {
			stageWith(t, seeds, func(shape *Shape) {
				sized(4, 1)(shape)
				shape.Limits.OnceWindow = time.Minute // in place of 20
			}, func(s scene) {
				s.Sleep(4 * time.Second)
				outsider, client := s.in(us)[index], s.visitAt(s.in(us)[1])
				s.visitAt(outsider).gets(level, "SET stock 10", "OK")
				length := 5 * s.Limits.OnceWindow / 2
				holdUp(s, outsider, length, func() {
					s.Go(func() { s.visitAt(outsider).ask(level, "ONCE order-1 DECR stock") })
					s.Sleep(50 * time.Millisecond)
				})
				client.gets(level, "ONCE order-1 DECR stock", "9")
				s.Sleep(length + 10*time.Second)
				client.gets(level, "GET stock", "9")
				s.visitAt(outsider).gets(level, "INCR stock", "10")
			})
		})
	}
}

func TestAMachineWhoseClockStoppedWithItDoesNotRepeatAWrite(t *testing.T) {
	stageLateAttempt(t, func(s scene, outsider *world.Machine, length time.Duration, send func()) {
		// Its peers' connections have timed out meanwhile, so it speaks before it hears.
		s.After(length+300*time.Millisecond, s.Network.Cut(s.Machines, []*world.Machine{outsider}))
		outsider.Suspend(length)
		send()
	})
}

// No clock of its own has counted the time, and no process is left that heard it before.
func TestAMachineThatWasSuspendedWhileAllItsPeersRestartedDoesNotRepeatAWrite(t *testing.T) {
	stageLateAttempt(t, func(s scene, outsider *world.Machine, length time.Duration, send func()) {
		s.After(length, s.Network.Cut(s.Machines, []*world.Machine{outsider}))
		outsider.Suspend(length)
		send()
		s.Go(func() {
			for _, machine := range s.Machines {
				if s.Sleep(5 * time.Second); machine != outsider {
					machine.Kill()
					machine.Start()
				}
			}
		})
	})
}

// No process is left that heard it, or that could have been told of it.
func TestAMachineThatWasSuspendedWhileAllItsPeersWereDownTogetherDoesNotRepeatAWrite(t *testing.T) {
	stageLateAttempt(t, func(s scene, outsider *world.Machine, length time.Duration, send func()) {
		s.After(length, s.Network.Cut(s.Machines, []*world.Machine{outsider}))
		outsider.Suspend(length)
		send()
		s.After(5*time.Second, func() {
			others := s.except([]*world.Machine{outsider})
			for _, machine := range others {
				machine.Kill()
			}
			for _, machine := range others {
				machine.Start()
			}
		})
	})
}

// suspendWith suspends a machine with an attempt in its socket.
func (s scene) suspendWith(send func(), machine *world.Machine, length time.Duration) {
	s.After(length, s.Network.Cut(s.Machines, []*world.Machine{machine}))
	machine.Suspend(length)
	send()
}

// No witness runs for as long as ten seconds.
func TestAMemberThatWasSuspendedWhileAllItsPeersKeptRestartingDoesNotRepeatAWrite(t *testing.T) {
	stageLateAttemptAt(t, 1, 0, []command.Level{causal}, func(s scene, member *world.Machine, length time.Duration, send func()) {
		const life = 9 * time.Second
		s.suspendWith(send, member, length)
		s.Go(func() {
			for range length / life {
				for until := s.Now() + life; s.Now() < until; s.Sleep(200 * time.Millisecond) {
					s.visitAt(s.in(us)[1]).ask(causal, "INCR views")
				}
				s.restartAfter(0, s.except([]*world.Machine{member}))
			}
		})
	})
}

// Only their disks know of it.
func TestAMemberThatWasSuspendedWhileAllItsPeersWereDownTogetherDoesNotRepeatAWrite(t *testing.T) {
	stageLateAttemptAt(t, 1, 0, []command.Level{causal, strong}, func(s scene, member *world.Machine, length time.Duration, send func()) {
		s.suspendWith(send, member, length)
		for _, machine := range s.except([]*world.Machine{member}) {
			s.After(5*time.Second, machine.Kill)
			s.After(7*time.Second, machine.Start) // when no frame that tells of it is still on its way
		}
	})
}

// No disk is left that knew of it either, so each has only been told.
func TestAMemberThatWasSuspendedWhileAllItsPeersWereEmptiedInTurnDoesNotRepeatAWrite(t *testing.T) {
	stageLateAttemptAt(t, 1, 0, []command.Level{strong}, func(s scene, member *world.Machine, length time.Duration, send func()) {
		s.suspendWith(send, member, length)
		s.Go(func() {
			s.Sleep(20 * time.Second) // for its vote to be taken away
			for _, machine := range s.except([]*world.Machine{member}) {
				machine.ReplaceDisk(world.EmptyImage())
				machine.Start()
				s.Sleep(8 * time.Second)
			}
		})
	})
}

// The strong log forgets the id while all who had heard the machine are down, so their reckonings have not moved.
func TestAMachineThatWasSuspendedWhileItsRegionWasDownDoesNotRepeatAWrite(t *testing.T) {
	stageLateAttemptAt(t, 1, 3, []command.Level{strong}, func(s scene, outsider *world.Machine, length time.Duration, send func()) {
		s.suspendWith(send, outsider, length)
		for _, holder := range s.in(us)[:3] {
			s.After(5*time.Second, holder.Kill)
			s.After(length-10*time.Second, holder.Start)
		}
	})
}

// It hears the new processes well before they hear it, and tries again in between.
func TestAMachineThatWasSuspendedPassesNoWriteToAProcessThatHasYetToHearIt(t *testing.T) {
	stageLateAttemptAt(t, 8, 3, []command.Level{strong}, func(s scene, outsider *world.Machine, length time.Duration, send func()) {
		s.suspendWith(send, outsider, length)
		s.After(length, func() { s.delaySending(outsider, s.Machines...) })
		for _, holder := range s.in(us)[:3] {
			s.After(5*time.Second, holder.Kill)
			s.After(length-1500*time.Millisecond, holder.Start)
		}
	})
}

// The same, for a member that was suspended before any peer had heard it.
func TestAMemberThatNobodyHasHeardPassesOnNoWrite(t *testing.T) {
	stageLateAttemptAt(t, 1, 0, []command.Level{causal}, func(s scene, member *world.Machine, length time.Duration, send func()) {
		s.After(length, s.isolate(member))
		s.After(length, func() { s.delaySending(member, s.Machines...) })
		s.After(length-2*time.Second, func() { restart(s.in(us)[2]) })
		restart(member)
		s.Sleep(500 * time.Millisecond)
		member.Suspend(length - 500*time.Millisecond)
		send()
	})
}

// delaySending delays by a second and a half what one machine sends to others in the next three.
func (s scene) delaySending(sender *world.Machine, receivers ...*world.Machine) {
	s.Network.LinkLag = func(from, to *world.Machine) time.Duration {
		if from == sender && slices.Contains(receivers, to) {
			return 1500 * time.Millisecond
		}
		return 0
	}
	s.After(3*time.Second, func() { s.Network.LinkLag = nil })
}

// The other two have known the machine all along, and can take what the new process must not.
func TestAWriteWithAnIDGoesRoundAProcessThatIsTooNewForIt(t *testing.T) {
	stageWith(t, 2, sized(4, 1), func(s scene) {
		s.Sleep(4 * time.Second)
		outsider := s.in(us)[3]
		s.visitAt(outsider).gets(causal, "SET k v", "OK")
		leader, _, _ := s.cast(us)
		s.delaySending(outsider, leader)
		restart(leader)
		s.Together(20, func(index int) {
			s.Sleep(time.Duration(index) * 10 * time.Millisecond)
			s.visitAt(outsider).gets(causal, fmt.Sprint("ONCE id INCR n", index), "1")
		})
	})
}

func TestAMemberThatWasSuspendedBeforeAnyPeerHadHeardItDoesNotRepeatAWrite(t *testing.T) {
	stageLateAttemptAt(t, 1, 0, []command.Level{causal, strong}, func(s scene, member *world.Machine, length time.Duration, send func()) {
		s.After(length, s.isolate(member))
		restart(member)
		s.Sleep(500 * time.Millisecond)
		member.Suspend(length - 500*time.Millisecond)
		send()
	})
}

func TestAnAttemptThatWasLongOnItsWayToAPeerIsNotApplied(t *testing.T) {
	stageLateAttempt(t, func(s scene, outsider *world.Machine, length time.Duration, send func()) {
		for _, holder := range s.in(us)[:3] {
			s.After(length, s.Network.Hold(outsider, holder))
		}
		send()
	})
}

// The id is filed just before its generation closes, so it lasts no longer than it must. A repeat that is sent at the end of the
// fifteen minutes then waits in a socket and in a frame, each time too briefly for a lapse. The window is just enough for one such wait.
func TestALastRepeatThatMeetsSeveralDelaysIsNotApplied(t *testing.T) {
	const delay = peers.LongestDelay - 5*time.Second
	runInParallel(t)
	if spare := node.DefaultLimits().OnceWindow - 15*time.Minute; spare < node.LongestAttempt {
		t.Errorf("an id outlasts its fifteen minutes by %v, and a last repeat may take %v", spare, node.LongestAttempt)
	}
	for name, index := range map[string]int{"proposed": 1, "forwarded": 3} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 1, func(shape *Shape) {
				sized(4, 1)(shape)
				shape.Limits.OnceWindow, shape.Limits.DeadAfter = 3*time.Minute, time.Hour
			}, func(s scene) {
				entry, client := s.in(us)[index], s.visitAt(s.in(us)[0])
				client.gets(causal, "SET stock 10", "OK")
				s.visitAt(entry).gets(causal, "GET stock", "10", "nil")
				s.Sleep(s.Limits.OnceWindow - 5*time.Second - s.Now())
				client.gets(causal, "ONCE order-1 DECR stock", "9")
				entry.Freeze(delay)
				s.Go(func() { s.visitAt(entry).ask(causal, "ONCE order-1 DECR stock") })
				s.After(delay, func() {
					for _, other := range s.except([]*world.Machine{entry}) {
						s.After(delay, s.Network.Hold(entry, other))
					}
				})
				for range 2*delay/time.Second + 10 { // the ledger ages only with its log
					s.Sleep(time.Second)
					client.gets(causal, "SET other v", "OK")
				}
				client.gets(causal, "GET stock", "9")
			})
		})
	}
}

// Every machine stands still twice, as when their host does. The second time, the leader has the repeat and has yet to propose it.
func TestARepeatThatALeaderHeldThroughAPauseIsNotApplied(t *testing.T) {
	const delay = peers.LongestDelay - 5*time.Second
	runInParallel(t)
	for _, inInbox := range []bool{false, true} {
		t.Run(fmt.Sprint(inInbox), func(t *testing.T) {
			stageWith(t, 1, func(shape *Shape) {
				sized(3, 1)(shape)
				shape.Limits.OnceWindow = 20 * time.Second // as much as is left of it
			}, func(s scene) {
				s.Sleep(4 * time.Second)
				leader, follower, _ := s.cast(us)
				client := s.visitAt(leader)
				client.gets(causal, "SET stock 10", "OK")
				client.gets(causal, "ONCE order-1 DECR stock", "9")
				s.Sleep(s.Limits.OnceWindow)
				client.gets(causal, "SET other v", "OK")
				repeat := parse(causal, "DECR", "stock")
				repeat.Once, repeat.Timeout = []byte("order-1"), 2*time.Second
				serve := func(n *node.Node) { n.Serve(&repeat, func(command.Response) {}) }
				if inInbox {
					follower.Visit(serve)
					for waiting := false; !waiting; leader.Visit(func(n *node.Node) { waiting = n.Replica(0).Logs()[0].Proposing() }) {
						s.Sleep(time.Microsecond / 2)
					}
				} else {
					leader.Visit(serve)
				}
				for _, machine := range s.Machines {
					machine.Pause(delay)
				}
				s.Sleep(delay + 5*time.Second)
				client.gets(causal, "GET stock", "9")
			})
		})
	}
}

// The leader has begun to propose the repeat in pieces when every machine stands still.
func TestARepeatWhosePiecesWaitedThroughAPauseIsNotApplied(t *testing.T) {
	const delay = peers.LongestDelay - 5*time.Second
	stageWith(t, 2, func(shape *Shape) {
		sized(3, 1)(shape)
		shape.Limits.OnceWindow, shape.Limits.ChunkBytes = 20*time.Second, 1<<10 // as much as is left of the window
	}, func(s scene) {
		s.Sleep(4 * time.Second)
		leader, _, _ := s.cast(us)
		client, write := s.visitAt(leader), "SET page "+strings.Repeat("v", 200<<10)
		client.gets(causal, "ONCE edit-1 "+write, "OK")
		s.Sleep(s.Limits.OnceWindow)
		client.gets(causal, "SET page later", "OK")
		s.Go(func() { client.ask(causal, "ONCE edit-1 "+write) })
		s.Sleep(2 * time.Millisecond)
		for _, machine := range s.Machines {
			machine.Pause(delay)
		}
		s.Sleep(delay + 5*time.Second)
		client.gets(causal, "GET page", "later")
		client.gets(causal, "ONCE edit-2 "+write, "OK") // which must not be joined to what was given up
	})
}

// No wait between two pieces is long enough for the repeat to be given up, but together they outlast its id.
func TestARepeatWhosePiecesEachTookLongIsNotApplied(t *testing.T) {
	stageWith(t, 2, func(shape *Shape) {
		sized(3, 1)(shape)
		shape.Limits.OnceWindow, shape.Limits.ChunkBytes = 5*time.Second, 1<<10 // as much as is left of the window
	}, func(s scene) {
		s.Sleep(4 * time.Second)
		leader, _, _ := s.cast(us)
		client, write := s.visitAt(leader), "ONCE edit-1 SET page "+strings.Repeat("v", 200<<10)
		client.gets(causal, write, "OK")
		client.gets(causal, "SET page later", "OK")
		for _, machine := range s.in(us) {
			machine.DiskDelay = 300 * time.Millisecond
		}
		client.ask(causal, write)
		s.Sleep(30 * time.Second)
		for _, machine := range s.in(us) {
			machine.DiskDelay = 0
		}
		s.Sleep(5 * time.Second)
		client.gets(causal, "STRLEN page", "5")
	})
}

// The repeat waits for its token to become credible, which it does during a pause that outlasts its timeout.
func TestARepeatThatWaitedForItsTokenThroughAPauseIsNotApplied(t *testing.T) {
	repeatWithAnIncredibleToken(t, eu)
	repeatWithAnIncredibleToken(t, us) // a time of another region's must also arrive, which would hide a fault
}

func repeatWithAnIncredibleToken(t *testing.T, entry hlc.Region) {
	const delay = peers.LongestDelay - 5*time.Second
	stageWith(t, 1, func(shape *Shape) {
		sized(3, 1)(shape)
		shape.Limits.OnceWindow = 20 * time.Second // as much as is left of it
	}, func(s scene) {
		s.Sleep(4 * time.Second)
		leader, _, _ := s.cast(us)
		client := s.visitAt(leader)
		client.gets(causal, "SET stock 10", "OK")
		client.gets(causal, "ONCE order-1 DECR stock", "9")
		s.Sleep(s.Limits.OnceWindow)
		client.gets(causal, "SET other v", "OK")
		leader.Visit(func(n *node.Node) {
			repeat := parse(eventual, "DECR", "stock")
			repeat.Once, repeat.Timeout = []byte("order-1"), 2*time.Second
			repeat.Past.Vector[entry] = hlc.LatestCredible(n.Clock.Now(), n.Clock.Now()).Add(time.Minute)
			n.Serve(&repeat, func(command.Response) {})
		})
		for _, machine := range s.Machines {
			machine.Pause(delay)
		}
		s.Sleep(delay + 5*time.Second)
		client.gets(causal, "GET stock", "9")
	})
}

func TestWallClocksThatJumpRestartNoNode(t *testing.T) {
	stageWith(t, 1, func(*Shape) {}, func(s scene) {
		for _, skew := range []time.Duration{time.Hour, -time.Hour, 0} {
			for _, machine := range append(s.in(us), s.in(eu)[:2]...) {
				machine.Mislead(skew)
			}
			s.Sleep(2 * time.Second)
			s.visit(us).gets(strong, "SET k v", "OK")
		}
		for _, machine := range s.Machines {
			if starts := machine.History().Starts; starts != 1 {
				s.Failf("needless restart", "%s has started %d times", machine, starts)
			}
		}
	})
}

// The id of a repeat is kept while its pieces go, which hides from the script above whether they are given up.
func TestAWriteWhosePiecesWaitedThroughAPauseIsGivenUp(t *testing.T) {
	const delay = peers.LongestStep + time.Second
	stageWith(t, 2, func(shape *Shape) {
		sized(3, 1)(shape)
		shape.Limits.ChunkBytes = 1 << 10
	}, func(s scene) {
		s.Sleep(4 * time.Second)
		leader, _, _ := s.cast(us)
		client := s.visitAt(leader)
		s.Go(func() { client.ask(causal, "SET page "+strings.Repeat("v", 200<<10)) })
		s.Sleep(2 * time.Millisecond)
		for _, machine := range s.Machines {
			machine.Pause(delay)
		}
		s.Sleep(delay + 5*time.Second)
		client.gets(causal, "EXISTS page", "0")
	})
}
