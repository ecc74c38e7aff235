# A407: A stream that has lost its detour does not get it back (open)

**Found by** an independent test of the fix of [A403](A403-one-thin-link.md), on real processes.

**How it shows.** A detour is working round a thin link. The receiving region is then cut off for 5 s, or its leader restarts. It falls behind again, by 24 to 46 s in those runs.

**Cause.** A detour begins only for a stream that has been in step, and a cut or a new leader forgets that. The thin link cannot bring it into step again.

**What would mend it.** A detour could also begin when the way by the third region is clear, and the lag has grown for some seconds. In a heal on a sound link it shrinks. That was not tried.

**Test.** `TestStreamsGoRoundAThinLinkAgainAfterACut`, which is expected to fail.
