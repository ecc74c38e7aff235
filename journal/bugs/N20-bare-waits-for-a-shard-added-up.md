# N20: Pipelined bare commands each waited a whole timeout for the same shard

**Found by** a reading of the journal against the promises.

**How it showed.** Each bare command that was pipelined to a shard which gave no answer took 2 s of its own.

**Cause.** Only a wait for the connection's token [was shared](P28-bare-waits-added-up.md).

**Fix.** Once a command has waited in vain, those that were held meanwhile for the same log get its refusal if their time is up. Those for other logs get what is left of their time, and at least 250 ms, or 500 ms if they are strong.

**Cost.** Behind such a failure, a command that needs longer than that fails too. Each further shard that gives no answer still adds that much.

**Test.** `TestBareCommandsDoNotEachWaitOutTheSameShard`.
