# A13: two machines of a region that could not talk kept it from recovering

**Found by** the review of 0b1e928.

**How it showed.** With `us-1` and `us-2` unable to talk, `us` refused everything after a power cut. With that link cut one way, a follower refused writes.
With `us` and `eu` cut apart and one `ap` machine cut from `eu`, some requests between them failed.

**Cause.** There was no detour within a region, and a bootstrap's proposer must reach every member. Between regions a node always picked the same relay, whether or not that reached the far end.

**Fix.** Every frame ends with the set of nodes with which its sender is linked, and a detour goes only through a node that is linked with both ends (`peers/route.go`).
So nothing goes round to a machine that is dead. A bare ping no longer counts as overtaking: it tries the direct link and so comes first, and the leader dropped the commands behind it.

Frames within a region stay in it. Going round by another region was tried, and would keep a machine that its own region cannot reach in its logs, with every commit that needs it crossing the world.

**Tests.** `TestARegionRecoversWhileTwoOfItsMachinesCannotTalk`, `TestAOneWayCutWithinARegionFailsNoWrite`, `TestFramesFindTheOneRelayThatReachesTheFarEnd`.
The simulator's `Hold` now also holds what takes a detour, and `Sever` cuts that too, so that scripts which delay or stop a message still do.

**Cost.** A frame is longer by two bytes, and one for every eight machines. A write that is on its way as a route changes may end `UNKNOWN`.
