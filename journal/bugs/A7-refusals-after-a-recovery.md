# A7: a recovery left healthy regions refusing

**Found by** the review of 0b1e928.

**How it showed.** After `us` recovered, `eu` refused its own clients until `ap` came back. A region that was cut off just after a recovery refused
tokens until the heal. And the writes of a region that had been trusted did not leave it while the strong log waited.

**Cause.** A [gap](../resweep.md) refused every key until a whole sweep had ended. That needed a new entry in the strong log in each term, and a past that could name writes which never left a third region.
A region that had asked its question left a gap in the others even if an operator's word then ended its wait.

**Fix.**

- An agreed state that has the lost history's fence has every strong write that the gap can hide. So a request is served if its own key lacks none of them. The strong log need not be in reach.
- If the key does lack one, it is published for that request, and remembered. Otherwise a key that sells fast would never be level.
- A region resumes only once its leader has caught up with the strong log, and so can publish.
- Each replica checkpoints the fence, so that it still has it after a restart in a cut.
- The sweep starts from the fence that it has if it is cut off, and publishes the whole agreed table if the past that it waits for has not come in 5 s.
- Reports say in which epoch a region last resumed from a possible loss. If it has gone on without doing so, and the strong log has not taken the fence in a second, its gap is excused. It is still swept later.

**Tests.** Those in `after_recovery_test.go` but for the two on copies, and `TestAGapIsExcusedOnlyForTheQuestionThatAnOperatorsWordEnded`.

**Cost.** Two commands in the regional log, three fields in its header and one in reports. While a gap is open a request also looks at the agreed state, which may wait for the disk.
A false word now lets the other regions, too, miss a destroyed strong write until the strong log works.

**What still waited** became [A7a](A7a-unswept-key.md). If a cut comes before the sweep has ended, a key is refused whose agreed state depends on writes beyond the cut. That state cannot be shown, and may cover a write that the token names.
After a restart in that cut a replica cannot tell that its agreed state was committed, so it publishes nothing, and any key that lacks a strong write is refused.

**Run again with the fix,** on real processes: `cut-after-recovery` and `trust-while-strong-waits` passed 3 of 3 each. `blocked-neighbour` passed 4 of 4 with
[`--risk-strong-writes`](L13-word-in-strong-logs.md). Without that flag its strong requests are refused, in 2 of 2, and nothing else is.
