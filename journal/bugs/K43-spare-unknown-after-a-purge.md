# K43: After a purge, strong writes with ids get a spare `UNKNOWN` (open)

**Found by** reasoning, in [L34](L34-lost-write-out-of-order.md), and since shown in the simulator.

**How it shows.** A struck region's strong `HSET` is given up, and its causal `HDEL` of that field comes back. For 20 minutes, strong writes with ids to that key do nothing and get `UNKNOWN`.

**Cause.** The tombstone bears the name of the lost write. The strong log takes that for a write which has survived without its id, as in [K76](K76-repeat-undid-a-deletion.md), and marks the key.

**Why it is not mended.** Only the first of these was built.

| option | verdict |
| --- | --- |
| Have the purge cut each tombstone down to what the copied table holds | That table may lack a strong write which the log has kept. The sweep would then bring it back, after its removal: a wrong answer in place of a refusal |
| Give the tombstone the remover's name | It works for a value. A reset must name the total that it resets, so counts, which are most strong keys, stay marked |
| Mark no key for a tombstone | That is K76 again |
| Rewrite against the agreed state | Right, but a log's command cannot read the other log. Each key's agreed cells would have to pass through the regional one |

**The attempt.** The rewrite cut each strong name in a tombstone or a reset down to the staged table's. The test below then passed.
Two scripts tried for the wrong answer: the log kept `HSET cart hat 1` and lost `HSET cart hat 2`, a causal `HDEL` followed, and both other regions went back to before their sweeps in the middle of the purge.
Neither showed it, since the staged table had the kept write by the time of the rewrite. But nothing makes the copy wait for a sweep, or for a lost write that survives in the third region's stream.
So the change is safe only by timing, and was left out. A checkpoint would have to prove that its table has been swept since the founding, and shows every account.

**Test.** `TestAPurgeLeavesNoKeyInDoubtForAWriteThatWasRemoved`, which is expected to fail.
