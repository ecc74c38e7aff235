//go:build !transactions

package version

// Transactions is the first version with MULTI, EXEC and WATCH. No release runs it yet, so they are switched off
// until they have had an independent test. Build with -tags transactions to switch them on. See journal/transactions.md.
const Transactions = Newest + 100
