# A401: A heal by leaps over thin links may not end

**Open. Found by** the simulator's grid of thin links, while [A212](A212-thin-links-fill-with-repeats.md) was mended.

**How it shows.** The load takes half of each link, few keys are written twice, and the backlog is long enough for spans. The spare rate needs 19 s. The regions were still behind after 97 s, and after 52 merges in one region.

**Cause** (read, and borne out by the link's rate). Batches rest while a span is merged, and for a while after it has arrived. The link is idle then, and what is written meanwhile is enough for another leap.

**Why it is open.** There was no time. A sender whose link is full should forgo a span that is not much smaller than its batches.

**Test.** `TestAHealByLeapsOverThinLinksEnds`, which is expected to fail. It uses spans from 20 writes on, where the default is 30,000.

**The scene that first showed [A212](A212-thin-links-fill-with-repeats.md) still fails on processes.** In one run, beside three other clusters, one region was 22 s behind 80 s after the heal, and answered 76% of its strong requests.
The other two answered 94%, where they had answered under 30%. Whether leaps or the crowded machine were the cause was not traced.
