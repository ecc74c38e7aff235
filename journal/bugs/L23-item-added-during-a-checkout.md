# L23: The checkout example lost an item that was added during a checkout

**Found by** a tester of the clients, on real processes.

**How it showed.** A shopper added a second lamp while an order for the first was under way. The order had one lamp, and the cart was left empty. The store did as it was told.

**Cause.** The cart had a count for each item, and the checkout removed the whole field.

**Fix.** In both examples each addition is a field of its own, and an order removes the fields that it read. That is safe to repeat in any region. Subtracting the count would not be: two orders of one cart would leave it below zero.

**Test.** `TestTheExamples/what_is_added_during_a_checkout_stays`.

**Cost.** A field for each unit, and their names in the order. A cart that the earlier examples made is misread.
