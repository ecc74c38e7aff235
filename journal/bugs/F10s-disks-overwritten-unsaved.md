# F10s: Some disks were still overwritten unsaved, and others set aside for nothing

**Found by** a developer who read the fix of [F10](F10-surviving-copy-deleted.md). Scripts then showed all three forms.

**How it showed.**

- A region's processes restarted on empty volumes, with no reboot, and one then on its own. Its unsent write was on no disk afterwards.
- After a false `trust-disks`, the absent machine returned with the only copy of a write. That was overwritten too.
- After power cuts in a recovery, a machine that had only been away set its disk aside, once or twice (F10r).

**Cause.** A member guessed from lives and promises whether a founding had heard its disk. A life outlasts a change of disk, a trusted bootstrap is no founding,
and a disk records only its latest promise.

**Fix.** From version 4, each bootstrap with a doubt records in the log's history where the log that it kept ended: a splice. A member looks at the first splice that its own log lacks.
If its log goes beyond that, it sets its disk aside. If not, and both are of one history, the other has all its committed entries, as in a Raft election.
A member also acts only on an answer that offers it a log. The earlier rules remain for struck or damaged disks, and for histories with no splice.

| option | verdict |
| --- | --- |
| Set aside whenever the memento shows a disk to be behind | It mends only the first |
| Take a new life on an empty disk | The same, and every proof rests on lives |
| Record the splice (built) | It mends all three, and needs no entry that a voter may have trimmed |

**Cost.** About 22 bytes for each of a log's last 64 recoveries, in a checkpoint's mark and in the answer to a probe. After a true `trust-disks`, a machine that was absent, and had
an entry that the others never got, now makes a copy: it cannot know that the word was true.

**Tests.** `TestADiskThatWasMissedWithNoRebootIsSetAside`, `TestADiskThatAFalseTrustWentOnWithoutIsSetAside`, `TestPowerCutsDuringARecoverySetNoDiskAsideThatWasOnlyBehind` and `TestWhatSplicesSayOfAnotherLog`.
