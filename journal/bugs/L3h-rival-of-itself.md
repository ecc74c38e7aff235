# L3h: a machine that only rebooted could lose a true proof

**Found by** a developer who was making or attacking a related fix.

**How it shows.** A witness promises two bootstraps, and stops each time before it runs Raft. A second machine reboots between them, and then votes. The third goes away, and the second stops just as it
bootstraps with the witness. Both disks are proven, but the shard waits for the third machine. Nothing is lost.

**Cause.** [L3e's fix](L3e-lost-prepare.md) marks a name that was promised under two lives. The mark counts against any log that is older than the witness's latest promise,
even one that has voted since the second life was named. Without that fix the script passes.

**Fix.** The witness keeps each name's latest life beside the mark, and the term at which a name last changed its life. The mark counts only against logs from before that.

**Test.** `TestAMachineThatOnlyRebootedKeepsItsProofThroughAFailedRecovery`.

**Cost.** One more field in the memento, the log's first row and an answer.
