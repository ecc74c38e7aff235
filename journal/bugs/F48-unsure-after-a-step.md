# F48: A region that restarted in a cut forgot a step of the clocks

What stays of this is [an assumption](../assumptions.md), and its test is marked with `known.Limit`.

**Found by** independent tests, on real processes.

**How it showed.** The first two cases take wall clocks that are ahead of the cluster's time, as they are for weeks after slow ones have been set right.

- A cut-off region lost power, and got a true `trust-disks`. At the heal every lifetime lost two hours, and a strong lock was granted twice.
- A cut-off region's processes restarted. It refused every key with under ten minutes left, and gave new ones ten minutes too long.
- One machine rebooted with a fast clock, and the operator gave `trust-disks` from it. That too ended every lifetime.
- A slow clock was set right as its node restarted in a cut, and new keys lived an hour too long.

**Cause.** A node that hears no majority took the raw wall clocks for its upper bound, though it had saved their lead, and might have an uptime. That bound had three uses: to count lifetimes from, to refuse
overdue keys by, and to cap the operator's clock. Too high a figure is safe in the first, costs service in the second, and is a leap in the third.

**Fix** (version 4). Each use now errs on its own safe side.

| use | goes by |
| --- | --- |
| Lifetimes count from | The greatest uptime that is heard, or failing that the raw wall clocks as before |
| Reads are refused by | No later a time than most of the nodes heard recall, which is their wall clocks less what each had gained |
| The operator's clock is capped by | The same. A node that hears of no saved time takes nothing from it |

**What is open.** With no uptime, new lifetimes are still too long by the lead. Let a region's clocks be 10 s ahead, and read 30 s more after a reboot. Either 30 s have passed, or 40 s and the reboot has set them right.
The nodes' disks and clocks are alike in both, and an operator's clock may agree with theirs in both. To take the lead off is right in the first run, and ends a lock 10 s early at the heal in the second. So they stay late.
A slow clock that a reboot sets right likewise adds its old error. Since [F49](F49-sure-of-too-early-a-time.md), the same holds of a majority that goes on without the rest, on an operator's word.

**Why no store can do better.** In both of those runs, a key is set for 8 s, and the cut heals a second later. The region sends the same write in both, and the other regions' time is 10 s further on in the second run.
Until the heal nothing that the region can hear differs, so whatever deadline it gives is 10 s late in the first run or 10 s early in the second. The same goes for the keys that it already had, and for how much of the outage it counts.
It could only refuse every TTL, and every key that may have expired, until the heal. It does that, with all else, until an operator gives the word.
Once the regions have met, a store could shorten the deadlines that were given meanwhile. That would mend keys that outlast the cut, and none that come due within it, as in the test. It was not built, since a late key is the safe side.

If most of the region's clocks jump ahead in the outage, and the operator's with them, the time still leaps (F4r). To take nothing from that clock would end this. But the region would then refuse every key
that had expired in the outage, with all clocks right, as in [F7](F7-overdue-reads.md).

**Cost.** If most of a region's clocks are slow, or a reboot sets fast ones right, `trust-disks` counts that much less of the outage. Keys there then show late until the heal, and if the word is false, new writes may get the stamps of lost ones.

**A fault in the first fix,** found by an independent test of it. The cap also had whatever the node's own clock was slow. Beside right clocks, one slow node thus confirmed the operator's, and the time leapt. Nothing is added now.
And of two votes the later counted, so one fast clock was enough. The earlier now does (`TestOneFastClockOfTwoLetsNoWordMakeALeapInTime`).

**Tests.** `TestATrueWordMakesNoLeapInTime`, with the mutant `time-operator`, and `TestKeysKeepTimeInARegionThatRestartsInACutAfterTheClocksHaveStepped`. The first cases all pass.
`TestKeysExpireOnTimeInARegionThatRebootsInACutAfterTheClocksHaveStepped` is the first run above, and is expected to fail. `TestClocksThatARebootSetsRightInACutShortenNoLifetime` is the second.
One case of `TestNoLifetimeEndsEarlyAcrossRestarts` expected the refusal, and now expects the value.
