# C10a: one user's flood slowed other users

**Found by** a developer who was making or attacking a related fix.

**How it showed.** On a real secure cluster, on a busy machine. While three connections asked for 1,500 cold values of 1 MB again and again, another user's reads of its own
large keys waited for up to a second, and some got `OVERLOADED`. With 200 connections that sent empty lines, another user's median cached read took 85 ms.

**Cause.** A node shared its rounds by connection, its rations by the size of a request, and its fetches by arrival. A key that is not cached has no known size, so it waited with the largest.

**Fix.** A request names its user, also when it is forwarded, and all of these are shared by user.

- Each user has an account in each ration. Those who owe are repaid equally, and one who owes nothing starts at once. All together may owe little more than one.
- Each user has a queue of fetches, and cannot take all the room. One whose keys turn out large has few at the disk at once.
- If the node has several users, a connection that has worked for half a millisecond sits out rounds, so that about eight of one user's have a turn in each.
  That is counted beneath TLS, which can work on any amount of input without yielding a byte.

| another user's reads: median, worst (one run each, with a load of 65 to 85 on 32 cores) | before | after |
| --- | --- | --- |
| of its own cold keys, 2 ms when quiet, beside the cold flood | 468 ms, 1,012 ms, and an error | 14 ms, 323 ms |
| of a cached key, 0.7 ms when quiet, beside the empty lines | 124 ms, 252 ms | 8 ms, 32 ms |

**Tests.** `TestAFloodOfColdLargeKeysRefusesNoSmallOne`, which now names its two users, `TestOneUsersFloodHoldsUpNoLikeRequestOfAnother`, `TestOneUsersFetchesHoldUpNoOthers` and
`TestOneUsersBusyConnectionsDoNotLengthenEveryRound` each failed without their part. `TestManyUsersGetNoMoreOfARationThanOne` checks the total.
`TestInputThatNeverBecomesACommandSitsOutRoundsToo` failed while the work was counted above TLS.

**Cost.** A forwarded request carries its user's name. With several users, twice as many calls may wait for a ration and twice as much may be fetched at once.
One user has about eight fetches of 1 MB under way, and not 64. Users still share one cache and one core, and a cluster without passwords has only one user.
That one user's small keys still waited behind their own flood is [C10c](C10c-small-keys-behind-large.md).
