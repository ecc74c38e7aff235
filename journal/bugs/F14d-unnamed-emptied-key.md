# F14d: A restore asked for a key to be deleted, and did not name it

**Found by** an independent test of the operator's tools.

**How it showed.** A cluster with an emptied collection that still had its deadline [refused a restore](F14a-not-empty.md), with "delete that key". No `SCAN` shows such a key.

**Cause.** The node reported only the time of its first deadline.

**Fix.** It also gives that deadline's key, which the refusal quotes. With several such keys, each attempt names one.

**Test.** `TestADeadlineWithNoKeyRefusesARestoreUntilItIsDeleted`.

**Cost.** None.
