# W31: A key that a reader found expired comes back

What stays of this is [an assumption](../assumptions.md), and its test is marked with `known.Limit`.

**Found by** an independent reading of the promises against their history. It had been added as a limit, which narrowed P90.

**How it shows.** `us` extends a key while `ap` is cut off. A reader in `ap` finds it expired, and after the heal reads it again, with the same token.

**Cause.** P90 asks that a key expire on time in a cut, only by its latest deadline, and for good. `ap` cannot tell this run from one with no extension, so it must
give the same answer in both.

| option, not built | against |
| --- | --- |
| The expiry wins at the heal | It loses the acknowledged extension, and the key's content (P3). That was [F1](F1-extended-key-destroyed.md). |
| `ap` keeps the key, or refuses to read it, until the heal | Nothing would expire in a cut (P90), or its clients would not be served (P10). |

**Test.** `TestAKeyThatAReaderFoundExpiredStaysGoneAfterAHeal` is marked as a known bug.
