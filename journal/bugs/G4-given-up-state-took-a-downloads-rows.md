# G4: A damaged state that was given up could take the rows of a broken-off download

**Found by** an independent test of the storage engine, by reading. It was not seen on real processes.

**Cause.** The empty state began in the next generation, which is also where a download puts its rows. Their deletion had only been queued, so a slow disk or a power cut could leave them in the new state.

**Fix.** The empty state skips that generation.

**Tests.** `TestAStateThatIsGivenUpTakesNoRowOfADownload`, which puts the stray row there itself.

**Cost.** None. It needs no version.
