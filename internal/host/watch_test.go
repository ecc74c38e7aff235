package host

import (
	"testing"
)

func TestWhenADiskCountsAsFull(t *testing.T) {
	const mib, large = 1 << 20, 1 << 40
	for _, example := range []struct {
		usage          diskUsage
		becomes, stays bool
	}{
		{diskUsage{freeBytes: 400 * mib, totalBytes: large}, false, false},
		{diskUsage{freeBytes: 260 * mib, totalBytes: large}, false, true},
		{diskUsage{freeBytes: 250 * mib, totalBytes: large}, true, true},
		{diskUsage{freeBytes: 50 * mib, totalBytes: 100 * mib}, false, false},
		{diskUsage{freeBytes: large, totalBytes: large, unwrittenBytes: 300 * mib}, true, true},
		{diskUsage{freeBytes: large, totalBytes: large, refusing: true}, true, true},
		{diskUsage{}, false, false}, // the system would not say
	} {
		if becomes, stays := example.usage.full(false), example.usage.full(true); becomes != example.becomes || stays != example.stays {
			t.Errorf("%+v: becomes full %v, stays full %v", example.usage, becomes, stays)
		}
	}
}
