package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/status"
)

const (
	loneShard  = 0
	otherShard = 2
)

// lonely is a shard in us whose first machine has lost its vote.
type lonely struct {
	scene
	first, second, last *world.Machine
	key                 string
}

func stageLonely(t *testing.T, seeds uint64, shape func(*Shape), script func(lonely)) {
	stageWith(t, seeds, shape, func(s scene) {
		s.Sleep(4 * time.Second)
		roster := s.shuffled(s.roster(loneShard, us))
		l := lonely{scene: s, first: roster[0], second: roster[1], last: roster[2], key: s.keyIn(loneShard, "k")}
		s.kill(l.first)
		s.Sleep(18 * time.Second)
		s.visitAt(l.last).gets(causal, "SET "+l.key+" paired", "OK")
		script(l)
		for _, machine := range roster {
			if !machine.Up() {
				restart(machine)
			}
		}
	})
}

func (l lonely) isAlone() bool {
	return slices.ContainsFunc(l.last.Status().Replicas, func(r status.Replica) bool { return r.Shard == loneShard && r.Regional.Alone })
}

func (l lonely) loseSecond() {
	l.kill(l.second)
	l.expect(l.Until(3*time.Second, l.isAlone), "the last machine does not go on alone")
}

// expectCheckouts has shoppers of us write to another shard, check out, and go abroad.
func (l lonely) expectCheckouts() {
	l.Together(4, func(index int) {
		shopper, cart := l.visitAt(l.last), l.keyIn(otherShard, fmt.Sprint("cart", index))
		shopper.gets(causal, "HSET "+cart+" hat 1", "1")
		shopper.gets(strong, "SET "+l.keyIn(loneShard, "hold")+" mine", "OK")
		for _, other := range us.Others() {
			shopper.handTo(other).gets(causal, "HGET "+cart+" hat", "1")
			shopper.handTo(other).gets(causal, "GET "+l.key, "paired")
		}
	})
}

func (l lonely) expectWrites() {
	l.comesToGet(func() *visitor { return l.visitAt(l.last) }, "SET "+l.key+" again", "OK")
}

func TestALoneVoterRefusesOnlyWeakerWritesToItsShard(t *testing.T) {
	stageLonely(t, 4, sized(6, 6), func(l lonely) {
		_, resume := l.stallStreams(loneShard, us)
		writer, cause := l.visitAt(l.last), l.keyIn(loneShard, "cause")
		writer.gets(causal, "SET "+cause+" cause", "OK")
		l.After(time.Microsecond, resume) // by when the other copy is gone
		l.loseSecond()
		writer.handTo(eu).gets(causal, "GET "+cause, "cause")
		l.expectCheckouts()
		writer.gets(causal, "SET "+l.key+" refused", "NOQUORUM")
		writer.gets(eventual, "SET "+l.key+" refused", "NOQUORUM")
		restart(pick(l.Random, l.first, l.second))
		l.expectWrites()
	})
}

// stageCutOffInTurn cuts two of a shard's machines from all others, 20 s apart. They still hear each other, so in
// between the leader hears the first if it is the second, or if frames can go round by that.
func stageCutOffInTurn(t *testing.T, script func(lonely)) {
	for variant := range 6 {
		stageWith(t, 1, sized(5, 1), func(s scene) {
			place, cut := variant%3, s.Network.Sever // the place is the leader's
			if variant >= 3 {
				cut = s.Network.Separate
			}
			s.Sleep(4 * time.Second)
			roster := s.shuffled(s.roster(loneShard, us))
			_, leader := s.leaders(roster[0], loneShard)
			at := slices.Index(roster, leader)
			roster[at], roster[place] = roster[place], leader
			l := lonely{scene: s, first: roster[0], second: roster[1], last: roster[2], key: s.keyIn(loneShard, "k")}
			defer cut(roster[:1], s.except(roster[:2]))()
			s.Sleep(20 * time.Second)
			s.visitAt(l.last).gets(causal, "SET "+l.key+" paired", "OK")
			defer cut(roster[1:2], s.except(roster[:2]))()
			s.Sleep(15 * time.Second)
			script(l)
		})
	}
}

func TestTheLastMachineGoesOnAfterTwoAreCutOffInTurn(t *testing.T) {
	stageCutOffInTurn(t, func(l lonely) {
		shopper := l.visit(eu)
		shopper.gets(strong, "SET "+l.key+" alone", "OK")
		shopper.machine = l.last
		shopper.isOwed(causal, "GET "+l.key, "alone")
		shopper.isOwed(strong, "SET "+l.key+" again", "OK")
	})
}

