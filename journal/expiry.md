# Expiry

## The problem

Nothing expired. Of 13 stock libraries, ten needed expiry, and connect-redis and Keyv reported success and stored nothing.
An abandoned lock or hold stayed for ever. The rules that were chosen are at the top of
[evaluate/expiry.go](../internal/core/evaluate/expiry.go).

## Options

| option | what became of it |
| --- | --- |
| Each read compares the deadline with its own clock | Not built. A token could see a key gone in one region, and back in a slower one. |
| A timer deletes the key | A region that is cut off destroys a lock that strong writes have extended. This is the mutant `expiry-mark-deletes`. |
| A timer marks the key, and it is deleted once nothing can extend it | Chosen. It costs two writes for each key, besides collection. |

A model of one key gave the rules. With 6,000 schedules each, reclaiming once the horizon had passed only the mark failed
6 times. Leaving out "the agreed state has the mark" failed none: past the floor, every offer brings the mark anyway.
That rule is kept, and costs a strong read for each strong key that expires.

## What changed in building it

- **Outliving is counted, not scanned.** The plan had each read of a lapsed key look through its elements. In a cut that
  lasts until the heal, and `SCAN` reads no elements. The key's head now keeps the count while a deadline is pending.
- **The index is exact, and belongs to the table.** Rows that are only hints would spare work on each extension, but a
  deleted key's row would stay until its deadline. Filing where the plain cell changes also covers copies and purges.
  Commands never read the index, and only its earliest 4,096 rows are kept in memory, besides unsaved changes.
- **Each deadline has one keeper,** by its stamp. Only that region reclaims it, and each marks its own third first.
  Three regions that are behind would otherwise all do the same keys.
- **Marks are paced, so a read can ask for one.** A million keys cannot be marked in 100 ms without holding up clients.
  A read that finds its key 50 ms overdue has it marked first, and waits up to 100 ms for that.
- **Repair needed two more rules.** A mark carries its whole deadline, so it brought back a strong write that a purge had
  given up. A strong log that had gone back brought back a deadline whose `PERSIST` had been collected. Each has a script and a mutant.

- **A strong write waits for a deadline that may not have come.** After a failover stamps are up to 200 ms ahead. The first
  rule spared only writes whose condition failed, so the holder's own extension, or a write of the wrong type, still ended
  a lock early. Evaluating those against the old value is no better: their stamps outlive the deadline, and so cancel it.
  Now the log defers any such write. That costs another trip between regions for one that crosses its key's deadline.
  A mark also names the time that had come when it was asked for, since a new leader may apply it.
  The rule first missed a deadline that the write itself gives, so `SET … NX PXAT` could end its own lock 24 ms early.
  And the wait was counted across attempts, which a forwarded write forgets, so with clocks set back it was never let through.
  The simulator's checker now holds every lock to its deadline, less the clocks' true errors.

## Wrong guesses

Every replica fetches keys ahead of their marks. With 10,000 keys due at once in the simulator, the three cores still
waited for the disk:

| change | waits |
| --- | ---: |
| 16 fetches at a time, and a cache of 512 KiB | 1,385 |
| 32, and a second attempt, on the guess that checkpoints discarded fetches | 1,520 |
| a cache of 1.5 MiB, which holds one checkpoint's marks | 631 |
| 96, and counting a look at a cached key as a use | at most 24, the test's bound |

Most of the keys had been found cached, and were evicted before their marks came. The last row's two changes were not measured apart.

The first script for an extension that is agreed but not published did not catch its mutant. It needed other deletions
to keep the floor close behind, and several phases of the sweep.

## A crowd, on a machine with no time to spare

One run had 478,000 keys due within one second, on nine nodes that shared four cores with other work. All were marked
within 50 s, by 482,537 marks, so the regions hardly repeated each other. 96% were reclaimed within 80 s. But one client's
median write went from 21 ms to between 145 and 252 ms during the marking. Of its 115 reads in the first 40 s, 29 showed
an overdue key, which fits a wait of only 100 ms for a mark. The pace goes by estimated costs, and does not yield when a node is short of time.
Resting longer after a slow round is the next thing to try. Neither this nor the cost to `shop` has been measured on a quiet machine.

## Limits

- A causal reader in a cut-off region sees an extended lock go, and come back at the heal. Only strong readers never do.
- Deadlines are in timestamps, which never go back. If most clocks run fast and are then set right, expiry waits.
- A lone voter makes no marks, and depends on the other regions'.
