package node_test

import (
	"runtime/debug"
	"testing"
)

// These tests throw away thousands of small clusters, and would spend a third of their time collecting them.
func TestMain(m *testing.M) {
	debug.SetGCPercent(800)
	m.Run()
}
