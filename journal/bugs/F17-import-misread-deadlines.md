# F17: An import misread deadlines

**Found by** an independent test of import and export against real Redis and Valkey servers.

**How it showed.** Up to 15 of 4,000 login codes that expired during an import stayed for good. So did every such field if the source's user could not run `HPTTL`.
A pause of 7 s had thousands of equal keys named as different, and made keys from an older Redis live that much longer.

**Cause.** `HPTTL`'s answer for a missing field was taken for no deadline, and a forbidden command for one that the server lacks. A `PTTL` was counted from the end of its pipeline, however long that took.
By reading, a source with a slow clock would also have lost its live keys.

**Fix.** A field that has gone is dropped, and a hash whose fields cannot be asked about is named. Each primary is probed for itself. Deadlines have a pipeline of their own, which is sent again in halves if it takes over 2 s.
They are copied as they are only if the source's clock is within 2 s of the middle one of the region's nodes. Otherwise a key keeps the time that it has left, provided that most clocks agree, and at least two. If not, it is named.

**Tests.** `TestNoFieldThatMayExpireIsCopied`, `TestADeadlineIsReadRightlyOrNamed` and `TestTheLongestLifetimeDoesNotOverflow`, on scripted replies and a simulated clock.

**Cost.** One more round trip for each batch. On a server that has `HPTTL`, the source's user needs it.
