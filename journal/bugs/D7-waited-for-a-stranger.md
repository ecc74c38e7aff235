# D7: A shard on local disks waited for a machine that had never held it

**Found by** an independent test of recovery.

**How it showed.** A region of six lost power in a cut, and two machines that shared no shard stayed off. Every shard had two machines up, and refused everything.

**Cause.** A group can move on without a quorum of its members if an operator strikes them as powered off, and then only other machines know. So a recovery in a cut waited for every silent machine of the region,
unless a member had stayed up and so could not have been struck. After a power cut none has.

**Fix.** A member with proof on a local disk counts too (`Poll.anchored`). The operator has promised to turn the setting off before a struck disk is started.

**Cost.** If that promise is broken, the silent machines no longer hold back the struck ones. The recovery still needs to hear most of the region.

**Test.** `TestAShardOnLocalDisksWaitsForNoMachineThatNeverHeldIt`.
