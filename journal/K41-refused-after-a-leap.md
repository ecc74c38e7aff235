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

**Not built.** Revealing before the leap gives out tokens that neither of the copied shard's tables can answer. Two ways are left, and both change what a log's entry does.
A write could reveal only its own key's hidden writes, as a read needs only those. Or each backlog could come as a span that ends at the leap, which shows at once.

**Test.** `TestAClientThatStaysIsServedWhileALeapIsRevealed` (build tag `outages`) is expected to fail. The simulator cannot show it, since revealing takes no time there.
