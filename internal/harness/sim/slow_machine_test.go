package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/harness/known"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/topology"
)

// shop is a steady load of writes on us, some of whose machines a script makes slow.
type shop struct {
	scene
	clients  []*world.Machine
	keys     int
	closed   bool
	failedAt time.Duration // when the latest write that failed was sent
	slowest  time.Duration
}

type shopLoad struct{ perSecond, valueBytes int }

func stageShop(t *testing.T, nodes int, script func(*shop)) {
	stageShopWith(t, nodes, func(*node.Limits) {}, script)
}

func stageShopWith(t *testing.T, nodes int, tune func(*node.Limits), script func(*shop)) {
	stageWith(t, 1, func(shape *Shape) {
		fullSize(shape)
		shape.NodesPerRegion, shape.Shards, shape.SpreadLeaders, shape.Home = nodes, nodes, false, us
		shape.FlushDelay, shape.SyncTime = 0, time.Millisecond
		tune(&shape.Limits)
	}, func(s scene) {
		s.Sleep(4 * time.Second)
		open := &shop{scene: s, keys: 200}
		script(open)
		open.closed = true
		s.Network.Drops, s.Network.LinkLag = nil, nil
		s.Sleep(max(s.Network.Horizon-s.Now(), 3*time.Second))
	})
}

// open starts the load, at every machine of us but one, and lets it settle.
func (s *shop) open(load shopLoad, avoided *world.Machine) {
	s.clients = slices.DeleteFunc(s.in(us), func(m *world.Machine) bool { return m == avoided })
	value := strings.Repeat("x", load.valueBytes)
	s.Go(func() {
		for count := 0; !s.closed; count++ {
			s.Go(func() {
				sentAt, client := s.Now(), s.visitAt(s.clients[count%len(s.clients)])
				answer := client.ask(causal, fmt.Sprint("SET k", count%s.keys, " ", value))
				s.slowest = max(s.slowest, s.Now()-sentAt)
				if answer == "OK" && count%11 == 0 {
					answer = client.ask(strong, fmt.Sprint("SET stock", count%200, " 1"))
				}
				if answer != "OK" {
					s.failedAt = max(s.failedAt, sentAt)
				}
			})
			s.Sleep(time.Second / time.Duration(load.perSecond))
		}
	})
	s.Sleep(time.Second)
}

// sentInASecond returns how many bytes a machine sends.
func (s *shop) sentInASecond(machine *world.Machine) (bytes int) {
	s.Network.Drops = func(_ *world.Machine, frame []byte) bool {
		if from, _ := peers.Ends(frame); from == machine.ID {
			bytes += len(frame)
		}
		return false
	}
	s.Sleep(time.Second)
	s.Network.Drops = nil
	return bytes
}

// thinLink is one direction of a machine's link. Its peers' queues take turns on it, so that pings pass the log.
type thinLink map[*world.Machine]time.Duration // when each queue will be empty

func (l thinLink) carry(peer *world.Machine, takes, now time.Duration) (lag time.Duration) {
	queues := 1
	for other, emptyAt := range l {
		if other != peer && emptyAt > now {
			queues++
		}
	}
	l[peer] = max(l[peer], now) + takes*time.Duration(queues)
	return l[peer] - now
}

// thin limits what some machines send to others, and what they get from them.
func (s *shop) thin(bytesPerSecond int, machines, others []*world.Machine) {
	var takes time.Duration
	out, in := map[*world.Machine]thinLink{}, map[*world.Machine]thinLink{}
	for _, machine := range machines {
		out[machine], in[machine] = thinLink{}, thinLink{}
	}
	s.Network.Drops = func(_ *world.Machine, frame []byte) bool { // it is asked just before LinkLag
		takes = time.Second * time.Duration(len(frame)) / time.Duration(bytesPerSecond)
		return false
	}
	s.Network.LinkLag = func(from, to *world.Machine) (lag time.Duration) {
		if out[from] != nil && slices.Contains(others, to) {
			lag = out[from].carry(to, takes, s.Now())
		}
		if in[to] != nil && slices.Contains(others, from) {
			lag = max(lag, in[to].carry(from, takes, s.Now()))
		}
		return lag
	}
}

