# O20: An import failed while one node of its region lagged by 2 s

**Found by** an independent test of the import, on real processes.

**How it showed.** With one node 2 s behind, an import of 200 keys carried none, and exited with 1 after a minute. Version 5's tool failed in three runs of five.

**Cause.** Lookups went only to the node that the routes name. That node answered `NOQUORUM` at the default timeout, and no other was asked.

**Fix.** Any node can serve a bare or `FRESH` read of any key. So after a refusal all lookups go to one other node for 30 s, and to the next if that refuses too. The routes have also come to leave out a slow machine, once it has been noticed.

**Cost.** For those 30 s, one node takes all the lookups.

**Test.** `TestAnImportAsksAnotherHolderIfOneLags`, against scripted nodes.
