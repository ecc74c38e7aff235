# L3b: A machine that was put back got its proof again without catching up

**Found by** a developer, with the simulator's seeds or storms.

**How it showed.** `simulate --faults replace --nodes 3` lost acknowledged writes in about one seed of 25, with one disk gone and the write on a sound one. Scripts then found two more ways.

**Cause.** Only the others' records [refuted its memento](L3-replaced-machine.md), and three things name its life again before it has caught up. Each may be all that happens:

- A leader that does not know that it is deposed logs a swap for it, which never commits.
- A witness promises a bootstrap that it takes part in, and the proposer stops.
- The register names it as a founder, and the proposer stops. Two such machines then went on with no doubt, served old data, and forked the region's stream.

**Fix.** The machine gives its proof up first, in its memento, until it next runs Raft. It does so before it asks to join a leader whose answer refutes it, and before it promises or proposes a bootstrap that took its disk to be behind.
Listing the earlier lives in each answer was tried. That mends only the first way.

**Tests.** `TestADeposedLeaderDoesNotVouchForAMachineThatWasPutBack`, `TestARecoveryThatFailsGivesNoProofBack` and `TestAnUncleanRecoveryThatFailsGivesNoProofBack`.

**Cost.** A prepare has one more field.
