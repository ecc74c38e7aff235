# A32: of two commands that edited the users or the certificates at once, one was lost

**Found by** a tester of operations, as a lead that a developer reproduced.

**How it showed.** A dozen `tidemark user add` ran at once. Some printed a password for a user who was not in the file afterwards, and some failed on each other's draft.
A `user remove` or a `certs --revoke` could be undone in the same way, after it had reported success.

**Cause.** Each read the file, changed it and replaced it, with no lock.

**Fix.** `user` and `certs` take turns, by a lock on a file beside the one that they edit (`durable.Edit`). It ends with its process. An editor that a person runs does not take it.
Token keys never had the fault: they are in the shard map, which is changed only if it is still the one that was read.

**Test.** `TestCommandsThatEditTheSameFilesAtOnceLoseNoChange`.

**Cost.** A command waits up to 30 s for another, and then fails without a change. `certs` needs to write in its folder even if nothing is lacking.
