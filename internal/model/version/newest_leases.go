//go:build leases

package version

// Newest is the latest version that this release runs.
const Newest = Sixth
