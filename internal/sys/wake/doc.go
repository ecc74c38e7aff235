// Package wake owns a way to wake a goroutine through the kernel, and not through Go's scheduler.
//
// The scheduler queues a woken goroutine behind the one that woke it, and leaves it to an idle thread to take it from there.
// While the collector runs no thread is idle. So one that a busy loop wakes would wait for many milliseconds.
package wake
