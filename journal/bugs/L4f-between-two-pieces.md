# L4f: a repeat waited between two of its pieces

**Found by** a developer who was making or attacking a related fix.

**How it showed.** [L4b](L4b-several-delays.md) had left it by reasoning, and a script then showed it. Every machine stood still while the leader was proposing a large repeat in pieces. Its id was forgotten with the last piece, and it overwrote a later write.

**Cause.** A command that had begun to go in pieces could not be dropped, however long it waited.

**Fix.** If more than 15 s pass between two pieces, the leader proposes an empty one, which gives the command up.

**Test.** `TestARepeatWhosePiecesWaitedThroughAPauseIsNotApplied`, with the mutant `late-piece`.

**Cost.** An empty piece is new in the log. The whole time is still not bounded, or the largest commands could never get through a slow log: by reasoning, a log whose every commit takes nearly 15 s could hold one for minutes.
