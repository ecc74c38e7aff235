# K5a: A struck region gives up strong writes that nobody has asked about

**Open. Found by** an independent reading of the assumptions, and shown in the simulator.

**How it shows.** One region loses its disks, and a second is struck. The second returns with the last copy of a strong write, and sets it aside, though no strong request has touched its key since.

**Cause.** [K5](K5-struck-regions-strong-writes.md) shows that such a write must go if a later strong request was answered without it. A strong read leaves nothing on any disk, so the purge takes every key for one that has been read.

**Why it is open.** No fix was built. One would log every strong read for as long as a struck region may return, and would keep the write's transaction and its causes together. The operator has accepted this loss with the strike.

**Test.** `TestAStrongWriteThatOnlyAStruckRegionHasReturnsWithIt`, which is expected to fail.