// starve stops a machine for a percent of every 20 ms, so that each ping is still answered promptly.
// Every machine of us is told what its host would measure, if a leader's lane were full and a follower's half full.
func (s *shop) starve(percentOf func(*world.Machine) int) {
	const period = 20 * time.Millisecond
	s.Go(func() {
		for ; !s.closed; s.Sleep(period) {
			for _, machine := range s.in(us) {
				stopped, work := period*time.Duration(percentOf(machine))/100, period/2
				if s.leads(machine) > 0 {
					work = period
				}
				machine.Visit(func(n *node.Node) {
					wanted := []time.Duration{min(work+stopped, period)}
					n.Peers.SetProcessors(peers.MeasureProcessors(period, min(work, period-stopped), wanted))
				})
				machine.Pause(stopped)
			}
		}
	})
}

// leads counts the regional logs that a machine leads, as those of their members that are awake have it.
func (s *shop) leads(machine *world.Machine) (count int) {
	for shard := range topology.ShardID(len(s.Map.Shards)) {
		if slices.ContainsFunc(s.machines(s.Map.HoldersIn(shard, us)), func(member *world.Machine) bool {
			_, leader := s.leaders(member, shard)
			return member.Awake() && leader == machine && member != machine
		}) {
			count++
		}
	}
	return count
}

func (s *shop) shuns(machine *world.Machine) (shunned bool) {
	s.clients[0].Visit(func(n *node.Node) { shunned = slices.Contains(n.RegionView().Lost, machine.ID) })
	return shunned
}

// elections counts those won in us.
func (s *shop) elections() uint64 {
	s.Until(time.Second, func() bool { return !slices.ContainsFunc(s.in(us), func(m *world.Machine) bool { return !m.Awake() }) })
	return s.counter(us, "elections won")
}

// expectNoHarm is for the moment at which a machine has become slow.
func (s *shop) expectNoHarm(slow *world.Machine) {
	const grace = 3 * time.Second
	began := s.Now()
	s.Sleep(grace)
	s.expect(s.leads(slow) == 0, "%v still leads after %v", slow, grace)
	s.Sleep(2 * time.Second)
	before := s.elections()
	s.slowest = 0
	s.Sleep(10 * time.Second)
	s.expect(s.failedAt < began+grace, "a write failed %v after %v became slow", s.failedAt-began, slow)
	s.expect(s.slowest < 200*time.Millisecond, "a write took %v", s.slowest)
	s.expect(s.elections() == before && s.leads(slow) == 0, "the leads have moved again")
}

func (s *shop) expectNamed(slow *world.Machine, complaint string) {
	s.Until(time.Second, slow.Awake)
	s.expect(strings.Contains(slow.Status().Unwell, complaint), "%v complains of %q", slow, slow.Status().Unwell)
	s.expect(s.shuns(slow), "clients are still sent to %v", slow)
	slow.Visit(func(n *node.Node) {
		s.expect(len(n.Peers.Quicker()) == len(s.clients), "%v sends its clients to %v", slow, n.Peers.Quicker())
	})
	for _, other := range s.clients {
		s.expect(other.Status().Unwell == "", "%v complains that %s", other, other.Status().Unwell)
	}
}

func (s *shop) firstLeader() *world.Machine {
	_, leader := s.leaders(s.machines(s.Map.HoldersIn(0, us))[0], 0)
	return leader
}

