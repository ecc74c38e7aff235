//go:build !linux

package transport

import "syscall"

// limitSilence has nothing to set here, so only the write deadline notices a dead link.
func limitSilence(_, _ string, _ syscall.RawConn) error { return nil }
