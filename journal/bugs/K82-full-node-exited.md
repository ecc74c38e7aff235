# K82: A node with a full disk exited at every start

**Found by** an independent test of recoveries, on real processes with small volumes.

**How it showed.** After `token-key rotate` or `drain`, a node with no free block ended with `identity.json.new: no space left on device`.

**Cause.** A starting node takes its peers' later map, and failed if it could not save that. A running node only warns of the same failure.

**Fix.** It goes on with the map in memory, waits for room to open its stores, and saves the map then. A map that raises the version's floor must still be saved first, or an earlier release could misread the stores.
A full node that had missed that one change at first still exited. It now waits for room to save it.

**Tests.** `TestANodeThatCannotSaveALaterMapStillStarts` and `TestAFullNodeThatMissedARiseOfTheFloorWaitsForRoom`.
