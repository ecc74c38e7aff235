# L3e: A prepare that only the witness gets gives the proof back

**How it shows.** A witness knows of a machine's successor only by a promise. The old machine is put back, and the third proposes a bootstrap with both. The prepare to the old machine is lost, and the proposer stops.
The other two go on without it. Its acknowledged write reads as nil with its token, and is still gone 30 s after it has returned with its disk.

**Cause.** The old machine [gives up its proof](L3b-proof-given-back.md) when its own prepare comes. But the prepares all go at once, and the witness's already puts the old life in the successor's place.

**Open.** The witness must not be asked until the old machine has promised.

**Test.** `TestAPrepareThatOnlyTheWitnessGetsGivesNoProofBack`, marked as known to fail.
