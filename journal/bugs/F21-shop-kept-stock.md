# F21: the shop kept the stock of an order that was called off

**Found by** an independent test of the clients, on real processes.

**How it showed.** A node lagged by 1.8 s. An order closed as "Interrupted", and its five vases stayed off sale for ten minutes.

**Cause.** The sweep released before the slow request had reserved. The request then lost its compare-and-set, and gave nothing back.
The shop's test had excused this: it released such reservations itself before it counted.

**Fix.** A request that finds its order called off releases its items. That is not enough, since it can crash first, or its `RESERVE` can end in doubt and take effect later.
A released id can reserve again, so the store offers no fence. So a request may reserve for only a minute, and a sweep keeps each order that it has dealt with in `watched`, and releases again every few seconds for six minutes.

**Tests.** `TestCheckout` no longer releases anything, and has a case in which the late request crashes.

**Cost.** An interrupted order, or the loser of a double click, takes about 60 more looks, each with a strong read and a release for each product. An ordinary order costs the same.
