package dev

import (
	"testing"
	"time"
)

func TestHomeIsTheRegionBetweenTheOthers(t *testing.T) {
	for roundTrips, want := range map[[3]time.Duration]string{{40, 60, 80}: "eu", {80, 60, 40}: "ap", {40, 80, 60}: "us", {50, 50, 50}: "eu"} {
		if got := (&Options{RoundTrips: roundTrips}).centralRegion(); got != want {
			t.Errorf("with %d the home is %s, want %s", roundTrips, got, want)
		}
	}
}
