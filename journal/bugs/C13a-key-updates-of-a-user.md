# C13a: a user's TLS key updates held up every client

**Found by** a developer who was making or attacking a related fix.

**How it showed.** On a real secure cluster, one user's 200 connections sent an empty line after each 15 `KeyUpdate` messages. Another user's median read went from 0.3 ms to 1.4 s.

**Cause.** A connection's half millisecond began again at each read, and TLS yields one record for each. So only the limit of 16 KiB ended the turn, after some 600 new keys.

**Fix.** The time runs from when the connection came into the round, and is also looked at after each read. The same flood then gave 0.1 s, about
what as many connections cost with empty lines alone, which is [C10a](C10a-floods-are-not-shared-by-user.md).

**Test.** `TestInputThatIsSlowToDecryptEndsItsTurn`, which failed without the fix.

**Cost.** None that was seen.
