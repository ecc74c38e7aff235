//go:build !linux

package hostid

import "errors"

// OfFolder works only on Linux.
func OfFolder(string) (uint64, error) { return 0, errors.ErrUnsupported }
