package sim

import (
	"slices"
	"testing"
	"time"
)

// In the scripts here the clocks were wrong before a power cut. Nothing tells the nodes whether it has set them right.

// runWithSkew gives the clocks of ap an error that its disks record.
func (s scene) runWithSkew(skew time.Duration) {
	s.Sleep(2 * time.Second)
	setSkew(skew, s.in(ap)...)
	s.Sleep(3 * time.Second)
}

func (s scene) bootWithSkew(skew time.Duration) {
	s.restartAfter(0, s.in(ap), slices.Repeat([]time.Duration{skew}, len(s.in(ap)))...)
}

func TestAWriteAfterAnUnwitnessedOutageLastsThoughTheClocksWereWrongBeforeIt(t *testing.T) {
	t.Parallel()
	for name, skew := range map[string]struct{ before, after time.Duration }{
		"fast, and set right":                         {15 * time.Second, 0},
		"fast by more than the outage, and set right": {time.Minute, 0},
		"fast, and left so":                           {15 * time.Second, 15 * time.Second},
		"slow, and set right":                         {-15 * time.Second, 0},
		"slow, and left so":                           {-15 * time.Second, -15 * time.Second},
		"slow by more than the outage, and left so":   {-time.Minute, -time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 1, onLocalDisks, func(s scene) {
				s.runWithSkew(skew.before)
				s.writesAreRefusedOrOutliveAnOutage(func() { s.bootWithSkew(skew.after) })
			})
		})
	}
}

// Only the machine with the right clock can tell the others that they are behind.
func TestAWriteAfterAnUnwitnessedOutageLastsIfOneFastClockIsSetRight(t *testing.T) {
	t.Parallel()
	stageWith(t, 1, onLocalDisks, func(s scene) {
		s.runWithSkew(time.Minute)
		s.writesAreRefusedOrOutliveAnOutage(func() { s.restartAfter(0, s.in(ap), 0, -time.Hour, -time.Hour) })
	})
}

// The other two clocks read as if the power had been off for an instant.
func TestAWriteAfterAnUnwitnessedOutageLastsIfOnlyAClockThatWasSetRightShowsIt(t *testing.T) {
	t.Parallel()
	stageWith(t, 1, onLocalDisks, func(s scene) {
		s.runWithSkew(time.Minute)
		s.writesAreRefusedOrOutliveAnOutage(func() { s.restartAfter(0, s.in(ap), 0, -20*time.Second, -20*time.Second) })
	})
}

func TestAWriteAfterAnUnwitnessedOutageLastsIfTheClocksAreSetOnceTheNodesRun(t *testing.T) {
	t.Parallel()
	stageWith(t, 1, onLocalDisks, func(s scene) {
		s.writesAreRefusedOrOutliveAnOutage(func() {
			s.bootWithSkew(-time.Hour)
			s.Sleep(time.Second)
			setSkew(0, s.in(ap)...)
		})
	})
}

// The operator's clock may have gained as much as the nodes' had, so it confirms only the earliest that those can mean.
func TestAWriteLastsAfterAnOperatorsWordThoughFastClocksWereSetRight(t *testing.T) {
	t.Parallel()
	stageWith(t, 1, onLocalDisks, func(s scene) {
		s.runWithSkew(15 * time.Second)
		s.writesAreRefusedOrOutliveAnOutage(func() {
			s.bootWithSkew(0)
			s.Sleep(3 * time.Second)
			s.giveWord(ap, 0)
		})
	})
}
