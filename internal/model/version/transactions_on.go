//go:build transactions

package version

// Transactions is the first version with MULTI, EXEC and WATCH.
const Transactions = Fifth
