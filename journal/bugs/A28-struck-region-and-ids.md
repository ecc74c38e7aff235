# A28: after a strike of a whole region, strong writes with ids waited for it

**Found by** the independent tester who ran the standing check.

**How it showed.** The scenario `strike`, with seed 721632 at 361a54c. All of `eu` died, one machine rebooted in each other region, and `eu`'s were struck. The strong logs went on, but refused 52 of 52 writes with ids until `eu` returned.
That broke P38 and P19. Nothing was lost or wrong.

**Cause.** It came of [L18g](L18g-overtaken-in-a-stream.md)'s fix. After a founding, such a write waits for every region's account, and a struck region gives none.
It cannot simply be left out. It may return, with the only copy of a strong write that the log has lost, and the repeat would then count beside that.

| option | verdict |
| --- | --- |
| Prove at the founding that nothing was lost | Impossible. The struck region and the two that rebooted are a quorum, and to the other four their deaths look just like a cut |
| Publish only what two machines of another region have | Refuses strong requests that five machines serve today, and does nothing if a whole region reboots beside the struck one |
| End the struck region's epoch where the others have it | Gives up its unsent causal writes after every such strike, though nearly always nothing was lost |
| When it returns, annul each lost strong write that may have been repeated | Built, and taken out again: it [gave wrong answers](L18t-value-put-back.md) |
| When it returns, keep it apart if it has such a write (built) | Nothing waits unless a write was really lost, and then only the struck region does |

**Fix.** The other two regions *write off* one in which most of a shard's machines are struck, if its account is still awaited (`replica/writeoff.go`).

- Each commits the write-off to its own log, and then lets no write pass to or from that region, in a stream or a copy. Each tells the strong log how much of that region's stream it has, and those two accounts stand in for the missing one.
- The strong log lists the keys that take writes with ids, until the region is back.
- The region that returns is *vetted*. It publishes nothing, and its leader compares what it may not have sent with the agreed state. A lost strong write on a key that is not listed comes back, and marks the key as before.
  One on a listed key is *contested*, and the region stays apart until an operator empties it, or a later strong write has replaced that one.
- A write-off is a number that only grows, and is in all four logs and in every report. The vetting is in the region's own log, so an older snapshot of that is vetted again.

No clock is compared. If the strong log lost nothing, as when no disk was restored, the region is vetted at once, and all of its writes come back.

**What stays.** A region that is not struck is waited for as before. That includes one which has lost power beside the struck one, until `trust-disks` lets it serve.
A region that was copying the struck one's table, and has rows from beyond its stream, gives no account of that stream.
And [a second strike](A48-two-regions-struck.md) ends no wait while the first region stays apart.

**Tests.** `TestAStrikeOfAWholeRegionLetsCheckoutsWithIDsGoOn` and `TestAStrikeAfterTheUncleanRecoveryEndsTheWaitForAnAccount` show the bug. `TestAStruckRegionBringsBackNoWriteThatHasBeenRepeated` loses writes of each kind, and brings the region back in nine ways
while every machine is read. `TestAStruckRegionBringsBackItsWeakerWrites` does so with no loss. The mutants start with `write-off-`.

**Cost.** A region that was written off exchanges no writes and serves no strong request until it has been vetted, which needs the strong log. That takes a few commits, and a read of its unsent writes.
With a contested write it stays so until it is emptied. That gives up its unsent causal writes too, in every shard, though it [takes no more](L18w-writes-of-a-contested-region.md) once it knows. Before this fix they came back, after up to 20 minutes of refusals elsewhere.
The list of keys takes a row for each, for as long as the region is away. A batch and a publication have one more byte, and a report four. Both logs have new commands and headers.
