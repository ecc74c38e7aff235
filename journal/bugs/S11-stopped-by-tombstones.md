# S11: Deleted elements stopped a script half way

**Found by** an independent test of transactions and scripts.

**How it showed.** A script of 50 `ZPOPMIN`s on 100 members got `ERR` after 28, since 10,000 others had just been removed. Nobody received the 28 jobs.

**Cause.** Each command that might scan was charged for the whole key, tombstones included. A script could also meet the limit on tombstones after it had begun.

**Fix.** Commands are [charged for the shown rows that they visit](../counted-work.md). A script that has begun may pass the limit on a key's number of tombstones, by the 31,000 elements or so that its steps allow. The limit on their bytes bounds what a record must carry, so that stays: a key with over 2 MiB of them must have room for all that the script could add, or the script waits.

**Tests.** `TestNothingThatItsUserCannotSeeStopsATransaction`, `TestTombstonesStopNoScriptThatHasBegun`.

**Cost.** It waits for version 6, except in transactions that only read. A script on a key with 2 MiB of tombstones waits from 16 MiB held, where it used to from 18.
