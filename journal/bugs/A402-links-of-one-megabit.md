# A402: Regions on links of one megabit do not catch up (open)

**Found by** the first test of [A212](A212-thin-links-fill-with-repeats.md), which still failed once that was mended.

**How it shows.** The links between regions carry 125 kB a second, and the writes take half of that. 40 s after a cut of 10 s has healed, one region is still behind. On links ten times as fast, with ten times the writes, it has caught up.

**Cause.** Pings, reports and the frontier's news are not paced by the link, and take another 38 to 50% of it. So next to nothing is left for the backlog.

**What would mend it.** Those messages would have to go less often on a thin link. That was not tried.

**Test.** `TestRegionsCatchUpAfterAShortCutOverLinksOfOneMegabit`, which is marked.
