# U6: A repeat of the manual's checkout emptied the buyer's new cart

**Found by** an independent test of the clients, on real processes.

**How it showed.** She bought a mug, and added three more. The old form was sent again, and the three were gone. The order's date in her history moved too.

**Cause.** The recipe deleted the items' fields after every `placed`, and took the items and the time from the repeat.

**Fix.** A second script subtracts the order's quantities from the cart once, and records that in the cart's slot. The steps after the order use the details that the first attempt stored.
Skipping those steps in a repeat would leave them undone after a crash. A field for each unit, as in the example shop, needs no script, but would not work on carts that follow the manual.

**A test of that fix found two more wrong carts.** The script used `HINCRBY` with a negative number, and a concurrent `HDEL` removed only the additions that it had seen, which left -1 mugs.
It now deletes the field and adds what is left, so the worst outcome is that the unbought rest stays. In a partial session the script found no field but still recorded the order as taken.
It is now left for a repeat if the session is incomplete.

**That left a removed item in the cart,** in 9 of 20 races, since adding what is left is a write that the removal has not seen. No write to the field commutes with its removal. But a subtraction leaves a sign of the race, which an addition does not.
So the script subtracts again, and `read_cart` deletes whatever is below one. The checkout calls it last, and pages call it for a removal that comes later from another region. A repeat of an order that the earlier recipe placed no longer raises `KeyError`.

**Also mended,** from the same report. An empty cursor is a stream's start in every client. A listing of the change feed no longer waits 5 s on a page with no keys.
The manual now covers raw commands, following in a handler, the login on `dev`, and eventual reads' tokens.
That handler at first caught no error, so under Express 4 a user who left ended the process.

**Tests.** `TestTheManualsCheckoutSurvivesACrashAtEachStepAndLateRepeats`, and the shared cases `threads` and `empty listing`.

**Cost.** A second round trip between regions in the recipe, and a small key for each order.
