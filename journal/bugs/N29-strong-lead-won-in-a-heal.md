# N29: A region that was catching up could win a strong log

**Found by** reading, when [handovers were taught to pass over such a region](A8b-handed-home-too-soon.md).

**How it showed.** A strong leader died while the home region was catching up. A node there won the election, and its backlog then slowed every region's strong requests.

**Cause.** Members stand for election in the order of the roster, which begins with the home region.

**Fix.** In a strong log, members that are catching up take their turns after all that are not (`turn` in `consensus/leadership.go`). They can still win if nobody else can.
A node that already leads does not step down because it begins to catch up.

**Cost.** None that we know of. It needs no new version.

**Test.** `TestAStrongLeaderThatDiesInAHealIsNotSucceededFromTheRegionThatIsCatchingUp`.
