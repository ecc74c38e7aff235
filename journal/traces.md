# What a region keeps for a redo that may never come

## The problem

A [redo](holes.md#bringing-the-writes-back) merges lost writes with those made since. It needs two things that a region forgets.

- A tombstone goes after seconds. So a lost `SET` returned over a later `SET` and `DEL` ([R21](bugs/R21-lost-set-returns-over-a-del.md)).
- A `ONCE` id goes after 20 to 40 minutes. So a lost increment stayed out, in case it had been repeated ([R20](bugs/R20-writes-that-stay-out.md)).

Nobody knows at the recovery whether any disks will return. Every power cut of a region leaves a hole, so whatever is kept must be cheap, and bounded.

## The rule

For a week after a hole opens, every region keeps **traces** (`regional/data_traces.go`). A trace is a row that is named by a hash, so it has no user's data for an erasure to find.

| a trace of | is filed when | and tells a redo |
| --- | --- | --- |
| An id of the region that has the hole | Its write is stamped within one window of the hole, and enters the ledger | That a lost write with this id was repeated. If there is none, it was not. |
| A value that was set after the hole began | Its tombstone is collected | That a lost value with an earlier stamp has been overwritten. |
| A deadline that was chosen after the hole began, and ended its key as its last lease | The key's tombstone is collected | That it has taken the key's lost writes, if all of them were made before it was chosen. |

## Why it is safe

Traces belong to a table, as its ledger does. They are copied with it, and given up with it. So a trace speaks only of writes that this table has had, and never of the lost ones themselves.

**A value's trace is only ever positive evidence.** It says that the cell once had a value with that stamp. After a cut that value would have prevailed over every earlier one, so to leave those out is the merge's own result.
Where a trace is missing, the lost value returns, as it did before. No write is lost for want of one.

**The lack of an id's trace is evidence too,** so the traces must be whole. They are used so only if all of these hold:

1. The lost write's stamp lies in a hole of its region's stream. A repeat is made within one window of the first attempt, and after the recovery, so its stamp is in the stretch that is traced.
2. That stamp is under a week old. Traces are filed by the week, and the last two weeks are kept.
3. No id was left out. A table that has had no room for one, or has been given a write without its id, has a trace which says so. That is copied like any other.

Every id enters a ledger through one function, which files its trace. A region learns of a hole with the epoch that follows it, and so before any write of that epoch.
If one of the three fails, the increment stays out as before. So none counts twice.

## The options

Only the last was built.

| option | verdict |
| --- | --- |
| Collect no tombstone while a hole is open | After any power cut, a busy queue would [fill up](bugs/A42-tombstones-while-a-region-is-away.md), and scans would slow down. |
| Keep the ledger's generations of that window | It writes nothing more. But their replies quote values, and an erasure waits for them to go. |
| A Bloom filter of fixed size | A false match drops an acknowledged write. |
| Also trace what has expired, to bring back a lost extension of its TTL | A `DEL` of a key that has already gone writes nothing, at any level. So a session that was revoked after it had expired would come back. |
| **Rows of hashes, bounded in number and age** | See the cost. |

**A wrong guess.** The first build let traces go only when the log next had an entry, and the simulator's seeds found that deleted data was not collected.
A quiet log now proposes one when a week has passed. The seeds that wait for collection shorten that week, as they do the window of ids, so their demand is unchanged.

## What it cost

After a region has lost power, each of a shard's replicas writes a row of about 35 bytes for each such id and value. A shard takes at most 262,144 of each in a week.
They take no memory once a checkpoint has them. A redo reads the disk up to twice for each lost value and id. With no hole, a write with an id pays one more comparison. The header has four more numbers.

So the two bugs stay for disks that return after over a week, and on a shard that has been busier than that.
The traces also leave out [some keys that have expired](bugs/R201-expired-key-returns.md), and [the totals of counts that were removed](bugs/R202-removed-count-and-lost-increment.md).
