package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/harness/known"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// The scripts here hold lifetimes to the true time. The rules are in core/peers/time.go.

func setSkew(skew time.Duration, machines ...*world.Machine) {
	for _, machine := range machines {
		machine.Skew = skew
	}
}

// restartAfter kills processes, and after an outage starts them with their clocks off by these skews, in order.
func (s scene) restartAfter(outage time.Duration, machines []*world.Machine, skews ...time.Duration) {
	for _, machine := range machines {
		machine.Kill()
	}
	s.Sleep(outage)
	for index, skew := range skews {
		machines[index].Skew = skew
	}
	for _, machine := range machines {
		machine.Start()
	}
}

func (s scene) cutAllPower() {
	for _, machine := range s.Machines {
		machine.Crash()
	}
}

// beginLifetimes gives a lifetime to a lock, a key, a key with a date and a reservation.
// What it returns expects them all to last until just before that ends, and to be gone soon after.
func (s scene) beginLifetimes(name string, lifetime time.Duration) (expectOnTime func()) {
	client, due, milliseconds := s.visit(eu), s.Now()+lifetime, lifetime.Milliseconds()
	client.gets(causal, fmt.Sprintf("SET %s:date v PXAT %d", name, s.Wall().Add(lifetime).UnixMilli()), "OK")
	client.gets(causal, fmt.Sprintf("SET %s:key v PX %d", name, milliseconds), "OK")
	client.gets(strong, fmt.Sprintf("SET %s:lock ann NX PX %d", name, milliseconds), "OK")
	client.gets(strong, fmt.Sprintf("SET %s:stock 5", name), "OK")
	client.gets(strong, fmt.Sprintf("RESERVE %s:stock a 2 PX %d", name, milliseconds), "[3 2]")
	surelyDue := s.Now() + lifetime
	expect := func(replies ...string) {
		lines := []string{"GET %s:date", "GET %s:key", "SET %s:lock bo NX", "GET %s:stock"}
		s.Together(len(lines), func(index int) { s.visit(eu).gets(strong, fmt.Sprintf(lines[index], name), replies[index]) })
	}
	return func() {
		const answeredWithin = 250 * time.Millisecond
		s.expect(s.Now() < due-answeredWithin, "the script has outlasted the lifetimes")
		s.Sleep(due - answeredWithin - s.Now())
		expect("v", "v", "nil", "3")
		s.Sleep(surelyDue + time.Second - s.Now())
		expect("nil", "nil", "OK", "5")
	}
}

func TestNoLifetimeEndsEarlyAcrossRestarts(t *testing.T) {
	t.Parallel()
	const fast = 2 * time.Hour
	for name, fault := range map[string]func(s scene){
		"of a node beside two fast clocks": func(s scene) {
			setSkew(fast, s.in(ap)[:2]...)
			s.Sleep(time.Second)
			defer s.cutOff(ap)() // so that it hears those two first
			s.restartAfter(0, s.in(ap)[2:])
			s.Sleep(200 * time.Millisecond)
		},
		"of a cut-off region on fast clocks": func(s scene) {
			defer s.cutOff(ap)()
			s.restartAfter(time.Second, s.in(ap), fast, fast, fast)
			s.Sleep(3 * time.Second)
			traveller := s.visit(ap)
			traveller.gets(causal, "SET cart lamp", "OK")
			traveller.gets(causal, "GET before:key", "v")
			traveller.handTo(us).ask(eventual, "INCR views")
		},
		"of two regions on fast clocks": func(s scene) {
			s.restartAfter(time.Second, s.except(s.in(ap)), slices.Repeat([]time.Duration{fast}, 6)...)
		},
		"of two regions in a power cut, on fast clocks": func(s scene) {
			rebooted := s.except(s.in(ap))
			for _, machine := range rebooted {
				machine.Crash() // so that no uptime tells how long it was
			}
			defer s.isolate(rebooted...)() // so that they hear each other first
			s.restartAfter(time.Second, rebooted, slices.Repeat([]time.Duration{fast}, 6)...)
			s.Sleep(time.Second)
		},
		"of all, with four fast clocks": func(s scene) { s.restartAfter(5*time.Second, s.Machines, fast, fast, fast, fast) },
		"of all, on clocks that turn fast meanwhile": func(s scene) {
			s.restartAfter(5*time.Second, s.Machines, slices.Repeat([]time.Duration{fast}, len(s.Machines))...)
		},
		"of all in a power cut, with five clocks that were fast already": func(s scene) {
			setSkew(fast, s.Machines[:5]...)
			s.Sleep(15 * time.Second) // by when each node has saved the time
			s.cutAllPower()
			s.restartAfter(3*time.Second, s.Machines)
		},
		"of all, with four slow clocks": func(s scene) { s.restartAfter(5*time.Second, s.Machines, -fast, -fast, -fast, -fast) },
	} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 2, fullSize, func(s scene) {
				expectOnTime := s.beginLifetimes("before", 35*time.Second)
				s.Sleep(time.Second)
				fault(s)
				expectOnTime()
			})
		})
	}
}

