# L5g: A backup whose shard left the node and came back (no bug)

**Suspected by** a tester, from the code. A backup's cut closes its tap on whichever replica the node has by then. After a move away and back that is a new one, which never fed the tap, so the backup might lack writes.

**It does not show.** A node has one way to give up a replica, which closes its state machine, and that spoils every open tap. The cut then fails, and the backup starts again.

**Test.** `TestABackupWhoseShardLeavesTheNodeIsRefused`, with the mutant `tap-moved`. No code changed.
