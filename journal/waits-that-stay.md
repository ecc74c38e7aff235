# The waits that stay

A shard waits only where its running machines cannot tell a harmless history from one in which serving would lose a write or answer stale.
This page gives the harmful history for each wait, so that nobody removes one as needless. [Troubleshooting](../docs/troubleshooting.md) says what ends them.
The waits for [replaced hosts](bugs/L3a-old-machines-in-a-cut.md) and [removed machines](bugs/L1n-holders-removed.md) have pages of their own.

| it waits when | because that looks just like |
| --- | --- |
| two or more of its machines reboot in a region that cannot hear both others | disks restored from snapshots, whose later writes only another region has |
| one machine is away, and another reboots or is damaged before the first has lost its vote, or in a move | those two having acknowledged a write that the third lacks, and the second having gone back |
| in a move, a bootstrap was begun by the newcomer, or by a machine that is now away or has rebooted, and another is needed while a voter is away | the first having given the newcomer a vote, which it used with the absent voter before its disk was emptied |
| one machine is away, and the other two restart, one of them by a reboot | the first having returned and taken a write, and the rebooted disk having gone back |
| two of its machines are away, or five of a strong log's nine are away or rebooted | those machines going on by themselves behind a cut, or holding the last copy of a write |
| it would go on in a cut without a voter that believes itself to be in every quorum | that voter running, and later vouching for a log that lacks the new writes |
| it must start again in a cut beside a silent machine of its region, and no member has stayed up or most of the region is silent | the shard having moved to the silent machines |
| it must start again with no proof of its disks, while two other machines of its region are silent, or five of the cluster for a strong log | its map being of a history that was given up, and those machines having the shard |
| it must start again with no proof of its disks, while even one other machine is silent or dead, if its log gives that a vote, or if it has been moved and fewer than two of its machines have a log that gives it none | the same, and that machine having the last copy of a write |
| its machines have missed a map that does without one of them, and hear it from only one machine, or from only one other region if it does without most of those in their own | that map having been given up, and those machines having served since |
| its machines are empty, only one machine has the latest map, and one that this has removed still runs with an earlier one. Stop that one | the same |
| its machines hear neither another region nor most of their own | their having been struck |
| its disks are of histories that never heard of each other | either being the later |
| its disks hold writes that were given up, and the only copy of others (A6a) | the same disks with a deletion of the other kind, since a tombstone need not say who made it: to keep it could bring back what was given up, and to drop it could lose a write |
| all three regions have gone back to before a recovery that the strong log remembers, and one's disks hold both what that gave up and the only copy of what it kept | the same: to keep it all could count a write beside its repeat |
| for strong requests, if a region is cut off or does not serve as the strong log starts with no proof of its disks, until `trust-disks --risk-strong-writes` or a strike of that region | that region holding the only copy of a write which the log has lost, and which this one repeats |
| the same, in spite of `trust-disks`, if the machines that it covers have rebooted since that start, or there has been another such start | their disks having been restored before that start, though not before this one |
| the same, while over 65,536 strong writes of one region from before that start are hidden, or a region still answers from the table that it had before a copy | one of the hidden writes being that lost one |
| after a recovery and in a cut, for one key whose latest strong write cannot be shown without its past (A7a) | that write having replaced an earlier one, which the token names and whose publication was destroyed |
