package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
)

// Eu gets ap's deadline when it has passed, then the DEL, and the write of us only after both.
func TestADeadlineThatWasRemovedInTimeTakesNothingInARegionThatLacksItsRival(t *testing.T) {
	t.Parallel()
	for _, usReturnsLater := range []bool{false, true} {
		stageUnderBothRules(t, 1, fullSize, func(s scene) {
			near, far := s.visit(us), s.visit(ap)
			near.gets(causal, "HSET cart hat 1", "1")
			s.Network.LinkLag = func(from, to *world.Machine) time.Duration {
				switch {
				case from.Region == to.Region:
					return 0
				case from.Region == us || to.Region == us:
					return 6 * time.Second
				}
				return 3 * time.Second
			}
			s.Sleep(20 * time.Second)
			heal := func() {}
			if usReturnsLater {
				heal = s.cutOff(us)
				s.Sleep(10 * time.Second)
			}
			near.gets(causal, "HSET cart boots 1", "1")
			far.gets(causal, "PEXPIRE cart 1500", "1")
			s.Sleep(time.Second)
			far.gets(causal, "DEL cart", "1")
			s.Sleep(10 * time.Second)
			s.Network.LinkLag = nil
			heal()
			s.Sleep(15 * time.Second)
			s.staysAs("HKEYS cart", "[boots]")
		})
	}
}

// Us adds the role before it hears of eu's first deadline, and eu sees that before it sets another.
func refillBesideAFieldThatRacedADeadline(t *testing.T, stage stager, otherFields int) {
	stage(t, 1, fullSize, func(s scene) {
		near, other := s.visit(us), s.visit(eu)
		near.gets(causal, "HSET session user old", "1")
		near.gets(causal, "PEXPIRE session 500", "1")
		s.Sleep(1200 * time.Millisecond)
		heal := s.cutOff(ap)
		s.Sleep(2 * time.Second)
		s.visit(eu).gets(causal, "HLEN session", "0")
		other.gets(causal, "HSET session user ann", "1")
		for field := range otherFields / 100 {
			line := "HSET session"
			for part := range 100 {
				line += fmt.Sprintf(" f%d.%d 1", field, part)
			}
			other.gets(causal, line, "100")
		}
		s.Sleep(time.Second)
		other.gets(causal, "PEXPIRE session 2000", "1")
		near.gets(causal, "HSET session role admin", "1")
		s.Sleep(time.Second)
		other.gets(causal, "HGET session role", "admin")
		other.gets(causal, "PEXPIRE session 2000", "1")
		s.Sleep(3 * time.Second)
		near.gets(strong, "HLEN session", "0")
		s.visit(ap).gets(causal, "HSET session user bob", "1")
		heal()
		s.Sleep(10 * time.Second)
		s.expect(s.visit(us).ask(strong, "HEXISTS session role") == "0", "the expired role is in the new session")
		s.staysAs("HKEYS session", "[user]")
	})
}

func TestAFieldThatRacedTheFirstDeadlineIsBoundByTheNext(t *testing.T) {
	t.Parallel()
	refillBesideAFieldThatRacedADeadline(t, stageUnderBothRules, 0)
}

func TestAFieldOfALargeKeyThatRacedTheFirstDeadlineIsBoundByTheNext(t *testing.T) {
	t.Parallel()
	refillBesideAFieldThatRacedADeadline(t, stageWith, 1100)
}

