# F23: `reload` missed a member, and reported success

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** With a configuration from before an `add`, `reload` said that all 9 nodes had reloaded. A removed user could still write at the tenth. `status` reported a group with no leader.

**Cause.** The tools took the file's nodes for the cluster's. `top`, `strike`, `trust-disks` and `release` did so too. `token-key`, `upgrade`, `rolling-restart`, the moves and backups already went by the shard map.

**Fix.** The file, or `--addr`, is only a way in. The tools ask those nodes for their maps, and then any new ones that the latest names. A listed node that is only in an older map stays, since the overrides are for times when nodes disagree on the map.
Failing on an old file, as `strong-only` did, would have stopped `status` just when it is needed.

**Tests.** `TestToolsGoByTheClustersMembers`.

**Cost.** One more question to each node. A silent node adds 0.3 s, or 3 s to `reload` or if most nodes do not answer.
