# C10: reads of cold, large keys were all held in memory at once

**Found by** the review of 0b1e928.

**How it showed.** One pipelined `EXISTS` for each of 4,500 values of 1 MB took a node to 6 GiB.

**Cause.** Each table could have 1,024 fetches waiting for the core, whatever their size. Past that the core read the keys itself,
at no charge, and kept them all until the turn ended.

**Fix.** A fetch is given room before it starts, out of 64 MiB for the node. One that finds a larger key keeps nothing, and goes again with
room for it. The cache keeps no saved large record while it is 32 MiB over its budget. What the core must still read itself is rationed.

**Tests.** `TestColdLargeKeysReadInOneTurnStayNearTheCache` is the first case. `TestFetchesThatWaitForTheCoreAreBoundedForTheWholeNode` and
`TestRequestsForLargeValuesThatAreNotCachedAreRationed` were each seen to fail without their fix. On real processes with `cache_mib = 256`,
2,500 such reads peaked at 778 MiB, where they had taken 2,039. Floods of 3,000 failing `INCR`s of such keys, eventual and then strong, were
nearly all refused with `OVERLOADED`; the node peaked at 1,473 MiB, and another user waited 0.5 s at most.

**Cost.** A cold key of over 96 KiB is read twice. A node has about 680 fetches under way at most, so other users' cold keys wait behind a flood.
