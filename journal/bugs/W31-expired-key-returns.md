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

## A second reading

The argument holds in a cut. It does not hold with no fault, which is now [a bug of its own](X102-extension-at-the-last-moment.md).

Two more things follow such a return, and neither is forced. What `ap` added meanwhile goes at the extension's deadline, and a `DEL` in `ap` that answered 0 removes the extended key.
An addition that makes a key could ignore every choice from before it, and a `DEL` could leave what is hidden. But both are kept, as merge rules, because they leave what one server would hold after the same commands at the same times.
The alternatives would keep part of a session for good, and undo a logout.
