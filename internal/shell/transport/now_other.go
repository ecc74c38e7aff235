//go:build !linux

package transport

func writeNow(uintptr, []byte) (written int) { return 0 }
