# C14a: an honest session was refused after a key was retired

**Found by** a developer who was making or attacking a related fix.

**How it showed.** By reading, and then in a test. No release had it: it came of [C14](C14-forged-token-signed-again.md)'s fix.

**Cause.** A connection that idled through `token-key rotate` and `retire` still had the old key as its origin. `SESSION` then merged in a token of the new key.
If that was over a second ahead of the node, as from a region with fast clocks, the retired key was blamed for it. Commands got `BADTOKEN`, and so did the token that `SESSION` gave back.

**Fix.** The session is brought up to date with the keys before a token is merged into it.

**Test.** `TestASessionThatIdledThroughARetirementTakesAnHonestToken`, which failed without the fix.

**Cost.** None.
