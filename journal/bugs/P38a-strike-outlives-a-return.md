# P38a: A strike outlives a return behind a cut

**Found by** the developer who took out [the attempt at P38](P38-strike-missed-a-starting-node.md), in the simulator. It was not run on real processes.

**How it showed.** Two of `ap`'s machines are cut off and stopped, and one is struck. Both start again behind the cut, and acknowledge a write. They lose power, and the other returns on an empty disk.
The third machine goes on without the struck one, which has the write, and answers the writer's token with the old value.

**Cause.** A node ends a strike only when it hears that machine itself.

| option | verdict |
| --- | --- |
| End it too when a machine of that region returns which was silent at the order | Built. It mends the script, and about 200 others still passed. But by reading it misses a pair that is cut off only after the strike, and it makes P38 wider. Left out, with no seeds run |
| End it whenever any such machine has been silent | Exact, but every restart would then end a strike |
| Let it lapse after two minutes, as `trust-disks` does | Only narrows the bug |
| Have it cover only the logs that wait when it is given, in the history that they then have | Not enough. The log was waiting, and a partner that returns on a snapshot has the very history that it had then |
| Ask whether each member's process was first heard before the order | Needs no message. But a strike that is given just after a start, or during a cut, would count for nothing |
| **Have each answer list its process's strikes (chosen)** | Exact, and reads no clock. A promise checks the process's ID, and so the list too |

**Fix.** A member is a *witness* of a strike if its disk is proven or trusted, or if its present process took the order. Either way it has all that it has acknowledged since.
A strike counts for nothing in a log while running members that are no witnesses could be a quorum with the silent ones. `status` then asks for it again.
Machines outside the roster that may have had a vote are counted likewise. `recovery/strikes.go` has the rule.
A plain strike now also withdraws an earlier word that the machine is powered off, which it would otherwise renew.

**The other uses of a strike** are as they were. A write-off follows a founding of the strong log, which has heard the region or has passed this rule.
A silent neighbour in a cut, or a map that abandons a machine, lets no log lose entries without it either.

**What no rule can see.** Machines that are a quorum by themselves have no witness, which is why they need `--powered-off`. That word must stay true until the wait has ended.

**Cost.** Version 4: a few bytes in answers to probes and censuses, only while a strike is in force. Nothing on a request's path.
A strike that came before a partner's reboot used to work if a node that was told happened to propose. Now it never does ([P38](P38-strike-missed-a-starting-node.md)).

**Tests.** `TestAStrikeGivesUpNoWriteOfAPairThatReturnedBehindACut`, `TestAStrikeGivesUpNoStrongWriteOfARegionThatReturnedBehindACut` and `recovery/strikes_test.go`.
The mutants are `strike-outdated` and `strike-outdated-outside`.
