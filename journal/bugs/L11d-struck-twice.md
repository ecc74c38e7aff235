# L11d: a process that was struck twice erased the second copy

**Found by** a developer who was making or attacking a related fix.

**How it showed.** By reading, and then in a script. A machine was struck, came back, set its stores aside and rejoined. Later it acknowledged a write that no other disk kept, was cut off, and was struck again.
Its shard moved. After the heal it erased the shard, and its one `struck-N` lacked the second write.

**Cause.** Before it took a map that said that it was struck, a node asked only whether its process had ever made a copy.

**Fix.** The copy must be later than the last change to each log that the map takes away.

**Test.** `TestAMachineThatIsStruckTwiceSetsBothCopiesAside`; the mutant is `struck-twice`.

**Cost.** A struck machine that returns while its shards are moving away may make more than one `struck-N`.
