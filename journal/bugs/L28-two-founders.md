# L28: Two runs of `init` with different lists founded two clusters

**Found by** a review, and then shown with the nodes' own code for founding, over TCP.

**How it showed.** One `init` had seen that every node was empty. Before its next request arrived, a second ran with the same machines in another order, or with some others.
Two nodes each made an identity, and the rest were free to take either. A slow request of an `init` that was interrupted could do the same to its rerun.
Writes to the smaller part would have gone when that was emptied to join the larger. That was not tried.
A tester of the fix then ran three at once on real processes: they made two or three clusters in 8 tries of 12 without it, and one in all 12 with it.

**Cause.** Founding is one durable write only if everybody asks the same node, and `init` asked the first in its own file.

**Fix.** It asks the first by name. And when it looks that a node is empty, that node must agree on the choice, by its own configuration.
So two runs that have any node in common ask the same one, which founds once. If the nodes all have one file, so do any two runs.

**Test.** `TestFoundersWithDifferentListsMakeOneCluster`, with the mutant `one-founder`.

**Cost.** `init` is refused if its file and a node's differ in which name comes first. Its question has a new field, which an earlier release ignores and does not send, so found a cluster with the `init` of its own release.
