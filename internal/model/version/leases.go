//go:build !leases

package version

// Leases is the first version in which expiry goes by leases. No write then waits for another region, or destroys a key that
// was extended there. No release runs it yet, so they are switched off until they have had an independent test.
// Build with -tags leases to switch them on. See journal/leases.md.
const Leases = Newest + 1
