package main

// survivors are the rows whose tests are known to miss them. A share leaves them out, or it would fail commits that are
// not to blame. Any other run still fails on them. Mend the test, and then take its row off this list.
var survivors = []string{
	"early-strike", "late-sibling", "later-entries", "secured-time", "struck-glance", "struck-reader", "time-later-reservation", "uncompared",
}
