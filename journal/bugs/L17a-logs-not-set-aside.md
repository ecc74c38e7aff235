# L17a: Two ways in which a log was given up without being set aside

**Found by** a developer who was making or attacking a related fix.

**How it showed.** A strike of a node with a damaged state erased its log, which was sound and had the only copy of a write. And a struck machine on a slow link, whose copy was not yet made, lost its log in a bootstrap.

**Cause.** Only the damaged store had been set aside. A proposer sends a slow participant its log unasked, and the wait for the copy came before the asking.

**Fix.** A log without a state is copied to `struck-N` before it is given up. A struck participant is sent nothing unasked.

**Tests.** `TestALogThatNobodyCanMendIsSetAsideBeforeItIsGivenUp` and `TestAStruckCopyIsSetAsideBeforeARecoveryReplacesIt`.

**Cost.** The strike of a damaged state takes effect only once the copy is made.
