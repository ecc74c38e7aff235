package sim

import (
	"os"
	"runtime"
	"runtime/debug"
	"testing"
)

// A run keeps little and throws away much, so collecting less often saves much time for some memory.
// The limit is for the few scripts that keep gigabytes, several of which may run at once as processes. GOGC overrides both.
func TestMain(m *testing.M) {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(400)
		debug.SetMemoryLimit(max(3<<30, int64(runtime.GOMAXPROCS(0))<<29))
	}
	m.Run()
}
