# B1: a token that showed half of a transaction

**Found by** an independent review of the design, and seen once by an independent record of clients' requests. It took no fault.

`MSET a paid b paid` was agreed. A causal `SET a other` then raced with a strong `SET a taken GET`, which answered `paid`. With that reply's token, `GET b` gave nil.

**Cause.** The later causal write covered the transaction's cell of `a`, so the region lacked nothing of that key. The code took the key's own vector to stand for its tie, in two places.

- A call that expected an echo skipped the bundle, found nothing to publish, and answered.
- A bundle left `a` out, and noted the tie as shown. The next reply for `a`, and its next publication, had a vector from before the bundle.

**Fix.** The note that a tie shows keeps the past in which it does. Every later reply and publication of a tied key joins that past, and so does the command that ends the tie.
An echo is awaited for the whole bundle. `Replica.conclude` alone chooses a strong reply's vector, and asserts that the key has no earlier tie that the region may not show.

**The same elsewhere.** `RELEASE` on a counter that had been deleted and collected changed no cell. Once the tie had ended, nothing kept the key's vector, and `RESERVED` showed the release
to a region that lacked the rest of the transaction. From version 6 such a command leaves a tombstone.

**What was not done.** To drop the echo for tied keys costs transactions a second round trip. To join the region's whole past into replies mends neither the echo nor weaker readers.

**Cost.** 24 bytes for each tied key. The strong leader's region now compares a bundle's keys before it awaits an echo.

**Tests.** `TestEveryReplyThatShowsATransactionHasATokenForAllOfIt` and `TestAReleaseFromAMissingCounterLeadsToTheRestOfItsTransaction`.
