# D4: Files that were put back into a local disk's folder were believed

**Found by** an independent test of recovery.

**How it showed.** A region's files were restored into the folders that were there, as `rsync -a --delete` does. It answered a write's token with the older value, and `status` said `Healthy`.

**Cause.** The disk's identity was the inode and birth time of the log's folder, which such a restore keeps.

**Fix.** The identity is in a file named `seal`, beside that file's own inode and birth time (`hostid/seal.go`). The node replaces the file at each start and every 5 s.
So a copy's seal never fits, whether the restore makes a new file or writes over the present one. A missing or broken seal gives a new identity, and the disk is then unproven.

**What was not chosen.** A file's time of change would need no renewal. But a change of owner or mode moves it too, and containers' volumes often get one at each start.

**Cost.** One small synced write every 5 s. The first start of this release gives the disk a new identity, so it counts as undeclared if the machine has also rebooted.
A copy from a node's last 5 s is noticed only if the restore makes the seal anew. A restore that leaves the seal out is not noticed, nor is a snapshot of the volume.

**Test.** `TestOnlyTheFilesThatWereLeftThereKeepTheirSeal`.
