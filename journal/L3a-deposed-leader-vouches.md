# L3a: A deposed leader vouches for a machine that was put back

**How it showed.** `simulate --faults replace --nodes 3` lost acknowledged writes in about one seed of 25, with one disk gone and the write on a sound one.

**Cause.** A leader is cut off for a moment, and the replacement and the third machine acknowledge a write. Both stop, and the old machine is put back.
The leader does not know yet that it is deposed, so it takes that machine's request to join, and logs a swap that is never committed.
Its logged history then names the old machine's life again, so nothing refutes that machine's memento, and the two count as a proven majority.

**Fix.** Open. In a trial, an answer also listed the applied lives that a logged swap would replace, and any other life refuted a proof. The test and 120 such seeds then passed.

**Test.** `TestADeposedLeaderDoesNotVouchForAMachineThatWasPutBack`, which fails on each of its five seeds.
