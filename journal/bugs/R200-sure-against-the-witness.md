# R200: Two regions became sure of a time that their witness contradicted

**Found by** an independent test of the second fix of [D3a](D3a-one-slow-clock.md), on real processes.

**How it shows.** Two regions lose power while the third is out of reach. Their clocks come back 1.5 s slow, and an operator with a right clock runs `trust-disks`.
All of 24 writes then went at the heal, with deadlines that had passed before they were made. With clocks that were 1.8 s fast, a lock ended that much early.
On local disks, slow clocks lost writes in the same way beside a machine that had not rebooted, with no operator.

**Cause.** Two regions have most of a shard's clocks, so a witness makes them sure of the time, and [only unsure nodes hold writes back](../unwitnessed-outage.md#the-third-form).
An operator's clock counted as agreeing with theirs if it was within 2 s. An uptime could lower the time, and never raise it.

**Fix.** A witness now bounds the time from both sides. It needs no new version.

- While the unheard machines may be serving, the bounds always include the operator's clock. A node does not become sure of a time that is over 50 ms before it.
  It stays unsure, so lifetimes end by the earlier clock, and writes wait for the later.
- The nodes' clocks count as the later one only if they are within 2 s of the operator's. Without that, a word that was slow to arrive would have begun to lose writes on right clocks.
- Another machine's uptime raises the time to the earliest that it allows, which is its figure less the drift since that machine was last sure.

**What failed.** The first rule held while any living machine was unheard. An operator's clock that was 1 s fast then kept a whole cluster unsure for one absent machine, which can write nothing by itself.

**Cost.** In such a cut, each write waits for as long as the clocks differ from the operator's. Between 1.5 s and 2 s that is a refusal, as in [R100](R100-word-brings-back-no-writes.md).

**What stays.** Clocks that are fast by under 0.4 s are believed, since a word can take that long to arrive. With only one machine absent, 2 s are still allowed, so a lifetime can end that much early. An uptime leaves a thousandth of the outage in doubt, and slow clocks can stamp writes that much early.

**Tests.** `sim/time_two_regions_test.go`, with the mutants `stamp-word-not-sure`, `stamp-word-exact`, `stamp-word-late` and `stamp-uptime`.
