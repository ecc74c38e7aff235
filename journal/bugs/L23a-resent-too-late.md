# L23a: The Node example added an item twice after a long stall

**Found by** a tester of the clients, on real processes.

**How it showed.** A node stalled for 36 minutes with requests in flight. When the connection broke, ioredis sent them again, and 15 carts got two lamps for one.

**Cause.** The example relied on `ONCE` to make that safe, but the library sets no limit on a command's age.

**Fix.** The example turns resending off, and gives up on a command after ten seconds. [The page on clients](../../docs/clients.md) tells other users of stock clients.

**Test.** `TestTheNodeExampleSendsNoWriteAgain`. The stall of 36 minutes was not run again.

**Cost.** A broken connection gives the shopper a 503, after ten seconds, where the request used to go on.
