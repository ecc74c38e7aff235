# L11c: a struck machine that was removed and added again erased its copy

**Found by** a developer who was making or attacking a related fix.

**How it showed.** By reading, and then in a script. A machine with the only copy of a write was struck, and its shard moved. While it was still off it was drained, removed and added again.
It then [started with its peers' map](L11b-struck-copy-erased-at-start.md), erased the shard, and made no `struck-N`.

**Cause.** The map's note that the node had been struck is all that tells it so, and `add` replaced the node's whole entry with what the configuration says.

**Fix.** `add` keeps that note.

**Test.** `TestAStruckMachineThatIsRemovedAndAddedAgainSetsItsCopyAside`.

The map no longer has that note: [no copy is erased](L1m-map-given-up.md) until its own log lets it go.

**Cost.** None.
