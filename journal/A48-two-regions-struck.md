# A48: while one region awaits its vetting, a strike of another ends no wait (open)

**Found by** a tester who attacked [A28](A28-struck-region-and-ids.md)'s fix on real processes.

**How it shows.** `ap` was struck with lost strong writes, which were repeated. It returned while `eu` was dying, and `eu` was then struck after another founding.
`us` refused strong writes with ids, and `ap` stayed apart, until `eu` was started. That breaks P38. Nothing was lost or wrong.

**Cause.** `ap` has a contested write, so its stream may not pass. `us` therefore cannot reach `ap`'s account, and `ap` gives no word in `eu`'s place.

| option | verdict |
| --- | --- |
| `us` writes off both on its own word | `eu` may hold a lost write of `ap`'s that `us` lacks, and its vetting reads only its own stream. That counts twice |
| Vet all three streams of a region | What it has trimmed of another's stream is only in its table |
| Keep `eu`'s word from the first write-off, if `ap` says that it has not been vetted since | `ap` can know that only if its log has not recovered since, and a struck region has usually lost power |
| `ap` has the keys of its lost writes marked, and accounts only for the rest | Built, and taken out again |
| The same, but spare a key that is known to have taken a write with an id | Would end the bug. But `ap` may have been vetted, sent the write to `eu`, and gone back, and a founding can lose the record of that |

**The attempt.** The contested region joined in writing off the second one. It then had the strong log mark the key of every lost write that was still in its stream, and gave an account that ended where those began.
Accounts are awaited only so that such keys are marked before a repeat comes, so that needed no word from `eu`. In the simulator, and in one run on real processes, `us` then served every key but the marked ones.

**Why it is open.** That did not end the bug, since the contested key itself still refused, and now for 20 to 40 minutes, even once both regions were back.
It also had to be switched off in a shard that has ever had strays, which no stream holds. That gap was found only by reading, and nobody else had attacked the change.
A mistake there is a double count, and this is a refusal that takes a real loss and the deaths of two regions in turn.

**Since the purge.** The above was written when a region with a lost write was contested. It now [purges](L34-lost-write-out-of-order.md) that write by itself, and is never emptied for it.
But a purge needs both other regions' answers, so the bug stays: while `eu` is away, `ap` can neither send its stream nor give a word in `eu`'s place.
The wait is now wider. All strong requests to the shard are refused, reads too, and no longer for just 20 minutes. `ap` also refuses weaker requests to that shard. It ends when `eu` is back, on any disks.
To purge on one answer would be wrong: `eu` may hold publications that `ap` would then make void.

**Tests.** `TestAStrikeEndsTheWaitsBesideARegionThatAwaitsItsVetting`, which is expected to fail.
Any fix must also pass `TestTwoRegionsThatAwaitTheirVettingBringBackNoWriteTwice` and `TestARepeatDoesNotOvertakeAContestedRegionsWriteThatAStruckOneHolds`.
