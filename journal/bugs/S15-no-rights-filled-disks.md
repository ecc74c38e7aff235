# S15: A user with no rights could fill every disk

**Found by** an independent test of transactions and scripts, and one of the operator's tools.

**How it showed.** Forty `EVAL_RO`s of 250 bytes, each with a `ONCE` id, added 150 MB to each of nine disks. A script with no keys also put its arguments in every log.

**Cause.** Rights are checked key by key, and a reply was kept whatever its size.

**Fix.** A transaction that cannot write enters the log without its id. From version 6 one that names no key does not enter it at all: one replica runs it as a strong read, at its ration's expense. Until then a user with no prefix is refused. A kept reply may be 2 MiB larger than its request. To refuse such users for good was built first, but it took away something that the manual allowed, for no more safety.

**Tests.** `TestOnlyAWriterHasItsReplyKeptAndNotAllOfALargeOne`, `TestNoScriptOfAUserWithNoKeysIsLogged`.

**Cost.** A repeat of a read-only script runs it again, and a repeat does not get a reply of over 2 MiB. Any user can still push others' scripts off a node's shelf, which costs those a `NOSCRIPT`.
