# Knowing when a strong-only prefix is in force

**Problem.** Refusing a weaker write is one comparison. Saying when no such write can take effect again is the hard part,
since one that was accepted earlier may be waiting for its token, forwarded, lost and due to be sent again, answered
`UNKNOWN` and still on its way to the leader, or committed and not yet in another region. All of this is reasoned; the
simulator's scripts in `fence_test.go` arrange three of those cases.

| option | why not |
| --- | --- |
| put the prefixes in every log | the surest, but a new kind of replicated state, in snapshots, repair and restore |
| check only in the server, then wait out the longest timeout | a frame can be later than any timeout, and a cut lasts as long as it likes |
| write a probe key in each shard, and read it everywhere | needs the right to write, leaves keys, and misses a forwarded request that takes another path |
| **configuration, checked twice, and a fence** | chosen |

**Choice.** The server refuses the write before it reaches the core. The core knows no prefixes, but asks a callback
again just before it submits a weaker write to a log, which stops those that were already inside or were forwarded. Then
only submissions remain. `TIDEMARK FENCE` waits for a node's earlier ones to end, and sees one more entry applied behind
them. Once every node has done that with the same prefixes, the latest write that any replica holds bounds them all, and
`tidemark strong-only` waits until every replica shows that much.

**Assumption.** Frames from one node to another of its region are lost or arrive in order. TCP and the rule that a new
connection ends the old give that. Nothing else in the protocol depends on it.

**Bare writes are refused, not run strong.** The prefix exists to catch a stray write, and a refusal shows the stray.
Running it would also turn a local write into one that fails in a cut, without its author having asked.
