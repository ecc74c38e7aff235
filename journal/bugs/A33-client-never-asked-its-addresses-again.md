# A33: the Go client was stranded once every node that it had learnt was gone

**Found by** a tester of the clients, as a lead that a developer reproduced.

**How it showed.** A client was given a name that follows a region's machines. When all the machines that it knew were replaced between two of its refreshes, as when a region is rebuilt, every call failed until the process was restarted.

**Cause.** The first answer to `CLUSTER SLOTS` took the place of `Options.Addresses`, which were never used again.

**Fix.** When no node that it has learnt gives routes within four seconds, the client asks its addresses. They come second because one of them may be a machine that has left and still has an old map.

**Test.** `TestAClientWhoseNodesHaveAllBeenReplacedAsksItsAddressesAgain`. It costs nothing.
