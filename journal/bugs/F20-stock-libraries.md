# F20, K53: stock libraries failed in silence, lost their level, or counted twice

What stays of this is [an assumption](../assumptions.md), and its test is marked with `known.Limit`.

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

The manual's code also has Keyv send a command for each key where it would use `MULTI`, and connect-redis split its lists. Those methods then work: they were tried with 12,000 keys.
The test has a node refuse everything, and demands that each of Keyv's methods throws.
A further independent test found that the manual's `clear()` threw if a key expired meanwhile, since Keyv's iterator parses the missing value. It now uses the store's.

**What stays.** A library's defaults are still unsafe, and no reply from a node can mend them.

| with its defaults | what a node could do | why not |
| --- | --- | --- |
| Keyv's `has` and `delete` of several keys | Give another error, or hang up. | @keyv/redis 5.1 catches every error of `EXEC`, and returns `false`. It throws only if it cannot connect at all. |
| | Run a `MULTI` that has only `EXISTS` or `UNLINK`, key by key. | The bytes are those of any program that wants both keys gone at once. It would get a torn result with no error, and no log spans two shards. |
| A cluster client's level in its URL, with no users | Give that level to connections from the same host that do not log in. | They are the same, byte for byte, as those of a causal client beside it, which must keep working in a cut. And only the first node saw the login. |
| | Refuse `CLUSTER SLOTS` to a login with a level. | A client with the login in its options asks in the same way, and would stop working. |
| | List another port for each level. | Sound, but every node needs more ports, and clients that work today would fail until those are open. With users, the client already gets `NOAUTH`. |
| connect-redis's `all()` and `clear()` | Take more keys in one command. | It puts all its keys in one, so any limit would be met, and the present one is promised. It gets a clear refusal, which changes nothing. |

**Tests.** `TestEachRecipeKeepsItsLevelAndSendsAWriteOnce`, and `TestAHealthyCluster`, which now tries every method of Keyv, connect-redis, scs and go-redis/cache that reaches the store.

**Cost.** Without resending, an application sees an error for each command that a broken connection carried.

## A second look

**The lost level is now refused.** A user's cluster client read stale stock in a cut, and a wrong answer counts for more than a client that must be configured anew.
So the second option above was taken: `CLUSTER SLOTS` gets `LEVEL` where the level could be lost.

| how a cluster client could lose its level | now |
| --- | --- |
| No users, and `default+strong` in the URL. The other connections send no login | Refused |
| Users, `default+strong` in the URL, and only a password in the options, which is the natural answer to `NOAUTH` | Refused. The first proposal covered only clusters with no users, and missed this |
| The user `default` is eventual, and the URL has `default+causal` | Refused, by the same rule |
| A named user in the URL only | The other connections get `NOAUTH`, as before |
| `ann+strong` in the URL, and `ann` in the options | Each connection has the level that the program gave it. To refuse this would refuse every strong cluster client |
| A login with an empty password, which some libraries do not send | No node ever sees the level. The manual says to give a password |
| `CONSISTENCY` on one connection | It can only weaken, so losing it is safe |

All four tested libraries ask for routes with `CLUSTER SLOTS`. `CLUSTER SHARDS` is still answered, because Tidemark's own clients use it, and they name a level in every request.
The cost falls on a client that had `default+strong` in its options, and so was right. It now fails at once, with an error that says what to do.

**connect-redis.** The limit of 1,000 keys only bounded the requests that one command put into the core at once. A command now sends them in batches of that size,
so its only limit is that of any command: 65,536 words. Beyond that the library still gets a clear refusal, which changes nothing.

The tests are `TestAClusterClientGetsNoRoutesWithALevelThatItCouldLose`, `TestAClusterClientDoesNotLoseItsLevelInSilence` and `TestACommandMayNameAsManyKeysAsItHasWords`.
