# L34: A lost strong write that returned was not ordered before the strong writes since (mended)

**Found by** a tester who attacked the fix of [L33](L33-lost-write-from-a-fast-clock.md), in the simulator. It needed no wrong clock.

**How it showed.** The strong log lost `HSET k f first`, which only `ap` still had, and `ap` was struck. `SET k later` was acknowledged.
When `ap` returned, a strong `GET k` went from `later` to `WRONGTYPE`. It also showed with no strike: a lost `INCR` survived in a stream beyond a cut, and a strong `SET n 5` read 6 after the heal.

**Cause.** A write removes only what its log holds. So the later one could not remove the lost one, and the two merged as if they had been concurrent.

## With a strike: the purge

| option | verdict |
| --- | --- |
| Annul the lost write by merging | Built twice for [A28](A28-struck-region-and-ids.md), and [gave wrong answers](L18t-value-put-back.md) both times |
| Contest it, if its key has since taken a write that replaces or removes | No later write ends a contest over an increment, so the region would mostly be emptied, and [its weaker writes lost](L18w-writes-of-a-contested-region.md) |
| Keep the lost writes that nothing has touched | If the last item was sold in the lost history and again since, to keep both oversells. To keep only some caused L18s, L18u, L18v, L33 and this bug |
| Empty the region, and enter its weaker writes anew | New stamps break the tokens that name the old ones, ids may have been forgotten, and cells are not commands |
| **Destroy the publications before they leave the region (chosen)** | The write-off keeps them in one log, so no other copy needs rewriting. What is left is a stream whose publications were destroyed, which gaps and sweeps already mend |

The steps are in `regional/repair_purge.go`. A strong write that only the struck region had stays given up, and [`tidemark compare`](../comparing-a-set-aside-copy.md) lists it.

### The first purge, and what an independent check found

The first version left the stream as it was, and amended each record as it was read. The log's header listed the counts whose increments a lost write had reset. Each find has a script in `sim/purge_test.go` that failed first.

| find | cause |
| --- | --- |
| After a lost `HDEL`, a causal `DEL` of the cart was acknowledged, and its token then read the field | A `DEL` removes only the elements that it finds. With an ordinary loss this cannot happen, since whatever follows a destroyed write in its stream goes too |
| A count read 106 for 6 | One flag stood for all the parts of a publication. So an increment lost a true reset, which was all that was left of a deletion whose tombstone the others had collected |
| One region showed the lost write, and the others did not | Disks from before a purge were purged again, only beyond what had left. They then sent their own version of the earlier part |
| The purge waited for ever | A region lost what it had said that it held, and the purge was told only once how much had left |
| The header grew with every reset | The list had no bound |

| way to bound the list | verdict |
| --- | --- |
| Stop at a bound, and wait for an operator | The region would have to be emptied, which is L18x again |
| Drop the reset of every unsent increment | Wrong wherever a tombstone has been collected |
| Start a new tally after each reset | A count that is often set would grow without end, and old logs would replay differently |
| Keep the list in a table on disk | Bounded, but mends none of the other four |
| **Rewrite the stream into a second queue, against the copied table (chosen)** | That table shows what each write would have found, so there is no list and no flag. It costs a second copy of the unsent stream on disk, until the next checkpoint after the purge |

The rules are in `regional/repair_rewrite.go`. A wrong guess on the way: that the list could leave out what had already been sent. The second purge of old disks needs it.

### The seeded fault

`purge` loses strong writes, strikes their region, brings it back, and aims up to three more faults at the steps of its purge.
The checker of histories was not taught to forgive a strong write. The lost writes go to keys of their own, which have an exact sequential model (`sim/books.go`), and the recorded clients send no strong request meanwhile.
It failed 7 of 40 seeds against the first purge. Against the second, none of 800 failed: 696 of them made 803 purges, gave up 6,341 strong writes, and met 704 further faults at their steps.
With `--moves` it seldom gets as far: 4 of 60 seeds purged.