func TestALeaderOnAThinLinkHurtsNobodyElse(t *testing.T) {
	t.Parallel()
	few, many := shopLoad{50, 20_000}, shopLoad{250, 4000}
	for _, row := range []struct {
		nodes    int
		loads    []shopLoad
		percents []int // of what the leader sends
	}{
		{3, []shopLoad{few, many}, []int{20, 60}},
		{5, []shopLoad{few}, []int{20, 60}},
		{12, []shopLoad{few}, []int{20}},
	} {
		nodes := row.nodes
		if testing.Short() && nodes > 3 {
			break
		}
		for _, load := range row.loads {
			for _, percent := range row.percents {
				t.Run(fmt.Sprintf("%d nodes, %d a second, %d%%", nodes, load.perSecond, percent), func(t *testing.T) {
					stageShop(t, nodes, func(s *shop) {
						slow := s.firstLeader()
						s.open(shopLoad{load.perSecond, load.valueBytes * nodes / 3}, slow)
						s.thin(s.sentInASecond(slow)*percent/100, []*world.Machine{slow}, s.Machines)
						s.expectNoHarm(slow)
						s.expect(slices.ContainsFunc(s.clients, func(m *world.Machine) bool {
							return slices.Equal(m.Status().Benched, []string{slow.Name})
						}), "nobody reports %v", slow)
						if percent == 20 { // it cannot even follow
							s.expectNamed(slow, "later than its neighbours")
						}
					})
				})
			}
		}
	}
}

func TestALeaderWhoseWayAbroadAloneIsThinHurtsNobodyElse(t *testing.T) {
	t.Parallel()
	known.Bug(t, "A300", "us-1 still leads")
	stageShop(t, 3, func(s *shop) {
		slow := s.firstLeader()
		s.open(shopLoad{50, 20_000}, slow)
		s.thin(400_000, []*world.Machine{slow}, slices.Concat(s.in(eu), s.in(ap))) // a fifth of what its streams need
		s.expectNoHarm(slow)
	})
}

func TestAFollowerOnAThinLinkIsNamedAndDeposesNobody(t *testing.T) {
	stageShop(t, 3, func(s *shop) {
		_, slow, _ := s.cast(us)
		s.open(shopLoad{50, 20_000}, slow)
		before := s.elections()
		s.thin(700_000, []*world.Machine{slow}, s.Machines)
		s.expectNoHarm(slow)
		s.expectNamed(slow, "later than its neighbours")
		s.expect(s.elections() == before, "the leader was deposed")
		s.Network.LinkLag = nil
		s.Sleep(s.Network.Horizon - s.Now())
		s.expect(s.Until(15*time.Second, func() bool { return !s.shuns(slow) }), "its clients do not come back")
	})
}

func TestLinksThatAreAllThinDoNotPassTheLeadsRound(t *testing.T) {
	stageShop(t, 3, func(s *shop) {
		s.open(shopLoad{50, 20_000}, nil)
		before := s.elections()
		s.thin(s.sentInASecond(s.firstLeader())*85/100, s.in(us), s.Machines)
		s.Sleep(20 * time.Second)
		won := s.elections() - before
		s.expect(won <= uint64(2*len(s.Map.Shards)), "%d elections, where one try for each log would do", won)
	})
}

func TestAStarvedLeaderHurtsNobodyElse(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{3, 5} {
		for _, percent := range []int{60, 80, 95} {
			t.Run(fmt.Sprintf("%d nodes, %d%%", nodes, percent), func(t *testing.T) {
				stageShop(t, nodes, func(s *shop) {
					slow := s.firstLeader()
					s.open(shopLoad{50, 100}, slow)
					stopped := map[*world.Machine]int{slow: percent}
					s.starve(func(m *world.Machine) int { return stopped[m] })
					s.expectNoHarm(slow)
					s.expectNamed(slow, "processor time")
					clear(stopped)
					s.expect(s.Until(10*time.Second, func() bool { return s.leads(slow) > 0 && !s.shuns(slow) }), "it is not taken back")
				})
			})
		}
	}
}

func TestACrowdedHostDoesNotPassTheLeadsRound(t *testing.T) {
	t.Parallel()
	for _, percent := range []int{0, 50, 80} {
		t.Run(fmt.Sprint(percent), func(t *testing.T) {
			stageShop(t, 3, func(s *shop) {
				s.open(shopLoad{50, 100}, nil)
				before := s.elections()
				s.starve(func(*world.Machine) int { return percent })
				s.Sleep(10 * time.Second)
				s.expect(s.elections() == before, "the leads have moved")
			})
		})
	}
}

