# X103: A key's earlier life returns when two later deadlines prove removed

**Open. Found by** the random histories of `test/expiry`, in 2 of 102,000 (seeds 85166 and 94720). Only the first was read.

**How it shows.** A stream expires everywhere, and is filled again before its old entry has been destroyed. `ap` and the strong log then renew it unseen by each other. `ap` sees two deadlines come that the strong log has moved, and sets a new one. At the heal the old entry is back.

**Cause.** A [ruling](../rulings.md) keeps two deadlines. `ap` has pushed the first life's out of its own, so that one counts as replaced unless a later one stands. Neither does.

**Why it is open.** No fix was built. A longer list moves the limit and keeps the doubt, and only a list of all deadlines ends it. The doubt goes to the data, so nothing is lost.

**Test.** `TestAnOldLifeStaysGoneThoughTwoLaterDeadlinesWereRemoved`, which is expected to fail.
