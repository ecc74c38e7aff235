package host

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"syscall"
	"time"
)

const (
	// collectorPercent lets the heap grow to five times what is live before a
	// collection, so long as the memory limit allows.
	collectorPercent = 400
	// workingBytes is the heap allowed besides the cache: requests, logs and queues.
	workingBytes = 350 << 20
	// The room left for garbage is half of what is live, within these bounds.
	leastHeadroomBytes, mostHeadroomBytes = 256 << 20, 512 << 20
	headroomInterval                      = 250 * time.Millisecond
)

// setMemoryPolicy spends memory to save CPU, up to a limit. The cache is outside
// Go's heap, as are the stores' 400 MiB with cgo.
// GOGC and GOMEMLIMIT override it.
func setMemoryPolicy() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(collectorPercent)
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		go keepHeadroom(workingBytes + storeHeapBytes)
	}
}

// keepHeadroom raises the limit for as long as what is live comes near it, as
// when a disk falls behind in a drain. The queues have their own bounds; the
// limit could only make the collector run without pause, and the node fall further behind.
func keepHeadroom(least int64) {
	// Stacks count towards the limit too, and with thousands of connections would take all the headroom.
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	for limit := least; ; time.Sleep(headroomInterval) {
		metrics.Read(live)
		limit = max(least, nextLimit(limit, int64(live[0].Value.Uint64()+live[1].Value.Uint64())))
		debug.SetMemoryLimit(limit)
	}
}

// nextLimit rises at once, and falls slowly. Under a lower limit, whoever allocates first gives memory back to
// the kernel, and then waits to get it again.
func nextLimit(limit, liveBytes int64) int64 {
	const mostFall = 4 << 20 // in an interval
	return max(limit-mostFall, liveBytes+min(max(liveBytes/2, leastHeadroomBytes), mostHeadroomBytes))
}

// ensureThreads gives Go enough threads to run on, however few the cores. The
// reactors keep theirs while they nap, and the stores theirs through an fsync.
func ensureThreads(lanes int) {
	least := lanes + 4
	if runtime.GOMAXPROCS(0) < least {
		runtime.GOMAXPROCS(least)
	}
}

func cpuSeconds() float64 {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
}
