# C15a: `dev` never got ready after its first node was removed

**Found by** the review of 0b1e928.

**How it showed.** After `tidemark dev --nodes 4` and `tidemark remove us-1`, a restart of `dev` never printed `ready`.

**Cause.** It tried the three levels at the first node of each region, and a removed node refuses every request.

**Fix.** It tries them at the first that has not been removed.

**Test.** `TestALocalClusterGetsReadyWithoutItsFirstNode`. The fix costs nothing.
