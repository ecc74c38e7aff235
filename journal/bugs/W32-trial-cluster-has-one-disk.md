# W32: A trial cluster acknowledges writes from one disk

**Found by** an independent reading of the promises against their history. It had been added as a limit, which narrowed P5.

**How it shows.** With one machine in each region, `ap` acknowledges a causal write in a cut, and loses it with its disk.

**Cause.** The region has no second machine.

**Why no fix seemed possible.** Cut such a region off, and send it a causal write. P10 says that it is served, and the only disk in reach is its own. P5 says that it is then on two machines there, and there is one.
So whatever the node does breaks one of them. Only refusing the cluster keeps both, and the released manual offers it, by `init --trial` and `dev --nodes 1`, and says that it acknowledges from one disk.

| option | why not |
| --- | --- |
| Acknowledge once a second region has the write | It is still on one machine in its region. Every weaker write would cross regions, and none would work in a cut, which is what a trial is there to show |
| Do so only while a region is in reach | The loss that the test shows is in a cut, and would stay |
| Keep two copies on the one machine | They go with the same disk |
| Have `dev --nodes 1` start two nodes in each region | They share a disk too, and scripts count its nodes. `init --trial` has no second machine to start one on |
| Refuse such clusters | Those that exist could not be upgraded, and their stored data must open in every later release. Nobody would gain: `init` already refuses one unless given `--trial` |

## The fix

The last row was wrong: a cluster can open, and still refuse the writes that it cannot keep. A right answer comes before P10.

- `init --trial` is gone, and a node refuses to found such a cluster for an earlier release's `init` too.
- An existing one refuses weaker writes with `LEVEL`. Reads, strong writes, `backup` and `upgrade` work, so its owner can move on.
  `NOQUORUM`, which a lone voter gives, would have had every client retry something that never passes.
- A node that listens only on loopback is spared. Its cluster is on one computer, where three copies are no safer than one. That is the rule
  by which a node may do without certificates, and it lets `dev` work at every size with no switch of its own.

The check is in the access policy, beside that of strong-only prefixes, so it covers every command that those do.
The simulator's marked test went, since the simulator runs only the core, and such a cluster is now refused outside it.

**Tests.** `TestANodeOnANetworkAcknowledgesNoWriteFromOneDisk` and `TestNoClusterIsFoundedThatWouldAcknowledgeFromOneDiskOrOneRegion`.
