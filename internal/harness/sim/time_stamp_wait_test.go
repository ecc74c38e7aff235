package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/harness/known"
	"github.com/quayside/tidemark/internal/harness/sim/world"
)

// The scripts here show that no write is stamped before it arrives, unless an operator accepts that. See core/node/outage.go.

// acceptEarlyStamps is what --accept-loss adds to trust-disks.
func (s scene) acceptEarlyStamps(machines []*world.Machine) {
	for _, machine := range machines {
		machine.Visit(func(n *node.Node) { n.Peers.AcceptEarlyStamps() })
	}
}

// laterWritesPrevail has each machine of ap, which is cut off, overwrite a value a moment after us has set it.
func (s scene) laterWritesPrevail(heal func()) {
	for _, machine := range s.in(ap) {
		s.visit(us).gets(causal, fmt.Sprint("SET price", machine.ID, " old"), "OK")
		s.Sleep(100 * time.Millisecond)
		s.visitAt(machine).gets(causal, fmt.Sprint("SET price", machine.ID, " new"), "OK")
	}
	heal()
	for _, machine := range s.in(ap) {
		s.settlesOn(fmt.Sprint("GET price", machine.ID), "new")
	}
}

func TestAWriteWaitsOutAClockThatIsALittleSlow(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{3, 4} { // of four, one forwards its writes
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			stageWith(t, 1, func(shape *Shape) {
				onLocalDisks(shape)
				shape.NodesPerRegion = nodes
			}, func(s scene) {
				s.Sleep(2 * time.Second)
				heal := s.cutOff(ap)
				s.cutPower(s.in(ap)...)
				s.restartAfter(20*time.Second, s.in(ap), -time.Second)
				s.Sleep(8 * time.Second)
				s.laterWritesPrevail(heal)
			})
		})
	}
}

// rebootInACut leaves ap waiting for an operator, since its disks are not local.
func (s scene) rebootInACut(skew time.Duration) (heal func()) {
	s.Sleep(15 * time.Second)
	heal = s.cutOff(ap)
	s.cutPower(s.in(ap)...)
	s.restartAfter(20*time.Second, s.in(ap), skew, skew, skew)
	s.Sleep(4 * time.Second)
	return heal
}

func TestATrueWordOnRightClocksHasWritesStampedOnTimeAndAtOnce(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		heal := s.rebootInACut(0)
		s.giveWord(ap, 0)
		began := s.Now()
		s.visit(ap).gets(causal, "SET quick v", "OK")
		s.expect(s.Now()-began < 100*time.Millisecond, "a write took %v", s.Now()-began)
		s.laterWritesPrevail(heal)
	})
}

// The operator's clock reads as the region's do. In each case a run that looks the same has the time 10 s earlier.
func TestAWordLetsNoWriteBeStampedEarlyAfterAllClocksWereOff(t *testing.T) {
	t.Parallel()
	for name, skew := range map[string]struct{ before, after time.Duration }{
		"fast, and set right": {10 * time.Second, 0},
		"slow, and left so":   {-10 * time.Second, -10 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 1, fullSize, func(s scene) {
				setSkew(skew.before, s.Machines...)
				heal := s.rebootInACut(skew.after)
				s.giveWord(ap, skew.after)
				s.visit(us).gets(causal, "SET price old", "OK")
				s.visit(ap).gets(causal, "GET price", "nil")
				s.visit(ap).gets(causal, "SET price new", "NOQUORUM")
				s.in(ap)[1].Visit(func(n *node.Node) { s.expect(n.Status().AwaitsTime, "the status does not say why writes wait") })
				heal()
				s.visit(ap).insists(s, causal, "SET price new", "OK")
				s.settlesOn("GET price", "new")
			})
		})
	}
}

// Every clock is right, and the cluster's time has yet to catch up with them.
func TestATrueWordBringsBackWritesThoughTheClocksHadBeenCorrected(t *testing.T) {
	t.Parallel()
	known.Bug(t, "R100", `SET price new gave "NOQUORUM"`)
	stageWith(t, 1, fullSize, func(s scene) {
		const step = 10 * time.Second
		setSkew(step, s.Machines...)
		defer s.rebootInACut(step)()
		s.giveWord(ap, step)
		s.visit(ap).gets(causal, "SET price new", "OK")
	})
}

// Without the word, the one fast clock would stop every write again.
func TestAnOperatorsClockOutlastsARestartOfEveryNode(t *testing.T) {
	stageWith(t, 1, onLocalDisks, func(s scene) {
		s.writesOutliveAnOutage(func() {
			s.restartAfter(0, s.in(ap), time.Minute)
			s.Sleep(6 * time.Second)
			s.giveWord(ap, 0)
			for _, machine := range s.in(ap) {
				machine.Kill()
			}
			s.Sleep(5 * time.Second)
			startAll(s.in(ap))
		})
	})
}
