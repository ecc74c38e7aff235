# F5u: An `EXPIRE` destroyed an item that a heal had spared

**Found by** an independent test of the core. The fix of F5 caused it.

**How it showed.** An item raced a `PERSIST`, and a cut-off region filled the expired key. The heal rightly kept the item.
Seconds later, `EXPIRE cart 3600` destroyed it: always if there was a second cut, and otherwise in up to 10 carts of 400.

**Cause.** Only the `PERSIST`'s [binding](F5-lives-of-a-key.md) spared the item's. Each region collects that cell at its own time. One that had
done so wrote a new binding, which replaced the sparing one in a region that had not.

**Fix** (version 4). A write that binds an existing key also releases whatever bindings it may have collected, as a `DEL` does. To keep such a cell
until a write had mended it was reasoned about, and would have needed another index.

**Cost.** About 20 bytes, once, when an existing key gets a deadline.

**Test.** `TestAnExpireTakesNoFieldThatACollectedPersistHadSpared`.
