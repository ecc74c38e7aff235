# A52: A power cut never ended if the region that had missed a replacement started first

**Found by** a tester of the fix for [L1n](L1n-holders-removed.md), which caused it.

**How it showed.** ap was down while every machine of us was replaced. After a power cut it started first, and no region served until it was restarted.

**Cause.** ap needed the word of both other regions for the map, and a running node hears only machines that its own map lists. None of us was left.

**Fix.** Two machines are now enough for that map ([A50](A50-region-refused-the-present-map.md)). For one that needs more, the sender says of every region whether it hears most of it with the map, and not only of its own.

**Test.** `TestAPowerCutEndsThoughThoseThatMissedAReplacementStartFirst`.

**Cost.** None. A sender hears abroad only the machines with which it shares a shard. So in a large cluster a machine that knows nobody of two regions, one of them its own, may still need a restart, at which it asks every configured node.
