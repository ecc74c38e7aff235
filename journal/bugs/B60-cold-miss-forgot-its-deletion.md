# B60: A cold read of a deleted key gave a token without the deletion

**Found by** an independent test of [cold reads](../cold-reads.md), on real processes, before they were released.

**How it showed.** A node restarted, and served while it warmed a table that fitted in memory. Later, a causal read of a deleted key there answered nil with an empty token. With that token, a replica that lacked the deletion returned the old value, in 30 reads of 30.

**Cause.** A table posts, for readers outside its lane, the vector that stands in for its dropped keys. It stopped posting once it was warm, but left its last posting in place. Readers went on giving that old vector to missing keys.

**Fix.** A table that has nothing left on disk alone takes its posting away, so a read of a missing key goes to its lane.

**Test.** `TestATableThatHasBeenWarmedAnswersNoLoadFromWhatItPostedWhileCold`.