Its own first version had a flaw, in one of about 130 seeds. A recorded strong write that the cut had caught waited at the barrier, was let in with the writes that were to be lost, and was rightly missed by the checker. Strong requests now end before the cut.

### A second check, of the rewrite

The rewrite left two suspicions, from reading. Scripts showed both to be real.

**What a lost write had removed could hide a later weaker one.** After a lost `DEL`, a causal `HSET` was acknowledged, and its token then got `WRONGTYPE`, since the thread was back.
So did a count under a cart, and an increment under a value that is no number was not seen. A value also came back from under a cart that had been emptied.
The rule for `SET` and `DEL` is now the rule for every write: it gains tombstones for what it would have removed, or been refused for, had it found that.
The price is that this much of the lost deletion takes effect after all. To refuse the write instead is not possible, for it has been acknowledged.

**A region that goes back and then forward.** Only `eu` had the lost publication. It answered the purge from older disks, and then returned on the newer ones (`sim/purge_forward_test.go`).

| when it returned | what showed | rule |
| --- | --- | --- |
| While `ap` copied | The copies differed for good | A purge copies only while both latest answers agree with what it was told |
| After the rewrite, before the new epoch | The same | `ap` reports from where it has rewritten, and a reconciling region that has more takes another's stream. Nobody copies `ap` until then, lest rewritten records bear the old epoch |
| After the new epoch | The same | The lineage's ending keeps that time |
| After a second purge, on `ap`'s old disks | The same | The second purge's ending does the same |
| After it had told the strong log that it lacked the write, which was then repeated | An id counted twice | A reconciling region that has more than its own account takes another's stream, while the origin is unvetted or purging |

The first script for the third row passed by accident: the others had trimmed a write that the newer disks lacked, so those copied a table anyway.

| other option | verdict |
| --- | --- |
| End the old epoch where the rewrite begins, so that the rules for histories that were given up apply | `ap`'s own old disks would count as given up too, with weaker writes that only they have |
| Rewind a struck region's stream on any disks that missed a recovery | Misses disks that answered and never resumed, and would last for ever after one strike |
| Have the newer disks yield as soon as the purge has been told how much has left | They may be the only table that the purge can copy |

A wrong guess: that a second purge could inherit the first one's ending from its source. The old disks resume in a rival epoch before they are vetted, so that code never ran.

A restart and a snapshot between two entries of a rewrite showed nothing wrong.

### What stays

- **A purge needs a table to copy.** If both other regions have lost writes that this one has trimmed from its streams, its own table is the only one, and cannot be parted from the lost writes. The shard waits in all three, and `status` says so (`TestAPurgeWithNoTableToCopyWaitsAndSaysSo`).
- **Both regions go back, and one goes forward.** That has since been shown and mended, as [K11](K11-second-purge-forgot-the-first.md).
- **A spare `UNKNOWN`.** That is [K43](K43-spare-unknown-after-a-purge.md).

## With no strike: the wait for accounts

Only strong writes with ids waited for the regions' accounts, and only for 20 minutes. Now every strong request waits, until the region is back, is struck, or `trust-disks --risk-strong-writes` is given.
It costs nothing unless a strong log starts with no proof, and a region is cut off or cannot serve in the second after.

## On real processes

Nine nodes on loopback, one run each.

| sequence | 8e9f96d | now |
| --- | --- | --- |
| L34, with a strike | `WRONGTYPE` | `later` |
| L18x | the region must be emptied, and its weaker write is missing | healthy by itself, with the weaker write, and the count is 1 |
| L34, with no strike: two regions go back, and the third is cut off as they resume | serves strong requests | refuses them until the heal |

`TestAStruckRegionGivesUpItsLostStrongWritesAndCompareListsThem` keeps the first two.
The third shows the wait, but five attempts did not stage the wrong answer. Either the stream had left before the cut, or detours had brought the entry to all of `ap`'s machines, so that the strong log lost nothing.
