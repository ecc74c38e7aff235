# A15: reads that had found no room each waited their whole timeout in turn

**Found by** a tester of the clients, on real processes.

**How it showed.** In a cut, one connection pipelined twenty large reads, and twenty small ones with a token from the other side and `TIMEOUT 1000`. The last reply came after 20.7 s.

**Cause.** Once a reply finds no room, later reads are put off, and run one at a time as the client takes the replies. Each then got its whole timeout.

**Fix.** Each gets what is left of it, and at least a second of it, since the delay may be the client's own. After any call of the connection has failed, those that are overdue get an answer only if that takes no waiting, and otherwise `OVERLOADED`.
So a read whose turn came late, behind calls that succeeded, can still wait a second more.

**Test.** `TestReadsThatWaitTheirTurnShareOneTimeout`.

**Cost.** An overdue read that needs the disk or another node is refused behind a call that failed, where it might have been answered late.