// So many keys are due just before the session that the regions mark it late, and a strong read comes first.
func TestAFieldThatAStrongReadFoundExpiredStaysOutOfTheKeysNextLife(t *testing.T) {
	t.Parallel()
	stageWith(t, 1, fullSize, func(s scene) {
		near, far := s.visit(us), s.visit(ap)
		near.gets(causal, "HSET session user ann", "1")
		near.gets(causal, "EXPIRE session 60", "1")
		s.Sleep(time.Second)
		heal := s.cutOff(ap)
		s.Sleep(3 * time.Second)
		due := s.Now() + 8*time.Second
		left := func(early time.Duration) int64 { return (due - early - s.Now()).Milliseconds() }
		s.Together(50, func(writer int) {
			seller := s.visit(us)
			for offer := range 200 {
				seller.gets(causal, fmt.Sprintf("SET offer%d.%d 1 PX %d", writer, offer, left(20*time.Millisecond)), "OK")
			}
		})
		near.gets(causal, "HSET session role admin", "1")
		near.gets(causal, fmt.Sprint("PEXPIRE session ", left(0)), "1")
		s.Sleep(500 * time.Millisecond)
		far.gets(causal, "DEL session", "1")
		far.gets(causal, "HSET session user bob", "1")
		s.Sleep(due + 60*time.Millisecond - s.Now())
		near.gets(strong, "EXISTS session", "0")
		s.Sleep(4 * time.Second)
		heal()
		s.Sleep(5 * time.Second)
		s.staysAs("HKEYS session", "[user]")
	})
}

// Some of the writes are stamped before the deadline, and published after every region's mark.
func TestAStrongWriteThatArrivesAfterTheMarkStaysOutOfTheKeysNextLife(t *testing.T) {
	t.Parallel()
	const sessions = 40
	for _, level := range []command.Level{causal, strong} {
		stageUnderBothRules(t, 1, fullSize, func(s scene) {
			each := func(do func(key string, number int)) {
				s.Together(sessions, func(number int) { do(fmt.Sprint("session", number), number) })
			}
			each(func(key string, _ int) {
				near := s.visit(us)
				near.gets(causal, "HSET "+key+" user ann", "1")
				near.gets(causal, "EXPIRE "+key+" 60", "1")
			})
			s.Sleep(time.Second)
			heal := s.cutOff(ap)
			s.Sleep(3 * time.Second)
			var gone []string
			each(func(key string, number int) {
				near, far := s.visit(us), s.visit(ap)
				near.gets(causal, "PEXPIRE "+key+" 3000", "1")
				due := s.Now() + 3*time.Second
				s.Sleep(500 * time.Millisecond)
				far.gets(causal, "DEL "+key, "1")
				far.gets(causal, "HSET "+key+" user bob", "1")
				s.Sleep(due - time.Duration(number)*4*time.Millisecond - s.Now())
				near.gets(strong, "HSET "+key+" role admin", "1")
				s.Sleep(time.Second)
				if near.ask(level, "EXISTS "+key) == "0" {
					gone = append(gone, "HKEYS "+key, "[user]")
				}
			})
			s.expect(len(gone) > 0, "every write came after its deadline")
			heal()
			s.Sleep(5 * time.Second)
			s.staysAs(gone...)
		})
	}
}

func TestALoneVoterShowsAKeyGoneThatWasWrittenAfterItsMark(t *testing.T) {
	t.Parallel()
	stageWith(t, 1, sized(5, 1), func(s scene) {
		s.Sleep(4 * time.Second)
		roster := s.roster(0, us)
		for _, machine := range roster[1:] {
			machine.Kill()
			s.Sleep(20 * time.Second)
		}
		refused := 0
		s.Together(60, func(number int) {
			key, writer := fmt.Sprint("session", number), s.visit(eu)
			writer.gets(causal, "HSET "+key+" user ann", "1")
			writer.gets(causal, "PEXPIRE "+key+" 3000", "1")
			s.Sleep(3*time.Second - time.Duration(number)*3*time.Millisecond)
			lone := s.visitAt(roster[0])
			lone.ask(strong, "HSET "+key+" role admin")
			s.Sleep(time.Second)
			if lone.ask(eventual, "EXISTS "+key) == "NOQUORUM" {
				refused++
			}
		})
		startAll(roster[1:])
		s.expect(refused == 0, "the lone voter refuses %d keys", refused)
	})
}
