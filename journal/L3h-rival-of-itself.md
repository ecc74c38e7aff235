# L3h: a machine that only rebooted can lose a true proof (open)

**How it shows.** A witness promises two bootstraps, and stops each time before it runs Raft. A second machine reboots between them, and then votes. The third goes away, and the second stops just as it
bootstraps with the witness. Both disks are proven, but the shard waits for the third machine. Nothing is lost.

**Cause.** [L3e's fix](L3e-lost-prepare.md) marks a name that was promised under two lives. The mark counts against any log that is older than the witness's latest promise,
even one that has voted since the second life was named. Without that fix the script passes.

**Open.** The witness would have to keep the term at which a name last changed its life, and refute only logs from before that. It is one more field in the memento, the log and an answer.

**Test.** `TestAMachineThatOnlyRebootedKeepsItsProofThroughAFailedBootstrap`, marked as known to fail.
