# K91: A region's writes stay hidden while it copies from a slow one (open)

**Found by** the simulator, when a change to expiry altered a seed's schedule.

**How it shows.** `us` has one machine dead and one 1.1 s behind. `ap` returns from a cut, and copies a shard from `us`. 21 s later no other region shows `ap`'s writes.

**Cause.** Not traced. `us` holds whole spans that wait. The seed also fails with either the spans beside a copy, or the wait for queued keys, taken out.

**Test.** Seed 1 of `TestSeedsWithLastingFaults` is expected to fail. That mark has had no second reader.
