# K87: A flapping node refused requests after its isolation had ended

**Found by** the standing check's `flap`, at seed 17701, once it [forgave no owed request](K68-checks-forgave-what-was-owed.md).

**How it showed.** 17 requests were refused in one run, and 32 in a second. Those in the reports were at the flapping node, just as its isolation ended, and in the second run got `NOQUORUM` within 20 ms.

**Cause.** Once a request has timed out for want of a leader, a node refuses that shard's next ones at once (`node/breaker.go`). An isolated node knows no leader, and so took every shard for stopped.
After the heal it refused until it heard one, though a wait of one heartbeat would have served the request.

**Fix.** A breaker neither opens nor refuses while the node seems cut off from its region, or for 750 ms afterwards. That is the rule by which clients are steered away, with four missed pings in place of 3 s.

| option | verdict |
| --- | --- |
| Have the check excuse the moments after a heal | Not needed. It does date a heal from just before the command that makes it, but a request that waits is served all the same |
| Close the breakers when a neighbour is heard | Reasoned. It leaves the requests between the heal and the first frame |
| Never refuse at once while isolated | Reasoned. A node that has been isolated for 3 s turns its refusals into `MOVED`, and each client would wait out a timeout for that |

So a node that has told clients to leave, and fails `/readyz`, still refuses at once until it hears its region again.

**Test.** `TestANodeRefusesNothingOnceItsIsolationHasEnded`. `flap` passed at seed 17701 with the fix, and the check is unchanged.

**Cost.** In the first 3 s of an isolation, each request that needs a leader waits out its timeout.

**A lead.** An independent test of the fix saw strong requests refused for up to 56 ms after an isolation of 1.2 s or more.
