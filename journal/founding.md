# Founding a cluster, and knowing whose data a folder holds

**Problem.** An empty node cannot tell a new cluster from an old one whose disk it lost. If empty nodes founded
clusters, a region restored from nothing during a cut would found a second one. All of this is reasoned.

**Choice.** Only `tidemark init` founds, and only when every node answers and is empty. It has [the first
node by name](bugs/L28-two-founders.md) alone make the identity, and the others fetch it as any empty node does. Sending it to all would let two
founders each win some nodes; this way founding is one durable write.

**A foreign folder.** The identity file names its cluster and its node, and has a checksum. The configuration
has no cluster id, so that it need not change after `init`. A starting node therefore asks up to eight peers,
for at most a second, and stops if more of them share another identity than share its own. Stopping for any
one disagreement would let a single wrong folder keep healthy nodes down. When too few answer to tell, the node
starts, and the peer handshake keeps the two clusters apart.

**Limit.** The identity includes the [keys that sign tokens](token-keys.md). With [certificates](security.md) only
members are given those, and the operator learns only the id. Without, anyone who reaches the peer port can ask for them.