func TestARegionWithNewDisksTakesTheTimeFromThoseThatSavedIt(t *testing.T) {
	stageWith(t, 3, fullSize, func(s scene) {
		s.visit(us).gets(strong, "SET k v EX 3600", "OK")
		setSkew(2*time.Hour, s.Machines...)
		s.Sleep(15 * time.Second)
		for _, machine := range s.Machines {
			machine.Kill()
		}
		for _, machine := range s.in(eu) {
			machine.ReplaceDisk(world.EmptyImage())
		}
		late := s.in(ap)[2:]
		for _, machine := range slices.Concat(s.in(eu), s.in(us), s.in(ap)[:2]) {
			machine.Start()
		}
		s.Sleep(4 * time.Second)
		late[0].Start()
		s.awaitHealthy("stuck: a node does not become ready")
		s.Sleep(time.Second)
		s.visit(us).gets(strong, "GET k", "v")
	})
}

// Those that do not know what the wall clocks have gained hear all of them before any other node is sure.
func TestNodesThatMissedAStepOfTheClocksMakeNoLeapInTime(t *testing.T) {
	t.Parallel()
	empty := func(machines ...*world.Machine) {
		for _, machine := range machines {
			machine.ReplaceDisk(world.EmptyImage())
		}
	}
	type machines = []*world.Machine
	var old diskSupply
	for name, script := range map[string]struct {
		unaware          int
		before, inOutage func(s scene, unaware machines)
	}{
		"one empty disk":  {unaware: 1, inOutage: func(_ scene, unaware machines) { empty(unaware...) }},
		"six empty disks": {unaware: 6, inOutage: func(_ scene, unaware machines) { empty(unaware...) }},
		"empty disks after a power cut": {unaware: 3, inOutage: func(s scene, unaware machines) {
			s.cutAllPower()
			empty(unaware...)
		}},
		"disks that have only run alone": {unaware: 6, inOutage: func(s scene, unaware machines) {
			empty(unaware...)
			for region := range slices.Chunk(unaware, 3) {
				s.restartAfter(0, region)
				s.Sleep(5 * time.Second)
				for _, machine := range region {
					machine.Kill()
				}
			}
		}},
		"a machine that was off": {unaware: 1, before: func(_ scene, unaware machines) { unaware[0].Crash() }},
		"six old disks after a power cut": {unaware: 6,
			before: func(_ scene, unaware machines) { old = backUp(unaware) },
			inOutage: func(s scene, unaware machines) {
				s.cutAllPower()
				for _, machine := range unaware {
					machine.ReplaceDisk(old(machine))
				}
			}},
	} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 1, fullSize, func(s scene) {
				unaware := s.except(s.in(us))[:script.unaware]
				s.visit(us).gets(strong, "SET lock ann NX EX 3600", "OK")
				s.Sleep(15 * time.Second) // by when each node has saved the time
				if script.before != nil {
					script.before(s, unaware)
				}
				setSkew(2*time.Hour, s.Machines...)
				s.Sleep(15 * time.Second)
				for _, machine := range s.Machines {
					machine.Kill()
				}
				if script.inOutage != nil {
					script.inOutage(s, unaware)
				}
				s.Network.LinkLag = func(from, to *world.Machine) time.Duration {
					if slices.Contains(unaware, from) || slices.Contains(unaware, to) {
						return 0
					}
					return time.Second
				}
				s.restartAfter(time.Second, s.Machines)
				s.Sleep(time.Second)
				s.Network.LinkLag = nil
				s.awaitHealthy("stuck: a node does not become ready")
				s.Sleep(time.Second)
				s.visit(us).gets(strong, "SET lock bo NX", "nil")
				setSkew(0, s.Machines...) // since dates go by the wall clocks
				s.Sleep(time.Second)
				s.beginLifetimes("after", 3*time.Second)()
			})
		})
	}
}

