package sim

import (
	"os"
	"runtime/debug"
	"testing"
)

// A run keeps little and throws away much, so collecting less often saves much time for some memory. GOGC overrides it.
func TestMain(m *testing.M) {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(400)
	}
	m.Run()
}
