package tuning

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Reserve returns a supply of memory outside Go's heap, for one goroutine that
// will want about total bytes and keep them for good.
//
// It is in huge pages, since a cache that is read at random would otherwise miss
// the TLB at every lookup. On a virtual machine the first touch of one can take
// a third of a second, so that is done in the background, ahead of need.
func Reserve(total int) (supply func(size int) []byte) {
	const hugePage, unhurried = 2 << 20, 8 << 20
	mapped, err := unix.Mmap(-1, 0, total+hugePage, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE)
	if err != nil {
		return nil
	}
	space := mapped[-uintptr(unsafe.Pointer(&mapped[0]))%hugePage:][:total]
	// A node with little data should not pay for any of this.
	start := min(unhurried, total)
	_ = unix.Madvise(space[start:], unix.MADV_HUGEPAGE) // only advice
	var used, touched atomic.Int64
	touched.Store(int64(start))
	wanted := make(chan struct{}, 1)
	go func() {
		for range wanted {
			const mostAhead = 64 << 20
			for at := touched.Load(); at < min(2*used.Load(), used.Load()+mostAhead, int64(total)); at = touched.Load() {
				end := min(at+hugePage, int64(total))
				_ = unix.Madvise(space[at:end], unix.MADV_POPULATE_WRITE) // without it, the first use does the same
				touched.Store(end)
			}
		}
	}()
	return func(size int) []byte {
		from := int(used.Load())
		if from+size > total {
			return make([]byte, size)
		}
		used.Add(int64(size))
		select {
		case wanted <- struct{}{}:
		default:
		}
		return space[from : from+size : from+size]
	}
}

// AvoidInterrupts watches for a processor that takes all of a disk's interrupts,
// and then keeps the process off it, if there are plenty of others. The scheduler
// does not count that time, so a thread there crawls and is not moved.
func AvoidInterrupts() {
	const plenty, interval = 16, 2 * time.Second
	var allowed unix.CPUSet
	if unix.SchedGetaffinity(0, &allowed) != nil || allowed.Count() < plenty {
		return
	}
	read := func() interrupts {
		text, _ := os.ReadFile("/proc/interrupts")
		return parseInterrupts(string(text))
	}
	for before := read(); ; {
		time.Sleep(interval)
		now := read()
		if flooded, found := now.floodedSince(before); found {
			allowed.Clear(flooded)
			break
		}
		before = now
	}
	for _, id := range threads() { // later threads inherit the setting
		_ = unix.SchedSetaffinity(id, &allowed) // only advice
	}
}

// A thread's slack is how much longer than it asked the kernel may let it sleep.
const (
	usualSlack   = 50 * time.Microsecond
	monitorSlack = 2 * time.Millisecond
)

// CalmMonitor lets the runtime's monitor thread oversleep, if the process has
// threads to spare. Each fsync otherwise keeps it waking every 70 µs to look
// for a thread whose work it could pass on, at a twentieth of a node's CPU.
// It is the first thread that Go starts. Only a privileged process may do this.
func CalmMonitor() {
	const plenty = 6
	started := slices.DeleteFunc(threads(), func(id int) bool { return id <= os.Getpid() })
	if len(started) == 0 || runtime.GOMAXPROCS(0) < plenty {
		return
	}
	monitor := slices.Min(started)
	err := setSlack(monitor, monitorSlack)
	if err == nil {
		go keepOthersPrompt(monitor)
	}
}

// keepOthersPrompt gives every new thread the usual slack. One that the monitor starts inherits the monitor's,
// and any goroutine may come to run on it: a reactor's nap of 0.2 ms would then last ten times as long.
func keepOthersPrompt(monitor int) {
	const interval = 250 * time.Millisecond
	var known []int
	for ; ; time.Sleep(interval) {
		present := threads()
		for _, id := range present {
			if id != monitor && !slices.Contains(known, id) {
				_ = setSlack(id, usualSlack) // it may have ended
			}
		}
		known = present
	}
}

func setSlack(thread int, slack time.Duration) error {
	return os.WriteFile(fmt.Sprintf("/proc/%d/timerslack_ns", thread), fmt.Append(nil, slack.Nanoseconds()), 0)
}

func threads() (ids []int) {
	entries, _ := os.ReadDir("/proc/self/task")
	for _, entry := range entries {
		id, _ := strconv.Atoi(entry.Name())
		ids = append(ids, id)
	}
	return ids
}
