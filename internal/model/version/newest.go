//go:build !leases

package version

// Newest is the latest version that this release runs. Build with -tags leases to switch on Sixth.
const Newest = Fifth
