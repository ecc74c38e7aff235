# X9: A field that was told its key's TTL stayed for good

**Found by** an independent test of expiry, before version 6 was released.

**How it showed.** An `HSET` raced the removal of a hash whose TTL its region showed. The field never expired.

**Cause.** A log's first lease keeps an endless term for its earlier writes that had none, and that shows its later writes too. The term outlived those earlier writes in three ways.

| the case | the fix |
| --- | --- |
| The key was emptied and filled again, with no `DEL`. | A refill says which writes it has seen, as a `DEL` does. |
| The earlier write was strong, and an `HDEL` had removed it before the `DEL`. | A choice says which strong writes with no lease it found. |
| In a key of over 1,024 elements, the key's vector stood in for the log's last write, and named a removal. | The key is gone through. |

To go through a large key after each renewal by another region would have made a sliding TTL costly. So a choice names the logs that are known to go by leases, and those need not look.
It is not enough that a log has once had a lease, since its copy may have dropped the key's tombstone since.

**Cost.** A region goes through a large key once in each of the key's lives, and a key's first `EXPIRE` does so once more. A renewal is one byte longer. [X11](X11-strong-field-that-raced-twice.md) is left.

**Tests.** `TestAFieldKeepsTheTTLThatItWasToldThoughItRacesARemoval` and `TestAFieldOfALargeHashKeepsTheTTLThatItWasTold`.
