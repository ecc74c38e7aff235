package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
)

const outageCarts = 12

// deadlinesPassInAnOutage has us give carts a deadline that passes while ap is off, and cut off. Then ap boots.
func (s scene) deadlinesPassInAnOutage(boot func()) (heal func()) {
	for cart := range outageCarts {
		s.visit(ap).gets(causal, fmt.Sprint("HSET cart", cart, " hat 1"), "1")
	}
	s.Sleep(2 * time.Second)
	heal = s.cutOff(ap)
	s.cutPower(s.in(ap)...)
	for cart := range outageCarts {
		s.visit(us).gets(causal, fmt.Sprint("EXPIRE cart", cart, " 16"), "1")
	}
	s.Sleep(20 * time.Second)
	boot()
	s.expect(s.Until(10*time.Second, func() bool { return s.visit(ap).ask(causal, "GET nothing") == "nil" }), "ap does not serve")
	return heal
}

// writesOutliveAnOutage then has ap add to each cart.
func (s scene) writesOutliveAnOutage(boot func()) {
	heal := s.deadlinesPassInAnOutage(boot)
	for cart := range outageCarts {
		s.visitAt(s.in(ap)[cart%3]).insists(s, causal, fmt.Sprint("HSET cart", cart, " boots 1"), "1")
	}
	heal()
	for cart := range outageCarts {
		s.settlesOn(fmt.Sprint("HKEYS cart", cart), "[boots]")
	}
}

// writesAreRefusedOrOutliveAnOutage lets ap refuse to add to a cart, but only until the heal.
func (s scene) writesAreRefusedOrOutliveAnOutage(boot func()) {
	heal := s.deadlinesPassInAnOutage(boot)
	var refused []string
	for cart := range outageCarts {
		s.Sleep(300 * time.Millisecond)
		if add := fmt.Sprint("HSET cart", cart, " boots 1"); s.visitAt(s.in(ap)[cart%3]).ask(causal, add) == "NOQUORUM" {
			refused = append(refused, add)
		}
	}
	heal()
	for _, add := range refused {
		s.visit(ap).insists(s, causal, add, "1")
	}
	for cart := range outageCarts {
		s.settlesOn(fmt.Sprint("HKEYS cart", cart), "[boots]")
	}
}

// Two local disks are enough for a shard to serve, and the third machine may lead it.
func TestAMachineBesideLocalDisksCountsTheOutageToo(t *testing.T) {
	t.Parallel()
	for odd := range 3 {
		t.Run(fmt.Sprint(odd), func(t *testing.T) {
			stageWith(t, 1, onLocalDisks, func(s scene) {
				s.writesOutliveAnOutage(func() {
					for index, machine := range s.in(ap) {
						if s.LocalDisks = 1; index == odd {
							s.LocalDisks = 0
						}
						machine.Start()
					}
				})
			})
		})
	}
}

// The region cannot tell these from a short outage in which its other clocks have jumped.
func TestAWriteAfterAnUnwitnessedOutageLastsIfOneClockIsRight(t *testing.T) {
	t.Parallel()
	const slow, beforeTheDisks = -19 * time.Second, -time.Hour
	for name, skews := range map[string][]time.Duration{
		"one is slow":                {slow},
		"two are slow":               {slow, 0, slow},
		"two read before the outage": {beforeTheDisks, beforeTheDisks},
	} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 1, onLocalDisks, func(s scene) {
				s.writesAreRefusedOrOutliveAnOutage(func() { s.restartAfter(0, s.in(ap), skews...) })
			})
		})
	}
}

func TestAWriteLastsAfterAnOutageTooLongToBelieve(t *testing.T) {
	t.Parallel()
	stageWith(t, 1, onLocalDisks, func(s scene) {
		s.writesAreRefusedOrOutliveAnOutage(func() { s.restartAfter(61*time.Minute, s.in(ap)) })
	})
}

func TestAFlatBatteryStopsNoWriteAfterAnUnwitnessedOutage(t *testing.T) {
	t.Parallel()
	stageWith(t, 1, onLocalDisks, func(s scene) {
		s.writesOutliveAnOutage(func() { s.restartAfter(0, s.in(ap), -time.Hour) })
	})
}

func TestAnOperatorsClockEndsTheWaitOfWritesForTheTime(t *testing.T) {
	t.Parallel()
	for _, skew := range []time.Duration{-19 * time.Second, time.Minute} {
		t.Run(skew.String(), func(t *testing.T) {
			stageWith(t, 1, onLocalDisks, func(s scene) {
				s.writesOutliveAnOutage(func() {
					s.restartAfter(0, s.in(ap), skew)
					s.Sleep(6 * time.Second)
					s.in(ap)[1].Visit(func(n *node.Node) { s.expect(n.Status().AwaitsTime, "the status does not say why writes wait") })
					s.giveWord(ap, 0)
				})
			})
		})
	}
}

// The region knows that its clocks are wrong, and so cannot tell how long it was off.
func TestAWriteAfterAnUnwitnessedOutageLastsThoughEveryClockReadsBeforeIt(t *testing.T) {
	t.Parallel()
	stageWith(t, 1, onLocalDisks, func(s scene) {
		s.writesAreRefusedOrOutliveAnOutage(func() { s.restartAfter(0, s.in(ap), -time.Hour, -time.Hour, -time.Hour) })
	})
}
