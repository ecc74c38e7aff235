# X200: A watched transaction had two stamps, and starved beside a busy key

**Found by** an independent test of the fix of [N5](N5-watch-overtaken.md), which brought both. Neither took a fault.

**How it showed.**

- A transaction watched `a`, and set `a` and `b`. While it travelled, a client of its region set `a` and then `b` at the causal level. The first `SET` beat the transaction and the second lost to it, in 30 tries of 30.
- A transaction watched a quiet key, and decremented one that took 5,000 causal writes a second. It made 79 commits in 12 s where there had been 221, and got `OVERLOADED` and `UNKNOWN`.

**Cause.** Only the watched keys were stamped as of the offer, so one transaction had stamps 40 ms apart. And it was offered again if its past was later than its closed time, as any write to the busy key made it.

**Fix** (version 6). All of a transaction's writes take one run of stamps. The run begins at the offer, or else just after the transaction's past and the last change to any key that it does not watch.
A busy key in its own region costs it nothing, since the offer has all of that region's writes up to the last that it brings. The same load now makes 170 commits, of which none takes a second.

| option | what became of it |
| --- | --- |
| Backdate each key that has not passed the offer. | Not built. A transaction would still have two stamps whenever one of its keys had. |
| Offer it again if any key has passed. | Not built. A far region would never commit beside a key that takes strong writes. |
| Undo the fix of N5. | Not needed. This rule never stamps a transaction later than that would. |

**Cost.** N5 is open again where the run has to begin late. A key's strong stamps must rise, so no one stamp is both after another request's write to one key and before an earlier weaker write to the other.
A record does not keep the stamp of its last write, so the log goes through each unwatched key of up to 1,024 elements, and takes a larger one to have just changed. To keep that stamp in the record would mend the large keys' case.

**Tests.** `TestNoWeakerWriteFallsBetweenAWatchedTransactionsWrites`, `TestAWatchedTransactionIsSentOnceBesideAKeyThatTakesWeakerWrites` and `TestWatchedTransactionsShareAKeyThatTakesStrongWrites`.
