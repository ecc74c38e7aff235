//go:build !linux

package memento

import "errors"

func claim(_, _ int) ([]byte, error) { return nil, errors.ErrUnsupported }
