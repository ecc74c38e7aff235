# Proof that a disk has not gone back

*Mementos remain, but an ID no longer speaks again: see [bootstrapping from a proven majority](bootstrap.md).*

**Problem.** With one of a shard's three machines dead, restarting a second stopped the region's writes: an independent check had all
48 refused. The restarted node could not show that its disk was current, so the dead one might hold the only copy of something. We had twice
called that the price of safety. But a rolling upgrade or an out-of-memory kill beside a dead machine is an ordinary day, and we promise causal requests in any region that is reachable.

**Our wrong assumption** was that a restarted node has only its disk to go by. Usually the machine has not rebooted, and its memory is still there.

Only the last option was built; the others were reasoned about.

| option | verdict |
| --- | --- |
| Trust the folder's seal | A snapshot keeps it, and would then lose a write of which one copy survives |
| A counter on a second disk | Exact only at a second fsync for each write, and a snapshot of the whole machine takes both back |
| Let the survivor vouch, if it was the leader | The other two may have elected another without its knowing |
| A memento in shared memory, as grounds to found the group by a majority | A founding is committed on one disk, so two such foundings could disagree. It needs a new proof |
| A memento, and always keep the old ID | The simplest, and restarts would be quicker. But two machines put back into service after their replacements would form a rival group |
| A memento, and the old ID only when the group is blocked | The restart is then a pause, for which Raft's own proof holds. |

A memento is 64 bytes for each log: the ID, its term, and how far the log was durable and committed. It is written before each acknowledgement, with no system call.

**Three traps**, found by reasoning:

- The commit index must be saved with the write that it came with. Saved at once, it could cover a stale tail that was about to be overwritten.
- The leader would propose to swap the restarted ID although nothing could commit. The revived ID's first act would have been to commit its own removal.
- A write from the last process could still be on its way, and pass a fence. The ID comes back one term on, which voids it.

**Two that we missed.** 800 seeds passed, and then a review wrote two scripts that lost acknowledged writes. So a restart is not quite a pause:

- A fence names an ID and its count of appends, and a revived ID counted from zero again. A founder's stale fence passed. The count now starts at random.
- Two machines that had been struck revived each other, as a rival group. We had rejected the fifth option for this very fault, and thought that the sixth was free of it.
  A member that is still running must now vouch for the ID, and whoever could know of a move must be heard. The price is that two restarts at once, beside a dead machine, still block.

The review also showed that mementos had weakened six older tests, by noticing what the seal or a founding was meant to. Those now cut the power.

**Result.** The same check has 0 of 48 refused. The strong log gains too: a region can restart while another is away. And a log that is behind its memento has certainly gone back, so a
[rollback](rollbacks.md) now goes unnoticed only if the machines reboot as well. After a loss of power nothing has changed.
