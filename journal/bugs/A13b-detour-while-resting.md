# A13b: a write that woke a region went down a cut link

**Found by** a developer who was making or attacking a related fix.

**How it showed.** In the simulator, with links cut for good and a way round each, 4 of 1,600 causal writes that came after a quiet spell ended `UNKNOWN`. Each was at a follower that was cut from its leader.

**Cause.** A resting node's silence is excused at ticks, which are then 500 ms apart, and a link counts as down after 280 ms. Between two ticks no relay seemed linked, so the frame went the direct way.

**Fix.** A link is excused whenever it is asked about, by the same rule as at ticks.

**Test.** `TestAWriteThatWakesARegionGoesRoundACutLink`, which failed without the fix. With it none of 4,000 such writes failed.

**Cost.** None.