// As on a disk that they share, each machine's writes stall in turn.
func TestDisksThatAllStallNowAndThenDoNotPassTheLeadsRound(t *testing.T) {
	stageShop(t, 3, func(s *shop) {
		s.open(shopLoad{50, 100}, nil)
		stall := func(rounds int) {
			for range rounds {
				for _, machine := range s.in(us) {
					machine.StickDisk(400 * time.Millisecond)
					s.Sleep(600 * time.Millisecond)
				}
			}
		}
		stall(2)
		before := s.elections()
		stall(6)
		s.expect(s.elections() == before, "%d more elections", s.elections()-before)
	})
}

func TestALeaderUnderLoadRidesOutAHiccupAndIsNotSoonReplacedForPreference(t *testing.T) {
	stageShopWith(t, 3, func(limits *node.Limits) { limits.BusyPerSecond = 400 }, func(s *shop) {
		first := s.firstLeader()
		s.open(shopLoad{500, 10}, nil)
		before := s.elections()
		first.StickDisk(700 * time.Millisecond)
		s.Sleep(2 * time.Second)
		s.expect(s.elections() == before, "a hiccup has moved the leads")

		first.StickDisk(2 * time.Second)
		s.expect(s.Until(2*time.Second, func() bool { return s.leads(first) == 0 }), "lasting trouble has not")
		s.Sleep(8 * time.Second)
		s.expect(s.leads(first) == 0, "they have gone back under load")
		s.closed = true
		s.expect(s.Until(5*time.Second, func() bool { return s.leads(first) > 0 }), "they do not go back after it")
	})
}

// Whoever leads has a full lane, behind which frames wait.
func TestAnOverloadedRegionDoesNotPassTheLeadsRound(t *testing.T) {
	stageShop(t, 3, func(s *shop) {
		s.open(shopLoad{50, 100}, nil)
		before := s.elections()
		s.starve(func(*world.Machine) int { return 0 })
		for range 50 {
			leader := s.firstLeader()
			s.Network.LinkLag = func(_, to *world.Machine) time.Duration {
				if to == leader {
					return 90 * time.Millisecond
				}
				return 0
			}
			s.Sleep(200 * time.Millisecond)
		}
		s.expect(s.elections() == before, "the leads have moved")
	})
}

func TestALeaderWithADiskFarSlowerThanItsNeighboursHandsOver(t *testing.T) {
	stageShop(t, 3, func(s *shop) {
		slow := s.firstLeader()
		s.open(shopLoad{50, 100}, slow)
		slow.DiskDelay = 40 * time.Millisecond
		s.expectNoHarm(slow)
		s.expectNamed(slow, "disk")
		slow.DiskDelay = 0
	})
}

func TestAPauseOfASecondSendsNoClientElsewhere(t *testing.T) {
	stageShop(t, 3, func(s *shop) {
		paused := s.firstLeader()
		s.open(shopLoad{250, 4000}, paused)
		paused.Pause(time.Second)
		s.expect(!s.Until(5*time.Second, func() bool { return s.shuns(paused) }), "its clients are sent away")
	})
}

func TestAStrongLeaderThatDiesInAHealIsNotSucceededFromTheRegionThatIsCatchingUp(t *testing.T) {
	stageHomecoming(t, 10<<10, func(s scene, catchingUp func() bool) {
		s.Sleep(500 * time.Millisecond)
		old, _ := s.leaders(s.in(us)[0], 0)
		witness := s.machines(s.Map.HoldersIn(0, us))[2]
		old.Kill()
		s.awaitSuccessor(old, witness, true)
		successor, _ := s.leaders(witness, 0)
		s.expect(catchingUp(), "eu has caught up too soon")
		s.expect(successor.Region != eu, "%v has won the strong log", successor)
		old.Start()
	})
}
