# F5v: A key that both sides left to expire never does (open)

**Found by** an independent test of the core, and then shown in the simulator.

**How it shows.** A session has 15 s. In a cut, `us` shortens that to 1 s, and 2 s later `ap` adds to it. After the heal it has no deadline.

**Cause.** The later deadline replaced the longer one, and the write then cancelled it, as it must.

**Not tried.** The write's [binding](F5-lives-of-a-key.md) has the longer deadline. Whoever clears the cancelled one could put that back.

**Test.** `TestAKeyThatBothSidesOfACutLeftToExpireDoes` is expected to fail.
