# K21: A log's newest segment goes back unnoticed

What stays of this is [an assumption](../assumptions.md), and its test is marked with `known.Limit`.

**Found by** reasoning, and shown by an independent test of recoveries, on real processes.

**How it showed.** Both copies of an unsent write lost power. One disk was emptied, and the other's newest segment had its bytes of a moment earlier. The region recovered without the write, and named no damage.
A segment that is cut short, zeroed or garbled was noticed already.

**Cause.** Only the manifest said how far the commits go, and it hears of one up to 10 s late.

**Fix** (`logstore/mark.go`). A file of one block says so too. It is overwritten in the background after a commit, at most every 20 ms. A store whose commits end before its mark is damaged.
An earlier release ignores the file, and a mark that it leaves behind is only too low. The first case now sets the disk aside and refuses the token, in two runs of two.

**No fix is possible for the rest.** Take a disk that confirms writes and, in a power cut, loses all since some moment. Whatever a store had written, in however many files, its folder is then byte for byte
what an honest disk holds after a power cut at that moment. The other copy and the mementos are gone in both histories, and no other region had the write. So every node starts in the same state in both,
and must serve in the honest one. The client's token does not tell them apart either: its time could be that of a write to another shard.

**What was tried.**

| option | verdict |
| --- | --- |
| Write the mark before each acknowledgement | Built. It closed the 20 ms for a segment that goes back alone, and missed the loss when the mark went back too, as the block that such a disk was given last would. A commit of 8 KB took 474 to 573 µs at the median, against 255 to 386, in three alternating runs. Not kept |
| Write the manifest more often | Reasoned. That takes three syncs and a renaming each time |
| Refuse tokens that name times which a recovery closed over | Reasoned. Sound ones would be refused for good after any power cut |

**Tests.** `TestANewestSegmentThatGoesBackBeforeTheManifestHearsOfItIsDamage`. `TestALastCommitThatTheDiskTookBackInALossOfPowerIsMissed` shows what is open.
It, and the tests of damage that must be found from the segments alone, now remove the mark first.

**Cost.** Up to 50 synchronous writes of 4 KiB a second on each node. No request waits for them.
