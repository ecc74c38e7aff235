# L3e: A prepare that only the witness got gave the proof back

**Found by** a developer who was making or attacking a related fix.

**How it showed.** A witness knew of a machine's successor only by a promise. The old machine was put back, and the third proposed a bootstrap with both. The prepare to the old machine was lost, and the proposer stopped.
The other two went on without it, and a write that it had acknowledged was gone for good.

**Cause.** The old machine [gives up its proof](L3b-proof-given-back.md) when its own prepare comes. But the witness's prepare had already put the old life in the successor's place.

**Fix.** A later promise erases nothing. A name that a member has promised under two lives counts against both, until that member next runs Raft.

**Test.** `TestAPrepareThatOnlyTheWitnessGetsGivesNoProofBack`.

**Cost.** A machine that reboots between two bootstraps may have to catch up before its proof counts again. See also [L3h](L3h-rival-of-itself.md).
