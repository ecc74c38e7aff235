# D1: A medium error restarted its node for ever

**Found by** an independent test on ext4 over a loop device with one bad sector.

**How it showed.** The node logged `the disk failed; restarting` with `no data available` each time that a client, the scrub or its own start met the sector. It set nothing aside.

**Cause.** [C15e](C15e-bad-sector.md) took only `EIO` for a bad sector. The kernel's cache turns every failure into that. Version 5 reads its runs past the cache, and so gets the block layer's own error, which is `ENODATA` for a medium error.

**Fix.** `patient.Unreadable` lists the errors that the block layer gives for a failed read, and the two that a file system gives for a record that fails its checks. The probe still tells a dead disk from a bad sector.
Opening a file, asking its size and listing a folder read the disk too, and now follow the same rule.

**What was not chosen.** Taking every error for damage would set a sound table aside when the process runs out of descriptors or memory.

**Cost.** None on a sound disk.

**Test.** `TestEveryErrorOfADeviceIsDamageWhereverTheReadMeetsIt`. No physical disk has been tried.
