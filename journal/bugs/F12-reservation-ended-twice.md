# F12: a reservation gave its stock back after it had ended

**Found by** an independent test of the suspected losses, on real processes.

**How it showed.** Two regions went back to snapshots, and a `CONFIRM` or `RELEASE` survived only in the third.

- A causal `SET` of the stock to 10 followed. At the deadline it became 12, and `CONFIRM` then gave 0.
- A backup was taken instead. Stocks of 5 and 3 came to 7 and 5 in the restored cluster.

**Cause.** The only trace of a lost end is a strong increment in the count. A `SET` or `DEL` resets that, and once the floor had passed it,
the log took it for a deletion that it had dropped. Dropping a deletion looked for no lost write at all. Nor did a backup, which makes no offer.

**Fix.** One test, `doubtedThrough`, serves offers, drops and backups. A strong increment that the agreed count lacks puts in doubt the rows from
before both it and the loss, reset or not. Offers and drops use it from version 4, and backups at any version. A backup's count may rightly be
later than its image of the rows, so it looks only at tallies from before the log's epoch, which the log never extends.

**What was weighed.** Doubting a count that the agreed state lacks altogether would mark every deleted strong counter after any power cut,
since each region asks for the same drop. So one history is not covered, by reasoning: a key with a held reservation is deleted, dropped and
made again at a weaker level, the end of that reservation is its first strong write and is lost, and another weaker `SET` follows.

**A second fix.** The simulator showed that history, with a stock of 22 for 20, but only if the end had left no [note](K15-reservations-in-doubt.md). From version 6, a count that the agreed state lacks is doubted too if it is live,
and its strong tally is from before the recovery. A dropped deletion that is offered again is not live, so it leaves no mark.

**What stays.** If that key is then deleted and collected once more, with no strong request in between, no trace of the end is left anywhere.
To doubt every older reservation of a key that has no agreed count would mend that. But the first offer fills the count in, so each new key would need a mark, for good. That was not built.

**Cost.** A backup reads one more cell for each key with reservations, once the log has had a recovery in doubt. After one, a reservation whose key is
deleted and at once made again can be put in doubt needlessly.

**Tests.** `TestALostEndIsFoundThoughAWeakerWriteHasResetItsTrace` and `TestABackupDoubtsAReservationWhoseEndWasLost`.
For the second fix it is `TestALostEndIsFoundThoughItsKeyHadBeenDeletedAndMadeAgain`, with the mutant `reserve-doubt-remade`. `TestALostEndIsFoundThoughItsKeyIsThenDeletedAndMadeOnceMore` is expected to fail.
