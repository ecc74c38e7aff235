# A56: A copy that is interrupted starts its ids again

**Found by** reading `applyCopyRows`, and then reproduced by a developer's script.

**How it showed.** A region copies a shard's table, of 3,000 writes, while its leader restarts every 8 s. If those wrote 3,000 keys, the copy ends within 40 s.
If they had 3,000 `ONCE` ids, it had not ended after 20 restarts. It ended 15 to 40 s after they stopped. It has not been seen on real processes.

**Cause.** There were three. The last showed only once the others were mended.

1. An id's row was named by its generation first, and each ledger numbers those for itself. So no transfer could continue from another's name.
2. A merge straight into a table must take all the ids of a checkpoint [as doubtful](L18a-merged-without-ids.md) before any of its rows. Every transfer began with all of them.
3. Such a merge claims strays when it begins again. Its source then copied those, and a copy did not continue from a source whose strays had changed. So it began again, and claimed more.

**Fix.** What is stored in a ledger is unchanged, and so are the rules by which an id is doubtful or confirmed.

1. A source reads its two generations as one list, in the order of key and id (`once/scan.go`). A name then means the same in every checkpoint of every region, and ids continue as keys do.
   Each id is still looked for in a checkpoint that has every write in the copy's rows.
2. The doubtful ids are taken in passes, whose progress is in the log (`regional/repair_foresight.go`). A pass that was interrupted goes on, and so has the ids of the writes that all of its checkpoints had revealed.
   The next asks only for the others, and for whatever is itself doubtful at the source. **No row is taken from a checkpoint until a whole pass has come from that checkpoint alone.** Once only ids remain, no pass is needed.
3. A merge continues if all that its source has gained is the merging table's own latest claim, by both count and time.

To send each key's ids beside its rows would not have done: one key may have them all.

**Tests.** `TestACopyOfManyIDsEndsThoughItsLeadersRestart` and `TestAMergeOfManyIDsEndsThoughItsLeadersRestart` were expected to fail, and pass unchanged.
`TestACopyOfManyIDsEndsWithAllOfThemThoughBothEndsRestartUnderLoad` goes on writing, then destroys both other regions and repeats every write.
`TestACopyThatIsInterruptedAtRandomHasTheIDOfEachWrite` checks after every transfer, from two sources in turn, that no write is there without its id and that no id is confirmed without its write.
The mutants run from `receipt-after-mixed-pass` to `other-strays-continued`.

**Cost.** The names in a copy's pages, the commands of the regional log that carry them, and its header during a copy all changed. A doubtful id takes 16 more bytes in a page. A source holds 256 more rows while it reads one.

A transfer must still last long enough to make progress, and for a merge that is not staged that is more than a page while keys remain: its source reads all of its ids from its own disk, and sends the new ones and one in 256 of the rest.
As before, a copy of keys or ids begins again if its source has entered a new epoch, has other strays, or has rows that are ahead of its streams. So, by reading, two regions that merge from each other could still stall if both were interrupted all the time. None of this was timed on real processes.
