# F5t: A purge brought back a field that had expired

**Found by** an independent check of recorded histories.

**How it showed.** A session with `role admin` expired everywhere. `eu` started it again by a strong write, and added to it by a causal one.
The strong write was then given up by a strike. When `eu` returned, the role was back with no deadline.

**Cause.** The tombstones of the old life were in the publication that the purge made void. The causal write stayed, and cancelled the old deadline.

**Fix** (version 4). A rewritten write whose key had expired gains tombstones for all that came before it, and that its region no longer shows.

**Cost.** A purge reads such a key whole.

**Test.** `TestAPurgeBringsBackNothingThatHadExpired`.
