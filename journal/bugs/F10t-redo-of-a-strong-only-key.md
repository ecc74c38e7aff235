# F10t: A redo wrote to keys that had become strong-only

**Found by** an independent test of the [redo](F10-surviving-copy-deleted.md), on real processes, before any release had it.

**How it showed.** A recovery gave up a causal `DEL` and `DECR`. Their prefixes were made strong-only. When the disks returned, a held lock went, and stock fell to -1.

**Cause.** A node checks the prefixes as it submits a weaker write, and a redo's writes were made by the log itself.

**Fix.** The leader puts each key of a round to the same check, and its command says which stay aside. The command names its place in the stream, and is refused at any other.

**Cost.** One byte for each record of a round.

**Test.** `TestAKeyThatHasBecomeStrongOnlyIsNotRedone`.
