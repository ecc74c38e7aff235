# A rollback that leaves no trace

**Problem.** Two requirements collide. A region that restarts whole while cut off must serve causal requests with no outside
help. A causal read must include its token. If every volume in the region has been rolled back by snapshot, the nodes wake on
disks that are, bit for bit, those of an honest restart at the time of the snapshot. The simulator showed the stale reads
(seeds 2949, 5216 and 6111), and `--unnoticed` still produces them.

All options were reasoned about; those marked were built.

| option | why it is not the whole answer |
| --- | --- |
| Seal the folder with an inode and a change time (built) | Catches any restore by copying files. A snapshot keeps both. |
| Refuse tokens that name a time which no shard's history has (built) | Only a node that holds every shard can tell, and merging with a newer token hides the old entry. |
| Judge by how long the node was away | A long outage looks the same. |
| Make every shard's lease cover a token before it is issued | Leaves the last 200 ms undetected, and makes each write wait for all shards. |
| A position for each shard in the token | Exact, and 240 shards do not fit in 64 characters. |
| Treat every start as a restore (built, as `volume_snapshots`) | Never stale, and a region that restarts in a cut waits for the heal. |

**Choice.** No rule can give both, so the operator picks. The default serves, since a region-wide restart in a cut is required
to work and a region-wide snapshot restore is something that an operator does on purpose. It has also destroyed both
copies of each lost write, which is beyond what durability promises.
