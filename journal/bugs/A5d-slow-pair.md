# A5d: two slow disks beside a dead machine wasted seconds of each request

**How it showed.** With [A5c](A5c-answer-of-an-attempt-given-up.md) mended, a script with the same faults still failed a few strong writes in sixty, at a timeout of 8 s and a sync of 0.77 s.

**Found by** a developer's script, after the simulator's seeds.

| cause | fix | test |
| --- | --- | --- |
| A slow disk counts as well between two writes, so the leader handed over to one that was no better. [A5b](A5b-slow-disks-passed-the-lead-round.md) had only made that rarer. | It does not, unless it is stopping, leaving or short of room. | `TestASlowDiskDoesNotHandOverToAnother` |
| Votes wait for the disk, so either side of a handover stood again before the result was known, and voided it. Strong writes were refused after a second with no leader. | In a slow election, a member that gives its vote waits for the result. That second stretches with the log's `Slowness`. | `TestASlowHandoverTakesOneElectionAndRefusesNothing` |
| A strong request fetched the region's copy of its key, and only then the agreed one. | It sends for both together. | `TestAStrongRequestFetchesBothCopiesOfItsKeyTogether` |

**Cost.** If a candidate dies in a slow election, those who voted for it stand two round trips later.
Where the quorum is slow, a strong write to a shard with no leader is refused up to 12 s later.

**What is left.** A strong write of a key that is not cached needs a read and two or three commits, one after another, on those disks. A timeout that is shorter than their sum is not met.
