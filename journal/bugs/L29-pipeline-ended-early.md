# L29: The end of a TLS record passed for the end of a pipeline

**Found by** a review of [L22](L22-behind-a-refused-setting.md)'s fix, and then shown against the server. A tester of the clients found it too, on real processes.

**How it showed.** A mistyped `CONSISTENCY` and a `DECR` came in one packet, each in a TLS record of its own. The first was refused, and the second ran as a causal write.
Without TLS the same happened if a command ended just where the parser's buffer did.

**Cause.** A pipeline was taken to end when the parser had nothing in hand. TLS hands over one record at a time, and the socket may hold more than one read takes.

**The first fix.** It ends only if the next input also had to come from a socket that had been found empty. That ends no pipeline sooner than before.
One whose rest has yet to arrive still cannot be told from one that has ended, as the documents then said.
Off Linux every read of the socket counts as one that found it empty, so there only the records that TLS has in hand are covered.

**What that left.** Go's TLS sends a new connection's first kilobytes as small records, each in a write of its own, so a node can run one before the next has come.
The tester's program sends 8 KB from go-redis in one call, behind a refused `SESSION`. Commands ran in 10 of its 400 pipelines before the fix, and in 16 of 2,000 after it. That the rest came late in those is inferred.
Only a refusal that lasts until the next setting would end that, and it would refuse every client that reads the error and goes on, as the protocol lets it.

**The second fix** is that lasting refusal. A refused `CONSISTENCY`, `SESSION`, login or `SELECT` refuses data commands until one of its kind is accepted, or `RESET`.
No timing is looked at, so the reactor's count of lulls is gone: 40 lines were added and 56 removed.

| option | verdict |
| --- | --- |
| Close the connection | A client that resends its unanswered commands would run them without the setting |
| A refusal that lasts (built) | Redis goes on with the old setting, so this breaks a program that reads the error and carries on. It was running at a level or as a user that it had not asked for |

A good `SESSION` ends the refusal of an earlier one even in one packet, so that a pooled connection heals. To require several tokens, join them with commas.

**Test.** `TestAPipelineThatArrivesInPartsRunsNothingBehindARefusedSetting`, with the mutant `refused-setting`.
