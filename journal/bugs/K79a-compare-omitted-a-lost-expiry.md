# K79a: `compare` omitted keys that had expired only in the copy

**Found by** an independent test of the operator's tools, on real processes. It is the reverse of [K79](K79-compare-omitted-expired-keys.md).

**How it showed.** A recovery gave up `SET code new EX 1`. The cluster kept the old value for good, and `compare` said that it lacked nothing.

**Cause.** A key that had expired in the copy was passed over whole.

**Fix.** Its cells are judged like others, and listed where the cluster still has a value. So is one that the cluster has had, if the deadline is not known to have arrived.
The line has a `copy` of null, and the deadline that passed.
A write that the cluster never had is listed too, with its value and not `certain`, since the cluster may have extended the key. The first fix left those out, which a test of it found.

**Test.** `TestWhatHasExpiredOnlyInTheCopyIsListed`.
