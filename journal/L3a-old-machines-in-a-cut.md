# L3a: Old machines that are all put back in a cut serve their old data (open)

**Found by** a developer who was making or attacking a related fix.

**How it shows.** Most of a shard's machines in a region are replaced at once, and the new ones take writes. Then the old ones, which were never rebooted, are put back while the region is cut off,
and none that met their successors is present. They serve their old data until the heal, when the strong log stops them.

**Why no fix keeps the promises.** Take two runs. In both, the region's processes are killed at one moment and started at a later one, in a cut.

1. Nothing happens in between. Causal requests must then work, since the region is reachable and nothing is lost.
2. In between, empty machines take their names, recover from the other regions, acknowledge a write, and are switched off.

The old machines have the same disks, mementos and clocks in both, and hear the same. So they act alike, and whatever serves in the first is stale in the second.
A token does not tell them either, for its time may be that of a write to any other shard of the region.

| option | verdict |
| --- | --- |
| Never serve after a restart in a cut | Exact. It gives up the first run, which is an ordinary one, for the sake of an operator's mistake |
| A lease: proof lapses after a time T away, and empty machines wait T before they recover | Exact. But a restart in a cut that takes longer than T is refused, and a region that has lost its disks waits T. No T keeps both promises |
| The lapse without the wait | It narrows the second run and does not end it, at the cost of refusing the first |

The same holds of one machine that was struck and one that was replaced, and of such machines after a reboot if an operator then trusts them. So `trust-disks` now says that its word covers this too.

**What is done.** Outside a cut the old machines are refuted before they serve, and in one they are stopped at the heal, with their disks kept. See [L3](L3-replaced-machine.md).

**Test.** `TestARegionThatGoesBackToAllItsOldMachinesRecovers`, whose case in a cut is expected to fail, as are `TestAStruckMachineAndAReplacedOneDoNotGoOnTogether`,
`TestAPairThatWasStruckDoesNotGoOnByTrust` and `TestATrustedWitnessWhoseDiskHadHungVouchesForNobody`.
