# P38: A node that started after a strike never learned of it

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** `eu-1` and `eu-2` lost power, `eu-1` was struck, and `eu-2` then started. Three shards of four still waited for `eu-1` 45 s later. A second strike ended that.

**Cause.** The tool told only the processes that answered, and each kept the order in memory. The member that must propose a bootstrap may be none of those.

| option | verdict |
| --- | --- |
| Tell the operator to repeat it | A strike is promised to last until the machine is heard from |
| Keep it on disk, or in the map | A snapshot would bring back a strike that had ended. The map needs a strong log, which may be what waits |
| Every node that has a strike passes it on | One that was cut off while the machine returned would revive it, and later writes could be given up with nobody's word |
| Only a witness passes it on (chosen) | |

**Fix.** A node tells each neighbour that has just started of its strikes, and of their ages. It stops for good if it loses touch with a region or with most of its own, or if a peer hears the struck machine.
The receiver takes none whose machine it has heard since the order. `core/node/strikes.go` has the rules.

A wrong guess: that any peer's list of links could be believed. A process that has just started lists everyone, so one restart ended every witness.

**What stays.** A strike must be given again if every node that has it has restarted at once, or has been through a cut. `status` then asks for it.

**Tests.** `TestAStrikeReachesAMachineThatStartsAfterIt` and `TestAStrikeIsNotPassedOnByANodeThatMissedTheMachinesReturn`. The mutants are `strike-untold` and `strike-revived`.

**Cost.** A new message, from version 4. Nothing is sent while nobody is struck.
