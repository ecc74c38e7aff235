# F51: `compare` took another cluster's folder

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** A backup of four shards was restored into two, and an old node's folder compared. Of 100 missing keys 52 were listed, 25 that the cluster had were `certain` to be missing, and the tool exited with 0.

**Cause.** It looked each key up in the shard in which the copy had it, and never asked whose the copy was.

**Fix.** It refuses a folder whose identity, or that of the data folder round it, is another cluster's. It also fails at any key that is in the wrong shard.

To look each key up in the right shard was rejected. A restore gives every write a new stamp, and `compare` goes by stamps, so it would list a restored count as `certain`.

**What it cannot tell.** A `struck-N` that has been moved out of its data folder names no cluster. Given to another with as many shards, it is not refused. The manual says whose it must be.

**Test.** `TestCompareRefusesAnotherClustersFolder`. The first case passes.
