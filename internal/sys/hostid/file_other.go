//go:build !linux

package hostid

import "errors"

// ofFile works only on Linux.
func ofFile(string) (uint64, error) { return 0, errors.ErrUnsupported }
