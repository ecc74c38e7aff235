# L18g: A repeat overtook a strong write that was still in a stream (partly open)

**How it showed.** An attack on [L18d](L18d-strong-write-without-id.md), in the simulator. One machine of `ap` had a strong increment's entry, and its publication waited there behind a backlog.
That machine and both other regions lost their disks. A repeat in `us` then counted, and so did the first attempt when it came. It was the same where no member had any of the strong log left.

**Cause.** A strong write with an id waited only for regions that had recovered, and `ap` had no need to. A log that restarted with nothing did not wait at all.

**Fix.** After either kind of bootstrap, such a write also waits until each region that is in touch has sent its stream up to the time of the bootstrap.

**Tests.** `TestARepeatDoesNotOvertakeAStrongWriteInTheStreamOfARegionThatDidNotRecover` and `TestARepeatDoesNotOvertakeAStrongWriteOfALogThatWasLostWhole`, with the mutants `strong-orphan-lag` and `strong-orphan-whole`.
`TestAPowerCutEverywhereStopsNoCheckoutWithAnID` shows that an ordinary power cut leaves no wait behind.

**Cost.** For up to 20 minutes after such a bootstrap, a region that is draining another's backlog from before it refuses strong writes with ids.

**What is open.** A region that is cut off before it has sent the write is not waited for: `TestARepeatDoesNotOvertakeAStrongWriteThatSurvivesOnlyBeyondACut`, which is expected to fail.
To wait for it too would stop checkouts for 20 minutes after an operator's word in a cut, or a cut just after founding. Telling those from a loss would need the log to record why it was bootstrapped, and that was not tried.
By reasoning only, the time of the bootstrap can still be too early if a region's clocks were far ahead, and no machine that heard them has stayed up. No script was written for that.
