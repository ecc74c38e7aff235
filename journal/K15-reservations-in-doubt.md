# K15: Reservations stay in doubt after two regions lose their disks (open)

**Found by** the developer of [reservations](reservations.md), and shown by an independent test on real processes. Its part about clocks is mended in [F4](F4-lifetimes-ended-early.md).

**How it shows.** A strong write to a count survives only as a publication. The key's earlier reservations get `UNKNOWN` and give nothing back, and those in the lost entries keep their stock.

**Cause.** A row is only in the strong log, and every copy of its entry is gone. A publication has only the count.

**Why no rule can mend it.** Let `a` and `b` each hold one item. In one run the lost entry confirms `a`, and in another `b`. Each adds zero to the count at the same stamp, so
all surviving disks are alike. To release `a` oversells in the first, and to keep it withholds stock in the second. Undoing the lost writes is the first choice for both.
Only storing more can help, and these ways were reasoned through. None was built.

| what to store | verdict |
| --- | --- |
| A key's last few changes of rows, in its count | A key that sells fast is the likeliest to lose entries, and makes hundreds in one round trip. Every publication would grow, and that key would still be in doubt |
| Each change as a receipt, in the regions' ledgers | An offer takes at most 64, as in [L18f](L18f-ids-through-the-agreed-state.md), and a ledger forgets in under an hour |
| Every row in every region's table too | It is complete, if a region publishes all earlier rows before a count. Each change is then stored twice and streamed by up to three regions, where now a whole round of calls shares one publication |
| Show no publication until the region's own strong replicas have its entry | Causal reads would stop while a strong log catches up, and those replicas can lose their disks too |

Even the third would leave reservations unanswered after such a loss, since an entry whose publication had not left is lost whole.

**Test.** `TestAReservationWhoseEndSurvivesOnlyInItsCountIsStillAnswered`, which is expected to fail.
