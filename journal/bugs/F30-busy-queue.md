# F30: A small, busy queue got OVERLOADED in a healthy cluster

**Found by** an independent test of the collections.

**How it showed.** One client added and removed 5,000 jobs of 1,000 bytes a second. From the sixth second, nearly half of its `ZADD`s were refused.

**Cause.** A tombstone counts towards its key's 20 MiB until it is collected, and the collector kept it for a grace of 5 to 10 s after every region had it.
A write that found no room was refused, however soon there would be some.

**Fix.** No log's entry does anything new, so it needs no version.

- Once a key's tombstones have a quarter of the room that its live elements leave, its shard collects up to them with a sixteenth of the grace, and in
  larger rounds (`replica/collect.go`). Each region sees that in its own table. The grace is no part of safety, and some random seeds run with none.
- A write that still finds no room waits for it, within its timeout (`replica/crowded.go`). It is refused at once only if a region is 2 s behind, which is [A42](A42-tombstones-while-a-region-is-away.md).

Not counting the tombstones that every region has was reasoned about. It needs a version, and would let a key grow past what a record can carry.

**Tests.** `TestABusyQueueIsServedInAHealthyCluster` failed before, in all three forms. `TestACrowdedWriteDoesNotWaitForARegionThatIsAway` is for the fix's own danger.
On nine processes that shared four cores, the first case reached only 3,000 jobs a second, and none was refused. With 500 jobs in a command it reached its rate, also with none refused.

**Cost.** While a shard has such a key, a strong request there that is held up for over half a second may need a second attempt. A write that waits is logged again every 120 ms.
