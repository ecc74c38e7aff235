# O20: An import fails while one node of its region lags by 2 s (open)

**Found by** an independent test of the import, on real processes.

**How it shows.** With one node 2 s behind, an import of 200 keys carries none, and exits with 1 after a minute. Version 5's tool failed in three runs of five. A lag of 1.5 s only makes it slow.

**Cause,** from reading the code. Lookups go only to the node that the routes name. That node answers `NOQUORUM` at the default timeout, and no other holder is asked.

**Why it is open.** The `FRESH` read could go to any node. But the reads after it are bare, so as to see all that the region has acknowledged, and they follow the routes. Both need a way to fail over, and no fix has been tried.

**Test.** `TestAnImportAsksAnotherHolderIfOneLags` shows it for the `FRESH` read, against scripted nodes.
