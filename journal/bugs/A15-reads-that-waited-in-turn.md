# A15: reads that had found no room each waited their whole timeout in turn

**Found by** a tester of the clients, on real processes.

**How it showed.** In a cut, one connection pipelined twenty large reads, and twenty small ones with a token from the other side and `TIMEOUT 1000`. The last reply came after 20.7 s.

**Cause.** Once a reply finds no room, later reads are put off, and run one at a time as the client takes the replies. Each then got its whole timeout.

**Fix.** Each gets what is left of it, and at least a second, since the delay may be the client's own. Behind a call that has failed, it gets at least a quarter of a second.
Once such a read has failed too, those that are overdue are answered only if they are of one small, cached key, and otherwise get `OVERLOADED`.
The first form had no quarter of a second. A second tester showed that one stale token then had two dozen sound reads refused.

**Test.** `TestReadsThatWaitTheirTurnShareOneTimeout`.

**Cost.** A read that was put off can still wait that much past its timeout. Behind two failures, overdue reads are refused that would have been answered late.
