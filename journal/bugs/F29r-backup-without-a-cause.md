# F29r: A backup after `release` could restore a write without its cause

What stays of this is [an assumption](../assumptions.md), and its test is marked with `known.Limit`.

**Found by** the work on [F29](F29-no-backup-after-release.md), and since shown on real processes.

**How it shows.** A write is acknowledged in a cut, and two of its shard's machines die before it leaves the region. After a `release`, a second write that depends on it shows everywhere.
A backup with `--without` has only the second. One line of the tool's progress said so, the manifest did not, and `restore` succeeded.

**Why no backup can be right.** The second write may be strong, and the first is on no machine that can be read. A backup must then lack a strong write, or a cause.
The running cluster escapes that by refusing the shard's keys, which a restored one would have to do for good. Nor can anyone tell whether there is such a write, since the two stopped machines are a quorum.

| option | verdict |
| --- | --- |
| Refuse the backup. | That was F29. The cluster goes without backups just when it has lost machines. |
| Cut the backup off where the shard's stream ends. | Consistent, but it loses every strong write that has since depended on that region, to guard against a weaker write that may not exist. |
| Read the shard's third machine. | It need not have the write, and cannot tell which of its last entries were committed. |
| **Take it, and restore it only on the operator's word** | Built. To restore it gives up what a `strike` of those machines would, and that too takes `--accept-loss`. |

**Fix.** The manifest lists the shards that fall short of the cut, and `backup` ends with a warning. `restore` and `restore --check` refuse such a backup without `--accept-loss`.
It has format 3, so that no earlier release restores it unasked. Every other backup keeps its format.

**What stays.** That backup is still not causally consistent.

**Tests.** `TestARegionWithReleasedShardsCanBeLeftOut` for the refusal. `TestABackupAfterAReleaseHasTheCauseOfEachWrite` is marked as known to fail.

**Cost.** A flag at the restore, even if the stopped machines had nothing of their own.
