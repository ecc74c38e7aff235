//go:build race

package runs

// The race detector also turns on Pebble's own checks, and the two make these tests twenty times slower.
func init() { thinning = 6 }
