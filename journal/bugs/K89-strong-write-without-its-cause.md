# K89: A struck region brings back a strong write without the one before it

**Found by** an independent check of recorded histories, on real processes. 288c6e3 does it too.

**How it showed.** `us` is cut off. A client strongly writes `paid` through `eu`, and then `shipped` through `ap`. `ap` loses its disks, and `eu` is struck
and returns. Strong reads then give `shipped` alone, a state that the key never had.

**Cause.** A purge voids only the publications in the region's own stream. `eu` also has the only copy of the end of `ap`'s, and `ap` takes that back.

| option | verdict |
| --- | --- |
| Offer none of that part | Gives up weaker writes |
| Void the publications in it too | Gives up more strong writes. And only a stream's origin can put a rewrite in its lineage, so `ap`'s own disks would differ unnoticed if they returned |
| Purge nothing unless both accounts were given in `eu`'s place | `ap` can give its account first, and lose its disks afterwards |
| **Spare what that part depends on (chosen)** | Loses less, and rewrites nobody else's stream |

**Fix.** When a purge begins, it notes how much of its own stream the last write of each other origin depends on. The rewrite leaves that much as it is, unless the copy rewinds that origin.

**Why that is safe.** A purge exists because strong requests may have been answered without a lost write. They wait for `ap`'s account, which `ap` gives only while it serves.
If its history has `shipped`, it serves only with `paid`, so its account covers that. If its history gave `shipped` up, `eu` rewinds that stream, and spares nothing for it.
The note is taken before any stream flows again, since later writes may follow an earlier purge that these disks know nothing of.

**What stays.** Each shard purges by itself, so a strong write to another shard can outlive a lost one that it followed. That is part of K5.
So can one to the same key, if `us` alone had received it, and its strong log had neither write. A script now shows that, and gives `shipped` alone.
It takes a link from `eu` to `us` that fails just before both other regions lose power, and then the loss of `ap`'s disks and the strike.

No strong request is answered in that run before `eu` returns, so `paid` could be spared. `eu` would have to learn from `us`'s answer what the end of `ap`'s stream depends on. That was not built, for want of an argument that it is safe.
A vector names a time and no epoch. So `eu`, on disks from before an earlier purge, could not tell a write that followed `paid` from one that followed the void which that purge left in its place.
To spare `paid` for the second would undo later strong writes, as in [L34](L34-lost-write-out-of-order.md). The answer would have to name the epoch too, and that is left to try.

**Cost.** Version 4: 24 bytes in the header of a shard that has purged. Nothing on a request's path. `status` may report given-up writes of which `compare` then lists none.

**Tests.** `sim/purge_followed_test.go`, with the mutant `purge-followed`. `TestAStruckRegionGivesUpNoStrongWriteThatOneInTheThirdRegionFollowed` is expected to fail.
