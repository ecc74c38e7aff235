// Package resident owns the reading of how much memory this process holds.
package resident

import (
	"fmt"
	"os"
	"runtime"
)

// Bytes falls back on the runtime's own figure where there is no /proc.
func Bytes() uint64 {
	var virtualPages, residentPages uint64
	figures, _ := os.ReadFile("/proc/self/statm")
	if _, err := fmt.Sscan(string(figures), &virtualPages, &residentPages); err == nil {
		return residentPages * uint64(os.Getpagesize())
	}
	var heap runtime.MemStats
	runtime.ReadMemStats(&heap)
	return heap.Sys - heap.HeapReleased
}
