# S104: The debt of scripts starves other clients' small ones (open)

**Found by** an independent test of the fix of S103, on real processes. It came with that fix, which stays because the old bug stalled every region.

**How it shows.** Six connections each loop on a script that writes 2 MB. Of other clients' renewals of a lock in that shard, 8 of 158 and 11 of 143 were refused. Before the fix none was, and none is with three such connections.

**Cause.** A log in debt puts off every script that may write, whoever ran the debt up, and those keep no place in line.

**What would mend it.** A script could pass if its last run added no debt. That was not tried, and no test shows the bug yet.
