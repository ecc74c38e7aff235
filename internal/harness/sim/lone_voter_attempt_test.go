package sim

import (
	"testing"
	"time"
)

// cutOffWhileTheLastRegisters has its unclean recovery reach the strong log, and no answer come back.
func (l lonely) cutOffWhileTheLastRegisters() (heal func()) {
	l.first.Kill()
	l.second.Kill()
	began := func() bool { return l.last.Status().Counters["attempts to go on alone"] > 0 }
	for end := l.Now() + 3*time.Second; !began() && l.Now() < end; {
		l.Sleep(time.Millisecond)
	}
	l.Sleep(30 * time.Millisecond)
	heal = l.isolate(l.in(us)...)
	l.Sleep(time.Second)
	l.expect(began() && !l.isAlone(), "the founding was not cut short")
	return heal
}

func TestAnUncleanRecoveryThatIsEnteredLateLeavesNobodyBehind(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		stageLonely(t, 2, sized(5, 1), func(l lonely) {
			heal := l.cutOffWhileTheLastRegisters()
			if restarts {
				restart(l.last)
			}
			restart(l.first, l.second)
			l.Sleep(4 * time.Second)
			l.kill(l.last)
			heal()
			l.Sleep(5 * time.Second)
			l.visitAt(l.first).gets(causal, "SET "+l.key+" again", "OK")
		})
	}
}

// It has promised only its own unclean recovery, which can have made no quorum without it.
func TestAVoterThatRestartsAfterAnAttemptStillGoesOnAlone(t *testing.T) {
	stageLonely(t, 2, sized(5, 1), func(l lonely) {
		heal := l.cutOffWhileTheLastRegisters()
		restart(l.last)
		heal()
		l.expect(l.Until(5*time.Second, l.isAlone), "the last machine does not go on alone")
	})
}

func TestAnUncleanRecoveryThatIsCutShortHoldsUpNoMemberThatReturns(t *testing.T) {
	stageLonely(t, 2, sized(5, 1), func(l lonely) {
		defer l.cutOffWhileTheLastRegisters()()
		restart(l.second)
		l.Sleep(2 * time.Second)
		l.visitAt(l.last).gets(causal, "SET "+l.key+" again", "OK")
	})
}
