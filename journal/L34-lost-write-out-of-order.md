# L34: A lost strong write that returns is not ordered before the strong writes since (open)

**Found by** a tester who attacked the fix of [L33](L33-lost-write-from-a-fast-clock.md), in the simulator. It is older than that fix, and needs no wrong clock.

**How it shows.** The strong log lost `HSET k f first`, which only `ap` still had, and `ap` was struck. `SET k later` was acknowledged. When `ap` returned, a strong `GET k` went from `later` to `WRONGTYPE`.
By the same rules of merging, a lost increment adds to a later `SET`, and a lost field outlives a later `DEL`.

**Cause.** A write removes only what its log holds. So the later one could not remove the lost one, and the two merge as if they had been concurrent.

**Why it is open.** There are two ways, and each has been built for another case.

| option | verdict |
| --- | --- |
| Annul the lost write | Built twice for [A28](A28-struck-region-and-ids.md), and [gave wrong answers](L18t-value-put-back.md) both times |
| Contest it, if its key has since taken any write that replaces or removes | It is how L33 was mended. But no later write can end a contest over an increment, and only one to that very field a contest over a field. So the region would mostly have to be emptied, and [its weaker writes lost](L18w-writes-of-a-contested-region.md). That was judged worse, and not built |

**Test.** `TestALostWriteThatReturnsChangesNoLaterStrongWrite`, which is expected to fail.
