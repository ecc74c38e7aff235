# L11b: a struck machine erased its copy as it started

**Found by** a developer who was making or attacking a related fix.

**How it showed.** By reading, and then in a script. A machine was struck, and its shard moved elsewhere. Started again, it erased the only copy of a write, and made no `struck-N`.

**Cause.** A node set its stores aside when it [took a map](L11-struck-pair.md) that said that it was struck. But a real node asks its peers for the latest map before its core starts,
and the core then erased whatever that map did not give it. The simulator started every node from the founding map, and so never did this.

**Fix.** If the map that a node starts with says that it was struck, and the one in its store does not, the erasure waits until the stores have been copied.
A simulated disk now keeps a map beside its stores, as a data folder does.

**Test.** A third case of `TestAStruckCopyIsSetAsideBeforeItIsGivenUp`.

The map no longer says who was struck: [no copy is erased](L1m-map-given-up.md) until its own log lets it go.

**Cost.** None.
