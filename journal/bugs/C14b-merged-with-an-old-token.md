# C14b: an old honest token took a newer one with its key

**Found by** a developer who was making or attacking a related fix.

**How it showed.** By reading, and then in a test. Between `token-key rotate` and `retire`, a token of the old key was merged with one of the new key
that was over a second ahead of the node, as from a region with fast clocks. After `retire` the result got `BADTOKEN`, though both were honest.

**Cause.** [C14a](C14a-honest-session-refused.md) mended one order of `SESSION`. In the other order, in `MERGETOKENS` and in a list of tokens, the merged past was still vetted as a whole, under the oldest key.

**Fix.** Every merge vets each of its two pasts by itself first.

**Test.** `TestAnOldHonestTokenTakesNoNewerOneWithItsKey`, which failed without the fix in all three ways.

**Cost.** A request that lists an old key's token beside another checks the frontier, one request sooner than it would have.
