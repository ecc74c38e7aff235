# F10e: A redo made a deletion without the write that it rested on

**Found by** an independent test of the [redo](F10-surviving-copy-deleted.md), on real processes, before any release had it.

**How it showed.** A client copied its cart to a new key, and deleted the cart. A recovery gave up both writes. When the disks returned, the deletion was redone and the new key stayed aside, so neither key had the data.

**Cause.** Each key is judged by itself, and a busy shard leaves every new key aside.

**Fix.** A redo only adds. A key stays aside if its given-up writes would remove or overwrite anything that it holds, or bring its deadline nearer.

| option | verdict |
| --- | --- |
| Redo nothing after the first write that stays aside | The cause is mostly in another shard |
| Have all of a region's shards agree on that point | It would come at once in a busy cluster, and nothing would return |
| Only add (built) | It needs no word from another shard |

**Cost.** Given-up deletions and overwrites are only set aside, as they were before there was a redo. An addition, or a decrement, can still return without its cause, as one can outlive it in any loss.

**Tests.** `TestARedoOnlyAdds`, and `TestEveryKindOfAdditionIsRedoneAndNoRemoval`, which had required deletions to return.
