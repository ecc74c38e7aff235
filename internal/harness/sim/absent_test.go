package sim

// A strong log that may have lost writes waits for every machine and region that could hold one, with no time limit.
// Other tests demand that refusal, since to go on could give a wrong answer. These ask for the service that it gives up.

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/known"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// owedRefusal is the kind of failure that isOwed reports.
const owedRefusal = "an answer that is owed is refused"

// isOwed is gets for a test that is expected to fail by a refusal. A run reports only the first failure of each kind,
// so the refusal has a kind of its own, and hides no wrong answer.
func (v *visitor) isOwed(level command.Level, line, want string) {
	answer := v.ask(level, line)
	if answer == "NOQUORUM" || answer == "BEHIND" {
		v.Failf(owedRefusal, "at %v, %v %s gave %q", v.machine, level, line, answer)
	} else {
		v.expect(answer == want, "at %v, %v %s gave %q; want %q", v.machine, level, line, answer, want)
	}
}

func TestAStrongReadIsServedWithoutARegionThatIsStruck(t *testing.T) {
	t.Parallel()
	known.Bug(t, "K44", owedRefusal)
	stageWith(t, 2, usualLimits, func(s scene) {
		s.recoverWithAPStruck()
		s.Until(recoveryBound, func() bool { return s.visit(eu).ask(strong, "GET k") != "NOQUORUM" })
		s.visit(eu).isOwed(strong, "GET k", "kept")
		startAll(s.in(ap))
	})
}

func TestTheWaitForARegionsAccountEndsWithTheWindow(t *testing.T) {
	t.Parallel()
	known.Bug(t, "K44", owedRefusal)
	stageWith(t, 1, func(shape *Shape) {
		fullSize(shape)
		shape.Limits.OnceWindow = time.Minute // in place of 20
	}, func(s scene) {
		heal := s.cutOffAPAfterAPowerCut()
		s.Sleep(30 * time.Second)
		s.visit(us).isOwed(strong, "INCR n", "1")
		s.Sleep(45 * time.Second)
		s.visit(us).isOwed(strong, "ONCE id INCR n", "2")
		heal()
	})
}

// A recovery that an operator's word covers has lost no id, so it adds nothing to the wait.
func TestATrustedRecoveryDoesNotRenewTheWaitForAccounts(t *testing.T) {
	t.Parallel()
	known.Bug(t, "K44", owedRefusal)
	stageWith(t, 1, func(shape *Shape) {
		fullSize(shape)
		shape.Limits.OnceWindow = 2 * time.Minute // in place of 20
	}, func(s scene) {
		heal := s.recoverWithoutAP()
		s.Sleep(80 * time.Second)
		s.rebootAndTrust(us, eu)
		s.Sleep(80 * time.Second)
		s.visit(us).isOwed(strong, "ONCE id INCR n", "1")
		heal()
	})
}

func TestAShardGoesOnAfterAPowerCutWithoutAMachineThatHoldsNoneOfIt(t *testing.T) {
	t.Parallel()
	sameDisks := func(scene) diskSupply { return (*world.Machine).Backup }
	for name, c := range map[string]struct {
		disks    func(scene) diskSupply
		declared declaration
	}{
		"on the same disks":       {sameDisks, undeclared},
		"on the same local disks": {sameDisks, declaredLocal},
		"on snapshots":            {func(s scene) diskSupply { return backUp(s.Machines) }, undeclared},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if c.declared == undeclared {
				known.Bug(t, "K44", owedRefusal)
			}
			stageWith(t, 1, c.declared.and(sized(4, 4)), func(s scene) {
				s.Sleep(4 * time.Second)
				off := slices.DeleteFunc(s.in(ap), func(m *world.Machine) bool { return s.Map.Holds(m.ID, 0) })
				s.visit(us).gets(strong, "ONCE id INCR "+s.keyIn(0, "before"), "1")
				supply := c.disks(s)
				s.Sleep(2 * time.Second)
				s.restoreAll(supply, 0, off...)
				s.Sleep(15 * time.Second)
				for region := range hlc.Region(hlc.Regions) {
					at := s.roster(0, region)[0]
					s.visitAt(at).isOwed(strong, "INCR "+s.keyIn(0, fmt.Sprint("bare", region)), "1")
					s.visitAt(at).isOwed(strong, "ONCE id INCR "+s.keyIn(0, fmt.Sprint("sold", region)), "1")
					s.visitAt(at).isOwed(causal, "ONCE id INCR "+s.keyIn(0, fmt.Sprint("views", region)), "1")
				}
				startAll(off)
			})
		})
	}
}

func TestHiddenWritesStopNoCheckoutThoughNobodyStrikesTheDeadMachines(t *testing.T) {
	onlyLocalDisksPass(t, "K44", owedRefusal, func(t *testing.T, disks declaration) {
		stageHiddenWrites(t, disks, "some value", func(scene, *world.Machine) {})
	})
}
