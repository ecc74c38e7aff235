# C13: callers with no password slowed every client

**Found by** the review of 0b1e928.

**How it showed.** A thousand callers that sent empty lines took a user's median read from 0.3 to 817 ms. TLS 1.3 `KeyUpdate` messages did the same.

**Cause.** Neither is a command, so neither counted against a stranger, and both were worked on in the rounds that all clients share.

**Fix.** A stranger's input is counted beneath TLS, and it steps out of the round before anything decrypts or parses it. Its first KiB, which is room for a login, waits for nothing.
The rest waits for one *desk*, so all strangers' excess takes one thread at most. After 2 MiB, or with 1,024 already waiting, it is disconnected.
A bound of 16 KiB alone was tried first: a thousand strangers still put 16 MiB into the rounds, and a command that was too large no longer got its error.

**Tests.** `TestStrangersExcessWaitsItsTurnAndHoldsUpNobodyElse` and `TestAStrangerCannotSendEmptyLinesWithoutEnd`.

**Cost.** During a flood, a client that sends over a KiB in the same TLS record as its `AUTH` waits with the strangers. Handshakes, and each caller's first KiB, still take CPU beside the rounds.
