# C14: a forged token outlived its key

**Found by** the review of 0b1e928.

**How it showed.** Between `token-key rotate` and `retire`, `MERGETOKENS` exchanged a token that was forged 23 hours ahead for one of the new key. After `retire` it moved a region's timestamps by as much.

**Cause.** A node signed whatever an accepted key had signed. `SESSION` and eventual reads did so too, and a connection's session kept a forged past for as long as it stayed open.

**Fix.** A past carries its *origin*, the oldest key of the tokens that it came from. Once that key no longer signs, the new one takes over only if the node's hybrid clock is within a second of the past, and
drops the old key's word for which regions hold it. Otherwise the reply is signed with the old key, so nobody is refused, and the token is retired with it.
A session whose origin was retired while still in doubt gets `BADTOKEN`. What a thief does with a token *before* `retire` is as it was.

**Tests.** `TestAForgedTokenDoesNotOutliveTheKeyThatForgedIt` on real processes; `TestANewKeyVouchesOnlyForWhatTheNodeKnows`, with the mutant `reissued-token`, and `TestAnOpenSessionKeepsNoForgedTokenAlive`.

**Cost.** The first causal or strong request after a token has changed keys checks the frontier, where the token would have been proof.
An honest token from a region whose clocks are fast, used across a cut, keeps its old key until the heal or until its time comes.