// They cannot tell whether they are a new cluster, and so must wait for the third region.
func TestTwoEmptyRegionsThatStartFirstMakeNoLeapInTime(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		s.visit(us).gets(strong, "SET k v EX 3600", "OK")
		setSkew(2*time.Hour, s.Machines...)
		s.Sleep(15 * time.Second)
		for _, machine := range s.Machines {
			if machine.Kill(); machine.Region != us {
				machine.ReplaceDisk(world.EmptyImage())
			}
		}
		s.restartAfter(0, s.except(s.in(us)))
		s.restartAfter(6*time.Second, s.in(us))
		s.awaitHealthy("stuck: a node does not become ready")
		s.Sleep(time.Second)
		s.visit(us).gets(strong, "GET k", "v")
	})
}

func TestRunningNodesKeepTheTimeWhateverTheirWallClocksSay(t *testing.T) {
	t.Parallel()
	for _, wrong := range []int{5, 9} {
		for _, skew := range []time.Duration{time.Hour, -time.Hour} {
			t.Run(fmt.Sprint(wrong, " off by ", skew), func(t *testing.T) {
				stageWith(t, 1, fullSize, func(s scene) {
					expectOnTime := s.beginLifetimes("before", 5*time.Second)
					setSkew(skew, s.Machines[:wrong]...)
					expectOnTime()
					s.visit(us).gets(strong, "SET lock ann NX EX 3", "OK")
					setSkew(0, s.Machines...)
					s.Sleep(2 * time.Second)
					s.visit(eu).gets(strong, "SET lock bo NX", "nil")
				})
			})
		}
	}
}

func TestASlowLinkShortensNoLifetime(t *testing.T) {
	stageWith(t, 2, fullSize, func(s scene) {
		s.Network.LinkLag = func(from, to *world.Machine) time.Duration {
			if (from.Region == ap) != (to.Region == ap) {
				return 2 * time.Second
			}
			return 0
		}
		s.Sleep(6 * time.Second)
		due := s.Now() + 10*time.Second
		s.visit(ap).gets(causal, "SET session ann EX 10", "OK")
		s.Network.LinkLag = nil
		s.Sleep(due - 250*time.Millisecond - s.Now())
		s.visit(eu).gets(strong, "GET session", "ann")
		s.Sleep(time.Second)
		s.visit(eu).gets(strong, "GET session", "nil")
	})
}