func TestTwoMachinesThatAreCutOffInTurnGiveNothingStale(t *testing.T) {
	stageCutOffInTurn(t, func(l lonely) {
		shopper := l.visit(eu)
		shopper.gets(strong, "SET "+l.key+" alone", "OK")
		for _, shopper.machine = range l.in(us) {
			shopper.gets(causal, "GET "+l.key, "alone", "NOQUORUM", "BEHIND")
			l.visitAt(shopper.machine).gets(strong, "GET "+l.key, "alone", "NOQUORUM")
		}
	})
}

func TestALoneVoterGoesOnAfterItsOwnRestart(t *testing.T) {
	stageLonely(t, 2, sized(6, 6), func(l lonely) {
		l.loseSecond()
		l.kill(l.last)
		restart(l.last)
		l.expect(l.Until(5*time.Second, l.isAlone), "it does not go on alone again")
		l.expectCheckouts()
	})
}

func TestALoneVoterGoesOnWhileItsShardMoves(t *testing.T) {
	moving := func(shape *Shape) { sized(7, 3)(shape); shape.Limits.DeadAfter = 20 * time.Second }
	stageLonely(t, 3, moving, func(l lonely) {
		l.expect(l.Until(time.Minute, func() bool { return len(l.Map.Shards[loneShard].Leaving) > 0 }), "the shard does not move")
		newcomer := l.except([]*world.Machine{l.second, l.last})
		newcomer = slices.DeleteFunc(newcomer, func(m *world.Machine) bool { return !slices.Contains(l.roster(loneShard, us), m) })
		l.kill(newcomer...)
		l.loseSecond()
		l.expectCheckouts()
		restart(newcomer...)
		l.expectWrites()
	})
}

// The other two have proven disks and are a majority, but lack what it has published and received since.
func TestThoseWhoReturnInACutDoNotGoOnWithoutALoneVoter(t *testing.T) {
	play := func(lose func(lonely)) func(*testing.T) {
		return func(t *testing.T) {
			stageLonely(t, 2, sized(6, 6), func(l lonely) {
				l.loseSecond()
				shopper := l.visitAt(l.last)
				shopper.gets(strong, "SET "+l.key+" alone", "OK")
				heal := l.isolate(l.in(us)...)
				lose(l)
				restart(l.first, l.second)
				l.Sleep(8 * time.Second)
				shopper.machine = l.second
				shopper.gets(causal, "GET "+l.key, "alone", "NOQUORUM")
				l.visitAt(l.second).gets(causal, "SET "+l.keyIn(loneShard, "other")+" v", "NOQUORUM")
				heal()
				if !l.last.Up() {
					restart(l.last)
				}
				l.comesToGet(func() *visitor { return shopper }, "GET "+l.key, "alone")
			})
		}
	}
	t.Run("that has rebooted", play(func(l lonely) {
		l.cutPower(l.last)
		restart(l.last)
	}))
	t.Run("that is powered off", play(func(l lonely) {
		l.cutPower(l.last)
		l.After(3*time.Second, func() { l.strikePoweredOff(l.last) })
	}))
}

// It is a quorum by itself, so it would keep its standing, and answer tokens of the history that replaced it.
func TestALoneVoterIsStruckOnlyAsPoweredOff(t *testing.T) {
	stageLonely(t, 2, sized(6, 6), func(l lonely) {
		l.loseSecond()
		heal := l.isolate(l.last)
		restart(l.first, l.second)
		l.Sleep(3 * time.Second)
		l.strike(l.last)
		l.Sleep(12 * time.Second)
		l.visitAt(l.second).gets(causal, "SET "+l.key+" later", "NOQUORUM")
		l.expect(l.reports(func(g status.Group) bool { return g.MayBeRunning }), "status does not ask for the word")
		l.cutPower(l.last)
		heal()
		l.strikePoweredOff(l.last)
		l.comesToGet(func() *visitor { return l.visitAt(l.second) }, "GET "+l.key, "paired")
	})
}

func TestALoneVoterServesThoseWhoStayedIfItsRegionIsThenCutOff(t *testing.T) {
	stageLonely(t, 2, sized(5, 5), func(l lonely) {
		l.loseSecond()
		price := l.keyIn(otherShard, "price")
		seller, shopper := l.visit(eu), l.visitAt(l.last)
		seller.gets(causal, "SET "+price+" 5", "OK")
		seller.machine = l.last
		seller.gets(causal, "GET "+price, "5")
		shopper.gets(causal, "GET "+price, "5")
		heal := l.isolate(l.in(us)...)
		l.Sleep(10 * time.Second)
		shopper.gets(causal, "GET "+l.key, "paired")
		restart(l.first, l.second)
		l.expectWrites()
		heal()
	})
}
