# R21: A lost `SET` returns over a later `SET` and `DEL`

**Open in part. Found by** a reading of the fix of [R1](R1-own-disks-return.md), and shown in the simulator and on real processes.

**How it shows.** A region goes on from snapshots that lack a `SET`. A client sets that key again, and deletes it. A minute later the region's own disks return, and the key has the first value.

**Cause.** The later writes have been collected, so the [redo](../holes.md#bringing-the-writes-back) cannot tell the key from one that nobody has written since.

**Fix.** For a week after any hole opens, each region keeps a [trace](../traces.md) of every value that is set and then removed. A lost value yields to a later trace, and so does its TTL.
On real processes 12 of 12 deleted keys returned before the fix, and none after it. It needs version 6, as holes do.

**Cost.** See that page.

**What stays.** Disks that return after over a week, and values beyond a shard's first 262,144 in a week. Nobody knows whether any disks will return, and every power cut opens a hole, so some bound is needed.

**Tests.** `sim/redo_traces_test.go`, with the mutants that start with `trace-`. `TestASetThatComesBackAfterWeeksYieldsToALaterOneThatWasDeleted` is expected to fail.
