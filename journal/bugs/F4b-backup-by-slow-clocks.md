# F4b: Backups and exports followed wrong wall clocks, and lost live keys

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** With 100 keys and a reservation that had 30 minutes left, a restore or an import gave none, and every tool exited with 0. It took any of these:

- Most of the source's wall clocks went back an hour.
- The source began an hour slow, and all its clocks but one were set right.
- The source once had fast clocks, and its backup was restored at version 3.

**Cause.** [The fix of F4](F4-lifetimes-ended-early.md) had a node move each date to the wall clocks' scale, and the new cluster's log move it back. That trusted the wall clocks over the cluster's time.
It used the difference that is meant for `EXAT`, whose doubts err the other way when it is subtracted. And a log of version 3 moved nothing back.

**Fix.** Nodes give and take dates by the cluster's time, as 288c6e3 did, and the tool moves them (`ops/backup/dates.go`). It reads three clocks: that time, the median wall clock, and its own.
A lifetime becomes a date by the latest of them, and a date becomes a lifetime by the earliest, but not by one from before the backup began. So a date only ever moves later,
and no lifetime is short if one of the three is right at each end. Differences of up to 2 s are ignored, so dates normally stay exact. The tool reports any larger one.

| considered | why not |
| --- | --- |
| Go by the median of the three. | One bad time server can set the nodes and the operator's machine back together. |
| Fail if the clocks differ. | A cluster that was founded on wrong clocks differs from them for months, and would have no backups. |
| Store lifetimes in place of dates. | The backup's age must still be told by some clock, and 288c6e3 could not restore it. |

**Tests.** `TestNoWrongClocksShortenALifetimeInABackupOrAnExport`, and the property `TestNoRestoredLifetimeIsShortIfOneClockIsRightAtEachEnd`.

**Files.** A further independent test imported an export into a cluster whose wall clocks were an hour fast, and lost its live keys. An import now puts a file's deadlines off
by the lead of those clocks over its own (`TestFastWallClocksShortenNoLifetimeInAFile`). A slow tool looks just the same, so the first test above now lets that import be late by the difference.

**Cost.** Where the clocks differ, a key can live that much longer. That includes every export of a cluster that was founded on fast clocks, and any backup by a tool whose clock is fast.
