# F17a: An import beside two slow wall clocks dropped live keys

**Found by** an independent test on real processes, before any release had it.

**How it showed.** Two of a region's three nodes had wall clocks an hour slow. An import from Redis took all 100 sessions with 30 minutes left for expired, and exited 0.

**Cause.** Since [F17](F17-import-misread-deadlines.md), the tool turns the time that a key has left into a date by the middle `TIME` of one region. That was each node's own wall clock,
but the cluster reads a date by the clocks of all three regions. Any client that made an `EXAT` from `TIME` had the same fault.

**Fix.** `TIME` gives the present by which the node reads dates. A new field in `INFO` would have mended only the tool.

**Cost.** One atomic store each time that a lane reads the clock. `TIME` no longer shows a wrong wall clock, which `status` does. Nodes of 288c6e3 answer as before, so import only once they have all been restarted.

**Test.** `TestOneRegionsWrongClocksChangeNoLifetime`. The first case passes.
