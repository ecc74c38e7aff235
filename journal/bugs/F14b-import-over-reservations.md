# F14b: An import over open reservations made stock

**Found by** an independent test of import and export against real Redis and Valkey servers.

**How it showed.** A count of 5 had 2 reserved. `import --replace` set it to 5, and it was 7 after the release. Nothing was named.

**Cause.** A release adds to whatever count the key then has, and the import could not see reservations.

**Fix.** `LOCATE` says whether a shard has open ones. Before an import writes a count to such a shard, it lists them as an export does, and names each key that has any. That covers a deleted key too.
Only an admin can list them. For another user, a count in such a shard is named if it would be overwritten. A missing one is written, since otherwise no count could be imported beside a working shop.

A conditional write would be exact, but a key's open reservations are not counted, and lie among up to millions of confirmed ones.

**Tests.** `OpenReservationsAreNamed` in `TestImportAndExport`.

**Cost.** One `LOCATE` for each slot that has a count. With the other fixes of the import, 20,000 counts took 0.7 and 0.9 s, against 0.6 and 0.7, on three cores. A listing needs all three regions. A reservation that is made during the import is not seen.
