# A18: strong requests on deleted keys stopped a shard's collection of tombstones

**Found by** a tester of the core, on real processes.

**How it showed.** With no fault, clients of all regions polled 300 released holds strongly, 1,800 times a second. Nothing was collected for 70 s, while 130,000 tombstones were made.
An `HSET` on an unrelated cart then got `ERR`, for too many recent deletions. With only six strong reads a second of one cart, every region collected the same 3,000 tombstones every ten seconds. Under churn they piled up until writes failed.

**Cause.** A strong request offers the agreed state whatever its region has more, and that included a tombstone which had just been buried there. A round of graves is collected only once none of them haunts the agreed state,
and a burial takes a round trip, in which others were put back. A region that did collect one got it again, as a publication.

**Fix** (`agreed/dropped.go`). Each member remembers the last 32,768 to 65,536 tombstones that were buried in its shard, and does not offer those again. One that it has forgotten is offered and buried once more.
The rule for collecting is unchanged.

| option | verdict |
| --- | --- |
| Offer no tombstone whose stamp is below the floor | A retraction bears the stamp of the old write, so a fresh deletion would be missed, and another region could offer its value |
| Offer none whose grave is below the floor (built first) | A region that gets one back digs a later grave, and starts the round again |
| Publish none that the region has collected | It could then stay in the agreed state for good |

**Test.** `TestStrongRequestsOnDeletedKeysDoNotStopCollection`, with the mutant `offer-buried`.

**Cost.** By reckoning up to about 5 MB for each replica, and a hash for each tombstone that is buried or offered. Neither was measured.
