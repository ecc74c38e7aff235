# F11: The change feed never gave a busy key to a slow reader

**Found by** an independent test of suspected faults. The manual had admitted a long wait.

**How it showed.** A reader that was slower than the writers got about 7,900 keys in 80 s, and never the one that changed 50 times a second.

**Cause.** Compaction dropped a change whenever its key had a later one. A busy key's only entry was therefore always near the end,
ahead of a reader who never got there.

**Fix.** A change stands for an earlier one only within a period. Periods are aligned, begin at about 17 s, and double as their age
does. So an entry is put off ever more rarely, and a reader of any speed reaches it. Replicas already compact at different times,
and the rows keep their form, so this needs no version.

That did not pass the script that first showed the bug, which allows 60 s: a reader of 100 keys a second needs 100 s for one period of 10,000 keys.
Two more rules followed.

- **The busiest keys are spared** (`changelog/busy.go`). Whenever a stretch is thinned, in memory or on disk, its 32 most frequent keys keep a change in every 512 entries.
  A change goes only if its neighbours are that close, so thinning again widens no gap.
- **A period in which a reader is behind is not merged with the next** (`changelog/readers.go`). Each merge had put off the rest of its keys until the reader had had the others again.
  A leader remembers 16 such periods, in memory. Forgetting one only brings back the longer wait.

Both only keep entries that were dropped before, so neither can lose a change. The script's longest wait is now 8 s, over 760 other keys.
The changes since the last thinning in memory have none spared, so a reader who is among those can wait for the next checkpoint.

| option | verdict |
| --- | --- |
| Periods of one length, or a bound on the entries between two of every key | The log would grow with a day's writes, and not with the keys |
| A listing for a reader who stays behind | It walks the whole table |
| Keep one in sixteen superseded changes | A key with 5,000 writes a second would cost every reader who is behind 300 entries a second |
| Add the latest change to each reply that leaves its reader behind | It stores nothing, but gives no bound, and repeats one key once writes stop |

**Cost.** A key that changes all day keeps about 16 entries on disk, where it had one or two, and one more for each period that is being read.
Spared changes add at most a quarter. A compaction's memory is at most about 30 MB, where it was 20.
With the feed on, thinning in memory is on a write's path. It now makes four passes over the list where it made one, and also runs at each checkpoint.

**Tests.** `TestAReaderWhoNeverCatchesUpStillGetsABusyKey`, `TestASlowReaderGetsABusyKeyBeforeItGetsAllOthersTwice` and `TestABusyKeyComesAllAlongALogOfManyOthers`, one for each rule.
For the cost, `TestADayOfChangesTakesAFewDozenEntriesForEachKey` and `TestSparingBusyKeysDropsNoNeededChangeAndAddsAtMostAQuarter`.
