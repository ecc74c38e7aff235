# C11: A leader whose map lacked a voter panicked

**Found by** the review of 0b1e928.

**How it showed.** A member missed an `add` and a move, returned, and was handed the lead. It crashed with an index out of range.

**Cause.** It asked for how long each voter had been absent, and one was not in its map.

**Fix.** A machine that the map lacks has not been absent. It costs nothing.

**Test.** `TestALeaderWhoseMapLacksAVoterDoesNotPanic`.
