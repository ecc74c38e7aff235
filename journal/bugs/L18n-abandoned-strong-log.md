# L18n: A strong log that had been given up counted a write beside its repeat

**How it showed.** While `ap` was cut off, an increment entered the strong log. Both other regions lost their disks, the log was founded again without it, and its repeat made it anew.
Then `ap` lost its copies of the strong log one by one, and kept its table. The other two went back to their first disks. Their log was the only one left, and a strong read gave 2.

**Found by** a developer, who scripted the mirror of [L18m](L18m-given-up-beside-its-repeat.md).

**Cause.** Only copies of the strong log knew of its foundings. A table could outlast them all.

**Fix.** Each regional log *witnesses* the strong log's latest founding (`replica/histories.go`), before its region gives an account or lets a stream into a new epoch. A copy of a table brings that with it.
A strong log with no proof of its disks is not bootstrapped on a log that has never heard of a founding which some machine has witnessed. It waits as for [disks of two histories](L1-abandoned-log.md),
and `status` names the machines. A log that holds nothing goes on, and lists those foundings.

To refuse only the sweep was rejected. The old log would by then be on all nine machines, and could not be emptied without the table that must be kept.

**Test.** `TestAStrongLogThatWasGivenUpDoesNotCountAWriteBesideItsRepeat`, with the mutant `history-witnessed`.

**Cost.** One entry and one checkpoint of each regional log after a founding of the strong log. The wait is also made if the older log is harmless, since nothing shows that; it takes the loss of every later copy.
The regional header and a member's answer each have a new field, so [the formats were raised](C16-formats-not-raised.md).