// Such a region cannot tell how long it was down, and learns at the heal that more time has passed than it knew.
func TestAHealShortensNoLifetimeFromARegionThatRestartedInTheCut(t *testing.T) {
	t.Parallel()
	const outage = 5 * time.Second
	for name, clocks := range map[string]struct{ before, oneAfter time.Duration }{
		"right": {}, "one turns slow": {0, -time.Hour}, "all were slow already": {-time.Hour, -time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 2, fullSize, func(s scene) {
				setSkew(clocks.before, s.in(ap)...)
				s.Sleep(15 * time.Second) // by when each node has saved the time
				heal, client := s.cutOff(ap), s.visit(ap)
				client.gets(causal, "SET cart lamp", "OK")
				s.restartAfter(outage, s.in(ap), clocks.oneAfter)
				s.Sleep(3 * time.Second)
				client.gets(causal, "SET code 1234 EX 1", "OK")
				s.Sleep(outage + 2*time.Second)
				client.gets(causal, "GET code", "nil")
				due := s.Now() + 4*time.Second
				client.gets(causal, "SET session ann EX 4", "OK")
				heal()
				s.Sleep(due - 250*time.Millisecond - s.Now())
				s.visit(eu).gets(strong, "GET session", "ann")
				s.Sleep(time.Second)
				s.visit(eu).gets(strong, "GET session", "nil")
			})
		})
	}
}

// Two regions serve before they have stopped waiting for the third to tell them the time.
func TestAnOutageDoesNotCountTowardsLifetimesThatBeganAfterIt(t *testing.T) {
	stageWith(t, 2, fullSize, func(s scene) {
		s.visit(eu).gets(strong, "SET k v", "OK")
		heal := s.cutOff(ap)
		s.restartAfter(10*time.Second, s.except(s.in(ap)), -time.Hour, -time.Hour)
		s.Sleep(4 * time.Second)
		expectOnTime := s.beginLifetimes("after", 8*time.Second)
		heal()
		expectOnTime()
	})
}

func TestLifetimesRunOnAfterAllHaveStartedOnFastClocks(t *testing.T) {
	startAllOnFastClocks(t, scene.cutAllPower)
}

func TestLifetimesRunOnAfterAllProcessesHaveRestartedOnFastClocks(t *testing.T) {
	startAllOnFastClocks(t, func(scene) {})
}

func startAllOnFastClocks(t *testing.T, beforeEachStart func(scene)) {
	stageWith(t, 2, fullSize, func(s scene) {
		for _, skew := range []time.Duration{time.Hour, 0} {
			beforeEachStart(s)
			s.restartAfter(0, s.Machines, slices.Repeat([]time.Duration{skew}, len(s.Machines))...)
			s.awaitHealthy("stuck: the cluster does not restart")
			s.visit(us).gets(strong, "SET k v", "OK")
		}
		s.beginLifetimes("after", 3*time.Second)()
	})
}

// After a power cut no uptime tells how long the outage was. The cluster cannot see it on such clocks either,
// and so stays behind them once they are right.
func TestDatesAreRightAfterAllHaveStartedOnSlowClocks(t *testing.T) {
	startAllOnSlowClocks(t, func(scene) {})
	startAllOnSlowClocks(t, scene.cutAllPower)
}

func startAllOnSlowClocks(t *testing.T, beforeTheStart func(scene)) {
	stageWith(t, 2, fullSize, func(s scene) {
		beforeTheStart(s)
		s.restartAfter(time.Minute, s.Machines, slices.Repeat([]time.Duration{-time.Hour}, len(s.Machines))...)
		s.awaitHealthy("stuck: the cluster does not restart")
		s.visit(us).gets(strong, "SET lock ann EX 30", "OK")
		setSkew(0, s.Machines...)
		s.Sleep(time.Second)
		s.beginLifetimes("after", 3*time.Second)()
		s.visit(us).gets(strong, "GET lock", "ann")
	})
}

func TestARegionThatWasSuspendedWithItsClocksCatchesUp(t *testing.T) {
	stageWith(t, 2, fullSize, func(s scene) {
		const away = 20 * time.Second
		for _, machine := range s.in(eu) {
			machine.Suspend(away)
		}
		setSkew(-away, s.in(eu)...)
		s.Sleep(away + time.Second)
		s.beginLifetimes("after", 5*time.Second)()
	})
}

