# F35: the shop was slow to end interrupted orders, and missed one

**Found by** an independent test of the clients, on real processes.

**How it showed.** After a shop was killed with 100 checkouts under way, the last ended in 40 s, and not 8. A shop that died just after it had saved an order left it open.

**Causes.** A sweep took orders one at a time. And an order was saved before it was listed, lest a sweep drop the entry of one that was about to exist.

**Fix.** A sweep takes up to 1,000 orders from each list at once. An order is listed first, which is now safe, since [sweeps watch an entry](F21-shop-kept-stock.md) until its request can do no more.

**Tests.** `TestCheckout` demands a closed order after a crash at every step. `TestASweepTakesItsOrdersAtOnce` answers no order until all have been asked for.
