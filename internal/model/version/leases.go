package version

// Leases is the first version in which expiry goes by leases.
const Leases = Fifth
