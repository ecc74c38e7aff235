# R3: A struck machine that woke from a suspension answered a later token

**Found by** a reading of the promises, and shown by an independent test of recovery, on real processes.

**How it showed.** A machine was suspended with both its clocks, and struck. The others had rebooted with slow clocks, so their next write was stamped within the time that it had closed.
On waking it answered that write's token with the older value.

**Cause.** Its right to answer tokens was a lease of 5 s, which only its own clocks measured. So a causal read did depend on a clock.

**Fix.** From version 6, a token carries an era: the minute of the last recovery for which an operator accepted a loss. A replica that is shown a later era than it knows first makes a quorum read, once.
The era is in the top byte of each of the token's three times, so the token is no longer, and is unchanged in a cluster that has had no strike.

| option | verdict |
| --- | --- |
| A quorum read for every token | It slows every causal read |
| Refuse an era that the replica does not know | Eras are of all shards, so a sound replica would refuse them too |
| Count recoveries, and not minutes | The highest count may be another shard's, and then hides this one |

**Cost.** One round trip for each replica after a strike or a restart. Two strikes within about a minute share an era. A token from a replica that has not yet been shown the era lacks it, so only the lease guards that.

**Tests.** `TestAStruckMachineThatWasSuspendedWithItsClocksAnswersNoLaterToken`, with the mutant `era`, and `TestAnEraSurvivesInATokenOfTheUsualLength`.

**What stays.** `TestAStruckMachineThatWasSuspendedJustAfterAnotherStrikeAnswersNoLaterToken` shows two strikes in one era, and is expected to fail.
To make each era later than the last that its shard knows of would mend that script. But the struck machine may have been shown a later one by another shard, so it was not built.
