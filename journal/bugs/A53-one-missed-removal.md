# A53: A machine that had missed one removal refused the present map in a cut

**Found by** a tester who attacked the fixes of A50 to A52, on real processes.

**How it showed.** A machine missed one removal, and started in a cut while another was down. It refused the present map, though two machines of its region had that. A shard with two of its three machines up refused causal requests.

**Cause.** A map's bearer counted as gone from its shards, so one removal made a majority. In a cut only such bearers were left to ask.

**Fix.** The bearer does not count as gone if a second machine has the map. To let such a shard start again without the map was tried first, and failed: a removal can reorder its roster, and its members then do not answer each other.

**Test.** `TestAMachineThatMissedOneRemovalServesInACut`.

**Cost.** Two disks with a map that was given up are believed if it has removed only a minority of each shard's machines in the region, as one was before [L1n](L1n-holders-removed.md)'s fix.
