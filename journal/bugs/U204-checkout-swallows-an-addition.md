# U204: The manual's checkout can swallow a later addition (open)

**Found by** an independent test of [U6](U6-checkout-emptied-the-cart.md)'s fix, on real processes.

**How it showed.** She had 3 cups and ordered 2 in `ap`. That was cut off, and a worker in `us` finished the order. She removed the line, and added 2 cups. After the heal her cart was empty.

**Cause.** The recipe subtracts the order from the line. Her `HDEL` had not seen the subtraction, so it stayed, and cancelled her addition.

**Why it is open.** No recipe can be right while a line is one counter. If she removes 3 cups and adds 3 again, the merged line is 1, just as if she had done nothing, and the right answers are 3 and 1.
The fix is a cart with a field for each unit, as the example shop has, but the manual's other examples count with `HINCRBY`.

The earlier recipe is not restored, since it was worse. It left a removed item in the cart in 9 of 20 races, and took only a removal. This takes a removal and then an addition, both before the subtraction arrives.

**Test.** `TestTheManualsCheckoutLeavesALineThatWasRemovedAndAddedAgain`, which is expected to fail.
