//go:build !linux

package logstore

import "github.com/cockroachdb/pebble/v2/vfs"

func bypassCache(vfs.File, string, bool) bool { return false }

func dropCache(vfs.File) {}

func refusesDirectWrite(string, int) bool { return false }
