# L11a: A struck machine that still ran gave stale answers to tokens

**How it showed.** Two machines ran in a cut with clocks an hour fast. One lost its disk, and the other was cut off from every node and struck. A client wrote to the new group, and read the old value at the struck machine with its token.

**Cause.** The struck copy had closed the region's time an hour ahead. Nothing that was left had heard of that, so the new group stamped its writes within it.

**Fix, in part.** A machine that is [cast away](L11-struck-pair.md) answers no token that names a write of its region.
A strike that gives up a copy takes effect only once that machine has been silent for a second longer than that takes, or with `--powered-off`.

**What is left.** A machine that is cut off together with one of another region, or with most of its own, is not cast away. The wait also rests on the pace of two clocks. An exact cure needs tokens that name each
shard's founding, which they have no room for. A wider fence is still to be tried: no member that has been five seconds without a leader answers such a token.

**Test.** `TestAStruckMachineThatStillRunsAnswersNoLaterToken`.

**Cost.** Machines that hear neither another region nor most of their own refuse those causal reads, as they already refused writes. Eventual reads work. A strike takes up to six seconds.
