# L17: a node set aside the last copy of a write, and its region went on without it

**Found by** the review of 0b1e928.

**How it showed.** In a cut, two machines acknowledged a write. One then lost its disk, and a bit flipped in the other's `identity.json`.
After the heal `status` said `Healthy` and the write read as nil. It was intact in `damaged-1`, which the log and the guide said to delete.

**Cause.** Any damage moved both stores aside. The node then answered as one with an empty disk, so rule 3 counted it as heard from.

**Fix.** A node sets aside only what is damaged, and is absent from every poll until it has that back (`consensus/damage.go`).

| damaged | what the node does |
| --- | --- |
| the identity file | goes by a second copy in `stores/`, and writes the first again. With no copy to say whose the data is, it refuses to start |
| the state store | keeps its logs. Each rejoins a leader, or else takes the earlier entries and the state of any member whose log meets its own, and is then as it was before |
| the log store | starts each log from its last checkpoint, and marks it in the new store. The mark ends when the member has rejoined a leader |

Otherwise the group waits. `status` names the node, and `tidemark strike` of it, while it runs, gives up only the damaged part.
A download now writes its mark last, so that a generation with a mark is whole even when no log says so.

**Tests.** `TestADamagedStateCostsNoWriteInTheLog`, `TestADamagedMachineIsNotHeardFromUntilItIsStruck`, `TestADamagedIdentityFileCostsNoStore`,
`TestNoDamageLosesAWriteWithoutAStrike` (run once with 300 seeds), `TestNoDamageInAMoveLosesAWriteWithoutAStrike` (likewise), `TestAMachineThatAShardMovedToKeepsItsStateWhenItsLogIsDamaged`
and, on real processes, `TestStatusSaysThatAShardWaitsForDamagedData`. The mutants are `damaged-heard`, `damaged-forgotten`, `damaged-checkpoint` and `damaged-earlier`.

**Cost.** A group that has a damaged member and needs rule 3 now waits for an operator, unless the member can mend itself. With one machine
to a region that is so for any damaged store. The data folder's format is 5, answers have one more field, and there are two new messages.
A strike of a log that nobody could mend drops that log's entries, which no state was left to apply to.
