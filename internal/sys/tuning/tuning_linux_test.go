package tuning

import (
	"fmt"
	"os"
	"runtime"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func countOversleepers() (count int) {
	for _, id := range threads() {
		slack, _ := os.ReadFile(fmt.Sprintf("/proc/%d/timerslack_ns", id))
		if string(slack) == fmt.Sprintln(monitorSlack.Nanoseconds()) {
			count++
		}
	}
	return count
}

func TestOnlyTheMonitorOversleeps(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(6))
	CalmMonitor()
	if countOversleepers() == 0 {
		t.Skip("this process may not set its threads' slack")
	}
	// The monitor starts threads to take over from those that stay in a system call.
	var blocked sync.WaitGroup
	for range 100 {
		blocked.Go(func() { unix.Nanosleep(new(unix.NsecToTimespec(int64(200*time.Millisecond))), nil) })
	}
	blocked.Wait()
	t.Logf("%d threads have the monitor's slack at first", countOversleepers())
	for countOversleepers() > 1 {
		time.Sleep(10 * time.Millisecond)
	}
	if countOversleepers() != 1 {
		t.Error("the monitor has lost its slack too")
	}
}
