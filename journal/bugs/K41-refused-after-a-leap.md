# K41: Clients that stayed are refused while a leap is revealed

**Found by** the standing check, which failed on availability in `bad-day` (seed 480042), `backlog` (8872) and `damaged` (35594). Those records were not kept.

**How it showed.** The seeds ran again on four cores, which a calm cluster under the check already fills to nine tenths.

| scenario | with a compiler on the same cores | without |
| --- | --- | --- |
| `bad-day` | the flash sale failed for 11 s after the heal, and every region's log writes were slow | passed, [with no miss forgiven](K68-checks-forgave-what-was-owed.md) |
| `damaged` | | passed, with no miss |
| `backlog` | 18 strong writes of the majority failed in the second after a heal | with the trial below, three causal writes failed in the region that had copied; seed 78711 passed without it |

So the first failures of `bad-day` and `damaged` are not explained. They may have been starvation too, or bugs that have been mended since. The three causal writes are a bug.

**Cause.** After [a copy](A8a-replay-merge-and-leap.md), a region's frontier leaps once every shard has *received* the copy's past. The copied shard then gives out tokens from there at once.
Another shard may have all of its backlog still to *reveal*, and a write with such a token waits for that. In `backlog` it took a second. With two million cells it outlasts a timeout of one second by itself.

**Tried.** A copy was the one kind of catching up that never gave way to clients, so we had it rest after each command, for up to three times as long as that took.
That is the run with the three failures. A slower copy leaves more to reveal, so it was not kept.

| option | verdict |
| --- | --- |
| Reveal before the leap | That gives out tokens which neither of the copied shard's tables can answer. |
| Have a write reveal only its own key's hidden writes | It needs an index of the whole backlog, and changes what a log's entry does. |
| Send each long backlog as a [span](../spans.md) that ends at the leap | Built. A span shows at once, and only what leaders choose to send has changed. |

**Fix.** Spans had been of no use beside a copy. A backlog of few, wide writes raised no target. A longer one raised it at the heal, short of the copy's past, where the frontier
could not stop, and batches then overtook the spans. Now a region that copies a table raises the target to that copy's past (`aimPastCopies`). A sender whose spans have arrived rests
its batches for as long as the region gets nearer to its leap (`restsForCopy`). If it gets no nearer for five seconds they go on, so batches alone still end every leap.

**Cost.** Each origin merges its long backlogs once more for a copy, and the region folds them. A shard that must copy a table later waits for its own fold.

**What is left.** Where no span can go, the backlog is still revealed after the leap: see [K41r](K41r-copied-shards-reveal-late.md).

**Tests.** `TestAClientThatStaysIsServedWhileALeapIsRevealed` (build tag `outages`) now passes. Revealing takes no time in the simulator, so `TestALongBacklogBesideACopyShowsAtOnce`
counts what is hidden: all 300 writes without the fix. `TestTheLeapAfterACopyOutlastsFaultsWhileItsSpansWait` restarts and cuts regions while the batches rest.
