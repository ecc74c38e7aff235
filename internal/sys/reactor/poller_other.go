//go:build !linux

package reactor

func newNativePoller() poller { return nil }
