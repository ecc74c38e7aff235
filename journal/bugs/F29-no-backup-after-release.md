# F29: No backup or export could be taken after `release`

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** With two machines of `us` dead, `backup --without us` worked. After the `release` that `status` advises, and one checkout, it failed with `BEHIND`.

**Cause.** The other shards then show writes of `us` from beyond the end of the released shard's stream. Every shard had to reach that time, and this one never can.

**Fix.** For a shard that is released in the region left out, each step asks only for what has arrived, and at least for all that either other region shows. None of that shard's visible writes can depend on more.
A write of another shard can, if the stopped machines have writes that no other has. The tool names each such shard. Cutting the backup off where the stream ended would keep every cause, but lose strong writes.

**Tests.** `TestARegionWithReleasedShardsCanBeLeftOut`. It shares its setup with `TestARegionThatDiedPiecemealCanBeLeftOut`, which now waits for states in place of three sleeps, and demands `BEHIND` where any error used to pass.

**Cost.** Such a backup may lack a cause that only the stopped machines have. The cluster refuses those tokens, but a restored one cannot.
