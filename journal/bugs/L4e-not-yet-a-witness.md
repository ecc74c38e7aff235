# L4e: a process that had yet to hear a node passed for its witness

**Found by** a developer who was making or attacking a related fix.

**How it showed.** An attack on [L4a](L4a-suspended-with-no-witness.md), in the simulator. A suspended machine woke with an old attempt, beside peers that had just restarted, and heard them a second before they heard it.
It forwarded the attempt in between, and the stock went down twice.

**Cause.** The rule compared a write's start with the time at which the peer first knew this node. Until the peer had said so, that time was zero, or was that of its earlier process, and every write passed.
But one frame from a process is enough to address it.

**Fix.** A process that has not shown that it hears this one is no witness, and a member that nobody has heard forwards no write with an id.
Such a write now goes to another of the shard's machines if one will do, and is refused only if none will.

**Tests.** `TestAMachineThatWasSuspendedPassesNoWriteToAProcessThatHasYetToHearIt`, `TestAMemberThatNobodyHasHeardPassesOnNoWrite` and `TestAWriteWithAnIDGoesRoundAProcessThatIsTooNewForIt`,
each of which failed without its part. The mutants are `yet-to-hear` and `not-yet-heard`.

**Cost.** A process that has just started refuses such writes for one round trip more. The Go client repeats them.
