package server

import (
	"sync/atomic"
	"testing"
	"time"
)

const briefSilence = 300 * time.Millisecond

// The client is paused as it sends, and its batch then comes in two parts.
func TestAWriteWithAnIDIsNotRunAfterALongSilence(t *testing.T) {
	var writes atomic.Int64
	h := start(t, Limits{Silence: briefSilence}, func(call Call) {
		if call.Request.Operation.Writes() {
			writes.Add(1)
		}
		describe(call)
	})
	client := h.dial()
	client.script("PING", "PONG")
	time.Sleep(2 * briefSilence)
	client.script("PING", "PONG")
	client.script(
		"CAUSAL - ONCE a INCR k", "(error) OVERLOADED not run…",
		"CAUSAL - GET k", "[CAUSAL k…",
		"STRONG - ONCE b DEL k l", "(error) OVERLOADED not run…",
		"EVENTUAL - ONCE c INCR k", "(error) OVERLOADED not run…",
	)
	client.expect("(closed) EOF")
	if writes.Load() != 0 {
		t.Fatal("a late write ran")
	}
	h.dial().script("CAUSAL - ONCE a INCR k", "[CAUSAL k…")
}

// These are all that a stock library sends by itself.
func TestALongSilenceCostsNothingToCommandsWithoutIDs(t *testing.T) {
	client := start(t, Limits{Silence: briefSilence}, describe).dial()
	client.script("INCR k", "CAUSAL k[] past=0…")
	time.Sleep(2 * briefSilence)
	client.script("INCR k", "CAUSAL k[] past=1…", "CAUSAL - INCR k", "[CAUSAL k…", "CAUSAL - ONCE a GET k", "[CAUSAL k…")
	client.script("PING", "PONG")
}
