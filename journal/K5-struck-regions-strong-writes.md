# K5: A struck region that returns gives up its lone strong writes (open)

**Found by** an independent reading of the documents against the requirement that no write is lost while a copy survives.

**How it shows.** A strong write is on disk in two regions. One loses its disks, and the other is struck. When that one returns, the write stays given up.

**Cause.** The strong log went on without the write, so strong reads may have answered without it, and conditions have been judged so.

**What was tried.** Such writes once came back, and undid later ones: [L33](L33-lost-write-from-a-fast-clock.md) and [L34](L34-lost-write-out-of-order.md).
To bring back only those that no read has missed is not possible, since [a read leaves nothing on any disk](F10-surviving-copy-deleted.md). `compare` lists them.

**Test.** `TestAStrongWriteThatOnlyAStruckRegionHasReturnsWithIt` is marked as a known bug.
