# F6b: A `DEL` of several keys under a used id advised a retry that could not work

**Found by** a reading of [F6's fix](F6-one-id-for-two-commands.md), and then shown on real processes.

**How it showed.** After `ONCE x SET a 1`, `ONCE x DEL a b` deletes `b` alone. It got `UNKNOWN`, with the advice to retry under the same id, and so did every retry.

**Cause.** The advice was the same whatever had stopped a key.

**Fix.** If any key got `ERR`, the reply quotes that error, and says that no retry under this id can complete the command.

The class stays, and so does the deletion of `b`. Each key is a request of its own, and `UNKNOWN` is the one error that allows part of a write to have been applied.
To refuse the whole command, every such `DEL` would first have to ask all its shards about the id, and another write could still take the id between the two rounds.

**Test.** `TestADeletionIsRefusedOnlyIfEveryKeyIs`.

**Cost.** None. Tidemark's clients still retry it until their timeout, and then report this error.
