# L18g: A repeat overtook a strong write that was still in a stream

**How it showed.** One machine of `ap` had a strong increment's entry, and its publication waited there behind a backlog.
That machine and both other regions lost their disks. A repeat in `us` then counted, and so did the first attempt when it came. It was the same where no member had any of the strong log left.

**Found by** an attack on [L18d](L18d-strong-write-without-id.md), in the simulator. The case of the clocks was found by reading, and scripted later.

**Cause.** A strong write with an id waited only for regions that had recovered, and `ap` had no need to. A log that restarted with nothing did not wait at all.

A first fix also waited until each region in touch had sent its stream up to the time of the bootstrap. That left two ways to count twice.
A region that was cut off was not waited for. And the time was too early if the clocks had been fast for the write, and no machine that had heard them stayed up.

**Fix.** The regions say for themselves where their streams stood (`replica/orphans.go`).

- The strong log records a bootstrap that was a *founding*: one in doubt, with no operator's word for the disks. With a true word nothing was lost, so nothing waits, also in a cut.
- After a founding, the leader of each region that serves commits an entry, and then gives the strong log an **account**: its stream's epoch, and its last write.
- A strong write with an id waits until its region has all three streams as far as their accounts, in those very epochs, and hides no lost write to its key.
  Times are compared only within one epoch of one stream, and foundings only for equality.
- A region that loses the epoch which it named gives another account.

A first start and a power cut everywhere cannot be told from a loss, so they are treated as one. Their accounts come within a second, and a later cut finds no wait.

**Tests.** `TestARepeatDoesNotOvertakeAStrongWriteThatSurvivesOnlyBeyondACut` counted twice with the first fix.
`TestARepeatDoesNotOvertakeAStrongWriteThatWasStampedByFastClocks` does with the mutant `strong-orphan-clock`, which puts the time of the bootstrap back. An earlier form of that script counted twice
with the first fix itself. The present form does not, as its schedule differs there.
`TestARepeatDoesNotOvertakeAStrongWriteInTheStreamOfARegionThatDidNotRecover` and `TestARepeatDoesNotOvertakeAStrongWriteOfALogThatWasLostWhole` are the first cases. The mutants start with `strong-orphan-`.
`TestAPowerCutEverywhereStopsNoCheckoutWithAnID` shows that an ordinary power cut leaves no wait behind, and `TestTheWaitForARegionsAccountEndsWithTheWindow` that any wait ends.

**Cost.** After a founding, nodes are ready one commit of each log later. If a region is cut off or does not serve in that moment, or its machines were struck, the others refuse strong writes with ids
until it is back, or for 20 minutes. ([A28](A28-struck-region-and-ids.md) has since ended the wait for a region that is struck.) They are not ready meanwhile, and `status` names the region. A region that is draining another's backlog from before the founding refuses them too.
A false word with `--risk-strong-writes` now leaves no wait at all, where it left one for the regions in touch; keys are still marked.
The strong log has a new command, and its header and its writes with ids have changed, so [the formats were raised](C16-formats-not-raised.md).
