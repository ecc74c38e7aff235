# F20, K53: stock libraries failed in silence, lost their level, or counted twice

**Found by** an independent test of the clients, on real processes. The resending was already known.

**How it showed.** Keyv's `delete` of several keys deleted nothing and threw nothing. node-redis's cluster client, given a strong login in its URL, read a stale stock in a cut.
connect-redis could not `clear()` 1,001 sessions (F34).

**Causes.** Keyv uses `MULTI` for several keys, and by default turns every error into `false`. A cluster client uses a URL's login only for that address.
The manual said to turn resending off, but gave the setting only for plain ioredis. When a connection broke before the reply to one `INCR`, go-redis, redis-py 7.4 and their
cluster clients sent it twice, as did ioredis's cluster client.

**Fix.** A node cannot tell a resent command from a new one, or know that a connection was meant to log in. A `MULTI` that was not atomic would be a wrong answer.
So the manual gives the code that opens each library, and the tests run that code from the manual's own text. With it, nothing is resent, every connection has the level, and Keyv throws.
A second test of the clients found that Keyv's `clear()` did nothing on a strong login, where `SCAN` is refused. It hides every error, whatever the settings, so the manual's code replaces it.
Running that `SCAN` as causal would give a weaker level than was asked.

**What stays.** A library's defaults are still unsafe.
connect-redis puts all its keys in one command, so any limit would be met. It gets a clear refusal, which changes nothing, and the manual gives the way round.

**Tests.** `TestEachRecipeKeepsItsLevelAndSendsAWriteOnce`, and `TestAHealthyCluster`, which now tries every method of Keyv, connect-redis, scs and go-redis/cache that reaches the store.

**Cost.** Without resending, an application sees an error for each command that a broken connection carried.