func TestAWeakerWriteFindsNoKeyGoneEarlyAfterAChangeOfLeader(t *testing.T) {
	// Only the SET does not also wait for the other regions, which takes it past the deadline in any case.
	for _, write := range []struct{ line, ifAlive, ifGone string }{{"INCR views", "11", "1"}, {"SET views 1 NX", "nil", "OK"}} {
		stageWith(t, 2, fullSize, func(s scene) {
			s.Sleep(4 * time.Second) // for leaders to stop moving
			leader, follower, _ := s.cast(us)
			client, due := s.visitAt(follower), s.Now()+150*time.Millisecond
			client.gets(causal, "SET views 10 PX 150", "OK")
			leader.Visit(func(n *node.Node) { n.Retire() })
			s.Sleep(40 * time.Millisecond)
			reply := client.ask(causal, write.line)
			s.expect(reply == write.ifAlive || (reply == write.ifGone && s.Now() >= due), "%s gave %s with %v left", write.line, reply, due-s.Now())
			restart(leader)
		})
	}
}

func TestAnOperatorsFastClockMovesNoTime(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		trust := func(ahead time.Duration, taken bool) {
			s.in(ap)[0].Visit(func(n *node.Node) {
				vetted, err := n.VetOperatorClock(hlc.At(s.Wall().Add(ahead)))
				s.expect((err == nil) == taken, "a clock that is %v ahead got %v", ahead, err)
				n.TrustDisks(vetted, false)
			})
		}
		expectOnTime := s.beginLifetimes("before", 10*time.Second)
		trust(2*time.Hour, true)
		heal := s.cutOff(ap)
		s.restartAfter(time.Second, s.in(ap))
		s.Sleep(time.Second)
		trust(2*time.Hour, false)
		trust(1500*time.Millisecond, true)
		heal()
		expectOnTime()
	})
}

func TestNoLifetimeEndsEarlyThoughAllRestartTogetherOnFastClocks(t *testing.T) {
	keepAKeyThroughAJump(t, func(scene) {})
}

func TestNoLifetimeEndsEarlyThoughAllClocksJumpInAPowerCut(t *testing.T) {
	t.Parallel()
	known.Limit(t, "F4r", `GET k gave "nil"`)
	keepAKeyThroughAJump(t, scene.cutAllPower)
}

func keepAKeyThroughAJump(t *testing.T, beforeJump func(scene)) {
	stageWith(t, 1, fullSize, func(s scene) {
		s.visit(us).gets(strong, "SET k v EX 3600", "OK")
		beforeJump(s)
		s.restartAfter(time.Second, s.Machines, slices.Repeat([]time.Duration{2 * time.Hour}, len(s.Machines))...)
		s.awaitHealthy("stuck: a node does not become ready")
		s.Sleep(time.Second)
		s.visit(us).gets(strong, "GET k", "v")
	})
}

func TestKeysExpireOnTimeInARegionThatRestartsInACut(t *testing.T) {
	expireAfterAnOutageInACut(t, (*world.Machine).Kill)
}

// Such a region serves only on an operator's word, which brings the time.
func TestKeysExpireOnTimeInARegionThatIsTrustedAfterAPowerCut(t *testing.T) {
	expireAfterAnOutageInACut(t, (*world.Machine).Crash, ap)
}

func expireAfterAnOutageInACut(t *testing.T, stop func(*world.Machine), trusted ...hlc.Region) {
	stageWith(t, 2, fullSize, func(s scene) {
		s.Sleep(2 * time.Second)
		s.visit(ap).gets(causal, "SET old v EX 10", "OK")
		defer s.cutOff(ap)()
		for _, machine := range s.in(ap) {
			stop(machine)
		}
		s.restartAfter(20*time.Second, s.in(ap))
		s.Sleep(4 * time.Second)
		s.trust(trusted...)
		s.visit(ap).gets(eventual, "GET old", "nil")
		s.visit(ap).gets(causal, "SET new v EX 1", "OK")
		s.Sleep(1600 * time.Millisecond)
		s.visit(ap).gets(causal, "GET new", "nil")
	})
}
