# S101: `erase` left the names of deleted rows in Pebble's manifest

**Found by** a reading of the manual, which promised that a set's members go and also said that a few names stay.

**How it showed.** A row was written, flushed, deleted and purged. Its name was still in `MANIFEST-N`. A member is the name of its row, so a
node that had kept its keys in Pebble, before version 5, could say Done with a few members on its disk until it had restarted twice. On a newer node those names were only keys'.

**Cause.** The manifest is a log of changes, each with the first and last row of a table. Pebble begins a new one only when it opens or at 128 MiB, and keeps the one before.

**Fix** (`pebblestore/purge.go`). A manifest now ends at 256 KiB. Once a purge has rewritten the tables, it flushes the deletion of one long, unused name until every earlier manifest has gone.
The sorted runs needed nothing: once a table has been merged whole, its catalog has only the bounds of live rows, and Pebble is purged after that.

**Test.** `TestAPurgeLeavesNoNameOfADeletedRow`.

**Cost.** Each purge makes about 16 more flushes. Pebble also waits for as many changes as it has tables, so a store of a thousand tables can take some minutes more. The format is unchanged.
