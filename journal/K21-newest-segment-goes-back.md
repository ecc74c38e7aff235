# K21: A log's newest segment goes back unnoticed (open)

**Found by** reasoning, and shown by an independent test of recoveries, on real processes.

**How it shows.** Both copies of an unsent write lose power. One disk is emptied, and the other's newest segment has its bytes of a moment earlier. The region recovers without the write, and names no damage.
A segment that is cut short, zeroed or garbled is noticed.

**Cause.** The manifest hears of a commit up to 10 s late.

**Why it is not mended.** The folder is, byte for byte, one that a power cut just before the write leaves, and that one must open. The other copy and the mementos are gone, so nothing knows of the write. No copy survives that could be kept.
These options were weighed, and none was built.

| option | verdict |
| --- | --- |
| Write the manifest before each acknowledgement | A second synchronous write after every commit's first. A disk that drops its last writes drops that one too, so it catches only a file that is put back alone |
| Write it more often | It narrows the gap, and does not close it |
| Refuse tokens that name times which a recovery closed over | A token does not say which shard it wrote to, so sound ones would be refused for good after any power cut |

**Test.** `TestALastCommitThatTheDiskTookBackInALossOfPowerIsMissed`, which is expected to fail.
