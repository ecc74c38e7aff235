# K15: Reservations stay in doubt after two regions lose their disks

**Open in part.** It was an assumption, until [a further reading](../assumptions.md#a-further-reading) refuted that.

**Found by** the developer of [reservations](../reservations.md), and shown by an independent test on real processes. Its part about clocks is mended in [F4](F4-lifetimes-ended-early.md).

**How it shows.** A strong write to a count survives only as a publication. The key's earlier reservations get `UNKNOWN` and give nothing back, and those in the lost entries keep their stock.

**Cause.** A row is only in the strong log, and every copy of its entry is gone. A publication has only the count.

**Why no rule alone can mend it.** Let `a` and `b` each hold one item. In one run the lost entry confirms `a`, and in another `b`. Each adds zero to the count at the same stamp, so
all surviving disks are alike. To release `a` oversells in the first, and to keep it withholds stock in the second. Undoing the lost writes is the first choice for both.
Only storing more can help, and these ways were reasoned through. None was built.

| what to store | verdict |
| --- | --- |
| A key's last few changes of rows, in its count | A key that sells fast is the likeliest to lose entries, and makes hundreds in one round trip. Every publication would grow, and that key would still be in doubt |
| Each change as a receipt, in the regions' ledgers | An offer takes at most 64, as in [L18f](L18f-ids-through-the-agreed-state.md), and a ledger forgets in under an hour |
| Every row in every region's table too | It is complete, if a region publishes all earlier rows before a count. Each change is then stored twice and streamed by up to three regions, where now a whole round of calls shares one publication |
| Show no publication until the region's own strong replicas have its entry | Causal reads would stop while a strong log catches up, and those replicas can lose their disks too |

Even the third would leave reservations unanswered after such a loss, since an entry whose publication had not left is lost whole.

## The fix for keys that are not busy: notes

From version 4, a command that changes rows also writes a tombstone in the key. Its name has the changed rows, and the stamp of the count's strong increment before its own.
A tombstone needs no new way to travel. It is published, streamed and offered with the count, and no reader sees it. After a loss, a region already offers every lost strong tombstone before it collects any.

The log replays an offer's notes only if they form one chain from its own last increment to the offer's, and the two counts differ in nothing but increments. Each strong tally
that has grown must end at a note, or a second lost history could hide behind the first. Anything else is put in doubt as before.

An independent reading of the fix found two faults, and `TestAReservationThatANoteBringsBackKeepsItsDeadline` has both. A leader that was unsure of the time replayed a row, which then aged by the snapshot's whole age.
And each increment of a key with a deadline renews its binding, which counted as a difference, so such a key's notes were never replayed.

**What is open.** Every strong request compares all of a key's cells, and none is collected while a region is away. At 5,000 reservations a second that would be 30,000 cells, and
three million after ten minutes of a cut. So a key keeps at most 32 notes, each of at most 8 rows. A lost `INCR` leaves none either, and looks like a command that had no room.

**An attempt for busy keys** lifted that bound, so that every such command left a note. Three nodes on three shared cores were offered 3,000 reservations a second of one key, for 12 s, in one run each:

| notes a key may keep | reservations answered | refused, of all requests | p50 |
| --- | --- | --- | --- |
| 32 | 36,064 | none | 49 ms |
| any number | 2,415 | 90% | 1,049 ms |

That stops every flash sale, to guard against the loss of two regions' disks, so it was dropped. To keep every row in every region's table is left to try.

**Cost.** It is on the path of `RESERVE`, `CONFIRM` and `RELEASE`: each streams one small tombstone, which both logs then drop. Three nodes on three shared cores took 3,000 reservations a second of one key,
in one run of 12 s each: 1.96 cores before and 2.00 after, and 90 ms at p99 in both. Many keys with few reservations each pay more for each, which was not measured.

**Tests.** `TestAReservationWhoseEndSurvivesOnlyInItsCountIsStillAnswered`, which was expected to fail, and `agreed/reservations_notes_test.go`, with the mutants `reserve-note…`.
On real processes a lost `CONFIRM`, `RELEASE` and `RESERVE` all came back. The earlier tests of doubt now fill their keys with notes first.
`TestABusyKeysReservationIsStillAnsweredThoughItsEndWasLost` is expected to fail.

**Cost on many keys.** An independent test sent 4,000 checkout requests a second to four nearly full cores, twice. Notes took 6 to 12% more CPU a request, so 3 to 7% were shed or failed,
against none without them.
