package server

import (
	"testing"
	"time"
)

func TestAFloodTakesSeveralConnectionsToBeginAndToGoOn(t *testing.T) {
	var f flood
	now := time.Second
	// fallBehind has some connections be behind for a while, and reports whether there is then a flood.
	fallBehind := func(connections int64, by, length time.Duration) (flooded bool) {
		for end := now + length; now < end; now += 10 * time.Millisecond {
			for id := range connections {
				flooded = f.note(id, by, now)
			}
		}
		return flooded
	}
	if fallBehind(floodConnections-1, time.Minute, 5*time.Second) {
		t.Error("a few bulk senders made a flood")
	}
	if fallBehind(100, floodAfter/2, 5*time.Second) {
		t.Error("short queues began a flood")
	}
	if !fallBehind(floodConnections, floodAfter, 10*time.Millisecond) || !fallBehind(100, floodAfter/2, 5*time.Second) {
		t.Error("a flood did not begin, or did not go on")
	}
	if fallBehind(1, time.Minute, 2*floodCalm) {
		t.Error("one bulk sender kept a flood going")
	}
}
