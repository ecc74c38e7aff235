# V13: A node that held no shard ignored `PARTIAL`

**Found by** an independent review, on real processes.

**How it showed.** In a cut, such a node let each request wait out its timeout and get `BEHIND`, while its neighbours served it.

**Cause.** It talks to no other region, so it never found one silent.

**Fix.** During an outage, the nodes that hold shards tell it what they know, ten times a second.

**What failed.** The first form sent "no bound" inside a vector, which the reader of vectors refuses, so every such message was dropped.

**Cost.** It is a new message, so the fix waits for version 6.

**Test.** `TestEveryNodeServesAStrandedUserUntilHerWritesCanCome`.
