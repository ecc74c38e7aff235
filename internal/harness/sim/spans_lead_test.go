package sim

import (
	"strings"
	"testing"
	"time"
)

func TestAMergeOutlastsABriefLossOfTheLead(t *testing.T) {
	stageWith(t, 2, withSpans, func(s scene) {
		b := s.cutAndWrite()
		s.Sleep(5 * time.Second)
		leader, second, _ := s.cast(ap)
		leader.Pause(500 * time.Millisecond)
		s.awaitSuccessor(leader, second, false)
		s.Sleep(5 * time.Second)
		b.heal()
		b.converge()
		b.expectNoCopy()
		early := leader.Status().Counters["spans merged early"]
		s.expect(early > 0, "what was merged during the cut was thrown away")
	})
}

func TestALeaderThatSendsASpanHandsOverOnlyIfItsDiskStaysSlow(t *testing.T) {
	for stuck, handsOver := range map[time.Duration]bool{600 * time.Millisecond: false, 2 * time.Second: true} {
		t.Run(stuck.String(), func(t *testing.T) {
			stageWith(t, 2, withSpans, func(s scene) {
				b := s.cutAndWrite()
				s.writeKeys(ap, 1000, "SET %s "+strings.Repeat("v", 300), "OK")
				leader, _, _ := s.cast(ap)
				before := leader.Status().Counters["handovers"]
				b.heal()
				s.atOnceWhen("the span is merged", func() bool { return leader.Status().Counters["spans merged"] > 0 })
				s.Sleep(time.Second)
				leader.StickDisk(stuck)
				s.Go(func() { s.raw(leader, causal, "SET", s.keyIn(0, "slow"), "v") })
				s.Sleep(stuck)
				_, now := s.leaders(leader, 0)
				handovers := leader.Status().Counters["handovers"] - before
				s.expect((now != leader) == handsOver, "%v leads after %v, which has handed over %d logs", now, leader, handovers)
				b.converge()
				b.expectNoCopy()
			})
		})
	}
}
