# Sets and sorted sets

**Problem.** A shop needs unread messages, orders by date and the most viewed. A removal may take only what it saw. Concurrent
increments of a score must give the same bits everywhere, and one client the same numbers as Redis. A range must cost what it returns.

In each table, only the option in bold was built. The others were reasoned about.

## What a removal takes

| a member is | against it |
| --- | --- |
| a cart's field | `HDEL`'s tombstone beats every earlier write, seen or not. |
| a field that is retracted, as by `DEL` | The first guess, and wrong. If `eu` adds at 5, and `us` adds at 10 and then removes, the retraction bears 10 and takes `eu`'s too. |
| **a tally for each origin, as in a count** | 48 bytes for each origin that has added it. |

Repair, purges, spans and collection already knew tallies, and needed no new rule. A `ZADD` is a tally too, whose total is the last score.

## Adding floats

| option | against it |
| --- | --- |
| a float for each origin, summed in a fixed order | A reset leaves its rounding behind. After 1e20, `ZREM` and 0.1, the total less the reset is 0. |
| fixed point | It cannot hold both 1e-9 and 1e20. |
| exact sums, rounded once | Ten increments of 0.1 give 1, and Redis gives 0.9999999999999999. |
| exact sums of what each increment changed after rounding | It matches Redis. But 100 + 0.1 beside a removal leaves 0.09999999999999432. |
| **exact sums, and the last increment's answer while the sum is what that one saw** | 32 more bytes for each origin that increments. |

A sum is one float while that is exact, and otherwise a `big.Float` of at most 271 bytes. An infinite increment is an assignment, so
two infinities never meet. `cell/score.go` has the rules. 8,000 random commands gave the same text as Valkey 9.1, in RESP2 and RESP3.

## Order

| option | against it |
| --- | --- |
| sort at each read, or build a tree in memory at the first | A cold key costs all that it holds. |
| an index in a space of its own | Copies, snapshots and the cache would each have to learn of it. |
| **a second row for each member, among the key's own** | A sorted set is cached whole only up to 512 members, where a cart has 1,024. |

Only net changes of those rows reach the disk, or a busy member would leave a deleted row for each increment.

## Costs

`BenchmarkSortedSet` parses, prices, evaluates and merges on one table over Pebble, with Zipf's members. These are microseconds of CPU
for a step, in three runs of 20,000. The machine had a load of 90 on 32 cores, so only the ratios mean much.

| step | 16 members | 400 | 60,000, opened cold |
| --- | --- | --- | --- |
| the highest ten | 11–12 | 26–29 | 17–18 |
| ten by score, from the middle | 9–10 | 25–29 | 29–31 |
| add 1 | 15–16 | 23–25 | 22–27 |
| add 0.1 | 23–24 | 31–34 | 28–32 |
| a queue: add one, read the lowest, remove it by score | 37–43 | 45–49 | 82–93 |

- **The queue was the worst gap.** Each read passed over all the rows that had been removed: 2,001 rows to return one, after 2,000 removals.
  At 60,000 members, one run had not ended after two minutes. A table now remembers where its scans found nothing
  (`table/vacancies.go`), and that read takes at most 5 rows. Small keys stayed as they were: 40 and 48–52 without it.
- **That was not enough.** With one member stuck at the front, `ZRANGE 0 1` again read 3,001 rows after 2,999 removals. The store does
  not say how many deleted rows it has passed, so a table keeps one removed name in 64, and skips any gap in which a scan has passed two
  (`table/holes.go`). That read now takes at most 5 rows. A restart forgets the samples, and the store's compaction must then do the job.
- **Adding 0.1** made 108 allocations, half of them to add zeros. Without those it makes 55.
- **Prices.** From a key's size alone, a `ZREMRANGEBYSCORE` of one member in 60,000 would be charged 0.3 s of its user's ration.
  So pricing counts the range, up to 1,024 members.

**What is left.** A strong write compares both copies of the key, as for a cart. A range by rank walks from the nearer end. A large key's
range outside its highest 64 members is read from the store by the core itself, which waits for that.
