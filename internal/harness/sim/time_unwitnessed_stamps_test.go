package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/known"
)

// writesOutliveAnOutage has us give carts a deadline that passes while ap is off. Then ap boots, and adds to each cart.
func (s scene) writesOutliveAnOutage(boot func()) {
	const carts = 12
	for cart := range carts {
		s.visit(ap).gets(causal, fmt.Sprint("HSET cart", cart, " hat 1"), "1")
	}
	s.Sleep(2 * time.Second)
	heal := s.cutOff(ap)
	s.cutPower(s.in(ap)...)
	for cart := range carts {
		s.visit(us).gets(causal, fmt.Sprint("EXPIRE cart", cart, " 16"), "1")
	}
	s.Sleep(20 * time.Second)
	boot()
	s.expect(s.Until(10*time.Second, func() bool { return s.visit(ap).ask(causal, "GET nothing") == "nil" }), "ap does not serve")
	for cart := range carts {
		s.visitAt(s.in(ap)[cart%3]).insists(s, causal, fmt.Sprint("HSET cart", cart, " boots 1"), "1")
	}
	heal()
	for cart := range carts {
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

// The region cannot tell this from a short outage in which its other clocks have jumped.
func TestAWriteAfterAnUnwitnessedOutageLastsThoughOneClockIsSlow(t *testing.T) {
	t.Parallel()
	known.Bug(t, "D3a", "HKEYS cart")
	stageWith(t, 1, onLocalDisks, func(s scene) {
		s.writesOutliveAnOutage(func() { s.restartAfter(0, s.in(ap), -19*time.Second) })
	})
}
