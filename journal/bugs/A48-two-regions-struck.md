# A48: while one region awaits its vetting, a strike of another ends no wait (partly open)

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

**Why that was taken out.** It did not end the bug, since the contested key itself still refused, and now for 20 to 40 minutes, even once both regions were back.
It also had to be switched off in a shard that has ever had strays, which no stream holds. That gap was found only by reading, and nobody else had attacked the change.
A mistake there is a double count, and this is a refusal that takes a real loss and the deaths of two regions in turn.

**Since the purge.** The above was written when a region with a lost write was contested. It now [purges](L34-lost-write-out-of-order.md) that write by itself.
But a purge needed both other regions' answers, which made the wait wider: the shard refused all strong requests, and everything in `ap`, until `eu` was back.

## The fix

The options above all try to serve while `ap` stays apart. None could have served a checkout, since the barrier needs a second region to hold the cart. So `ap` must end its purge without `eu`.

`eu`'s answer gave the purge three things.

| it gave | in its place |
| --- | --- |
| how much of the stream has left | The two accounts that were given when `ap` was written off. They hold until `ap` is vetted, and its own log shows that it has not been, if that has had no recovery since. The purge's command carries this *bound*, and `us` must hold that much |
| whatever `ap` may have lost | Nothing, for the same reason. A bootstrap with a doubt takes the bound away |
| a fence and a gap in `eu`, so that it sweeps for the destroyed publications | `eu` fences the stream itself, before it takes a batch or a table whose lineage has a purge that it missed |

The strong log keeps the accounts of its last two foundings, so one more founding does no harm. A purge does without a region only after 2 s of silence, so the usual one is as it was.
A purge with a bound loses none of the others' writes, so bare commands need not wait to hear `eu` again.

With no bound, a purge now begins only when both regions are heard. Until then `ap` serves its own clients, as it did in the cut.

**Cost.** The bound needs version 4: eight bytes in the command and in the header. `ap`'s clients may see its lost writes for longer.

## What stays

`ap` still needs `eu`, on any disks, in three cases: its own log is in doubt, as after two of the shard's machines reboot during the purge; `eu` holds more of its stream than `us`; or the strong log has been founded twice more.
Before the purge has begun, `trust-disks` ends the first.

For the first, take this history. `ap` ended its purge, wrote more, sent that to `eu` alone, and was then put on snapshots from the middle of the purge. `us` and `ap` see the same as after a plain reboot.
A purge on the old bound would give up acknowledged writes that `eu` goes on showing.

To let a strike of `eu` stand for its answer was [built, and left out](K44-silent-machines.md#an-attempt-at-the-last-row). It ended this wait. But a region in doubt may have lost writes that only the struck one has, and one such write then counted twice.

**Tests.** `TestAStrikeEndsTheWaitsBesideARegionThatAwaitsItsVetting` was expected to fail, and now also demands a checkout. The others are in `sim/purge_absent_test.go`, where
`TestAStrikeEndsTheWaitsBesideAPurgeThatARebootHasInterrupted` is expected to fail. The mutants are `purge-missed-in-a-stream`, `purge-missed-in-a-table` and `purge-bound-in-doubt`.
