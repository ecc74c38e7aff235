# N18: A leader that is short of processor time passes for healthy

**Open. Found** on [a fleet](../where-the-time-goes.md), and shown on nine processes by an independent test of the system's limits.

**How it shows.** The leader of all six shards was stopped for a growing share of every 50 ms. In two runs of four, its neighbours' clients got `OVERLOADED` for a third of their requests, while `status` said `Healthy`.
Killing it brought them all back.

**Cause.** A node is well if one round trip in 400 ms takes under 60 ms. Probably the throttles keep that so, since they refuse writes until the queue is short.

**Why it is open.** No fix was tried. It could count as a complaint that a leader's shards are throttled while its lane is full and its followers' are not.

**Test.** None.
