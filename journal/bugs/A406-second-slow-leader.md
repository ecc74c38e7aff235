# A406: While one machine was benched, its successor could not be replaced

**Found by** an independent test of service at the limits, on real processes.

**How it showed.** One leader's link was thin for 5 s, and was mended. Within the minute its successor's became thin, and the other machines' clients lost up to 70% of their answers.

**Cause.** A bench was taken for proof that the load is too much for whoever leads, for as long as it lasted.

**Fix.** It excuses the successor only until the region has gone 10 s without trouble (`peers/bench.go`).

**Cost.** A load that is now and then too much for every machine can move the leads every 10 s, where it did so once a minute.

**Test.** `TestASuccessorThatHasCarriedTheLoadIsReplacedOnceItsLinkIsThin`.
