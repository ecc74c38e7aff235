# P110: `XFOLLOW` gives entries again after a loss

**Found by** an independent reading of the promises against their history. The promise had gained a sentence that allowed it.

**How it shows.** A follower reads an entry that is then lost with its region's disks. Its next call gives the whole stream again.

**Cause.** That is the price of [F8](F8-follower-skipped-entries.md). Nothing says whether the lost writes had a removal, and so whether an entry now lies behind the cursor.
A cursor of 64 characters cannot list what it has given.

**What was tried.** To go on from the old place, as before F8, skips entries, which is worse. F8 has the other options.

**No cursor of bounded length can mend it.** Let a stream have 1,000 entries in every region. A cut-off region removes any subset of them, and a follower there then reads to the end, as it must be able to in a cut.
The region loses its disks, so all 1,000 are back, and the follower is owed exactly that subset. Every surviving disk is the same for all 2^1000 subsets, and a cursor has 384 bits. So two subsets share a cursor, and one of those followers gets a gap or a repeat.

What is left to try is narrower. A cursor that named the latest removal which it had passed need not start again if only additions were lost. It [has no bits to spare](F8r-power-cut-restarted-followers.md) for that.

**One loss can cause many repeats.** A follower that goes to and fro between a struck region that still serves and the others starts again at each return.
An oracle that excused one repeat for each step of a recovery showed that, in 1 of 40 seeds with only the faults that lose writes. So the seeds' oracle does not count repeats.

**Test.** `TestAFollowerGetsNoEntryTwiceAfterALoss` is marked as a known bug.

## How it ended

The argument above shows that a short cursor cannot go on exactly. It does not show that the cursor must start again in silence. It now gets
`LOSTPLACE`, and the application decides. The clients' followers end with that error. To have them start again with a flag set, as the change feed does,
was rejected: every program that exists ignores the flag, and would get the same silent repeats.

Entries that were added during a restore came twice for another reason. A cursor whose `COUNT` stops among newly restored entries has to go back there.

| option | verdict |
| --- | --- |
| Ignore `COUNT` among restored entries | One reply could be a whole stream |
| Refuse whenever the cursor would go back | Every follower of a restore would be refused at each page, though it would repeat nothing |
| **Refuse if it may have had a later entry (built)** | A restore with no other writer refuses nobody |

The simulator's oracle now allows no repeat at all. It allows `LOSTPLACE` only after a loss and never for the cursor `0`, and at the end each follower must have
had every remaining entry since it last started. The change feed needed nothing, since its reply says when it has restarted.
