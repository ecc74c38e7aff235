# L5d: Two restores at once both succeeded, and left a mixture

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** `ap` was paused for four seconds, in which two restores of different backups began. Both succeeded. A third or more of the keys had one backup's value, and the rest the other's.

**Cause.** Each looked that the cluster was empty, and neither claimed it. A region that is away made them look at the same moment.

**Fix.** A restore claims the cluster with a strong `SET … NX` of one key, looks again, and deletes that key once it has written everything.

| option | verdict |
| --- | --- |
| Fail an import that meets another value | Both would have written by then, and backups with different keys would still be mixed |
| A lease in the nodes' memory | It would rest on a clock, and a restart would end it |
| A claim in each shard's log | Two could each get some shards, and a loss of disks would end it |

A tester of that fix found that a restore never ended if its backup had a cart by that key's name. Imports now skip the name.

**Tests.** `TestOfTwoRestoresOnlyOneWrites` and `TestABackupThatHasAHashByTheClaimsNameIsRestored`.

**Cost.** A reserved key, two strong writes and a second look. A restore that is killed just after its claim leaves a cluster that must be founded anew, as one that is killed later does.
