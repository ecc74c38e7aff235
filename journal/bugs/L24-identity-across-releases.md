# L24: an old node that was late to stop gave a new, empty cluster its identity

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** In a change of format, one node of the old release still ran as the new ones started on empty folders. They took its cluster's id and token keys, and served with no `init` and no `restore`.
A strong read with an old token then missed that token's own write.

**Cause.** The version of frames had been raised twice, and that of connections not at all. An empty node asks for its identity as it connects.

**Fix.** Connections now have the version of frames, and a test holds the two together.

**Test.** `TestAReleaseWithOtherFramesIsRefusedBeforeItCanAnswerAQuestion`, with the mutant `old-connection`. It checks only the numbers; `TestAnotherVersionIsRefused` checks what they do.

**Cost.** A format. Those releases could not work together anyway.
